# A failover lost the factory of a defaultdict that a step had created

Case `late_defaultdict_loses_factory`, found by a check of an earlier fix.

**Symptom.** A `KeyError` after the failover.

**Cause.** A state [named only classes](nested-defaultdict-failover.md).

**Fix.** It names a function by module, qualified name and index, with its defaults and its closure of plain data or
`self`. Any other factory raises an error with the remedy when it is first needed. Storing the factory's result was
rejected: it need not be constant.

**Test.** tests/training/test_late_changes.py.

**Cost.** Part of training state 4.
