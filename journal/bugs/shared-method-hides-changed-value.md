# A step changed a client-side value through a shared method

Case `shared_helper_method_hides_schedule`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** `compute_loss` called `warmup.get_factor(step)`, which stored the step. The client half called `get_factor()`, kept the first value, and the run reported `is_exact`.

**Cause.** A value that the client half's code assigns or increments counted as its own cache or log. The clients' check covers only the writes that their passes make.

**Fix.** `optional_writes.py` finds the names whose every write depends on a caller's argument: under a condition on parameters alone, one of which has a false default, or as an update by a parameter whose default is 0.
The leader watches such a name if the step's own code names the function.

**Rejected.** Counting every function that a step calls as the step's code. A lazy getter or a meter that both sides call would pause the run.

**Failed attempt.** Counting a condition on any parameter paused a run whose halves share a logger with `if is_logged: self.step += 1`.

**Limit.** A write under any other condition looks like a cache or a log, and stays unwatched.

**Test.** tests/replica/trainer/test_shared_methods.py.

**Cost.** One more scan of the client half's functions in a process. Not measured.
