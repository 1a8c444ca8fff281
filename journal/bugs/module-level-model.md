# A run started from the previous run's weights

Case `module_level_model`, found by an independent test of Tasks.

**Symptom.** Two runs with equal settings differed if the Task's module held the model.

**Cause.** The trainer took the initial weights from modules that it had trained.

**Fix.** If a new model shares a tensor with the previous one, the trainer imports the Task again. If it still does, the
Task is refused.

**Test.** tests/model/test_task_code.py.

**Cost.** None.
