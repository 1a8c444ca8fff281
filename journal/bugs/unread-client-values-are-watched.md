# A shared cache or an assertion's message stopped the run

Case `shared_rope` and `class_counter_id`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** The leader reported a change of a shared position table's length, or of a class counter that only an assertion's message shows.

**Cause.** A write to any attribute of the same name counted as a write to the helper. A formatted value counted as read.

**Fix.** Only writes that can refer to the helper's class count. A value that an assertion's message formats is not read.

**Test.** tests/model/test_code_patterns.py.

**Cost.** Not measured.
