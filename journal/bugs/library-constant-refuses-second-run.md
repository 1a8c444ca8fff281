# A library's constant buffer made a second run fail

Case `library_constant_refuses_second_run`, found by an independent check of the fixes.

**Symptom.** The Task was refused at `run continue`.

**Cause.** [The check for a reused model](module-level-model.md) refused any shared tensor.

**Fix.** It refuses only a trained parameter.

**Test.** tests/model/test_task_code.py.

**Cost.** None.
