# A step changed a client-side value through a shared method

Case `shared_helper_method_hides_schedule`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** `compute_loss` called `warmup.get_factor(step)`, which stored the step. The client half called `get_factor()`, kept the first value, and the run reported `is_exact`.

**Cause.** A value that the client half's code assigns or increments counted as its own cache or log. The clients' check covers only the writes that their passes make.

**Fix.** `optional_writes.py` finds the names whose every write depends on a caller's argument: an assignment or an in-place operation under a condition on parameters and flags, or an update by a parameter whose default is 0.
The leader watches such a name if the step's own code names the function, and if `value_flow.py` finds a path from it to a result or an argument of the client half.

**Rejected.** Counting every function that a step calls as the step's code. A lazy getter or a meter that both sides call would pause the run.

Comparing the client half's outputs before and after the change would be exact, but the leader has no inputs for that half.

**Failed attempts.** Watching such a name after any read paused a run whose halves share a logger. Requiring a parameter with a false default did not separate the two kinds.
An independent test found both faults: `shared_logger_with_optional_step_pauses_run` and `shared_method_variants_hide_schedule`. 0.5.0 had paused the latter's `fill_`.
Accepting a condition on any parameter then paused more ordinary Tasks, as another independent test showed: `shared_scratch_value_under_flag_pauses_run` and `shared_meter_with_builtin_name_pauses_run`.
So the flow now omits an attribute that is assigned before each of its reads, a builtin or library function that shares a name with a helper's member, and an assignment to an entry of a dict literal that the caller passes.

**Limit.** A write under any other condition looks like a cache or a log, and stays unwatched. The flow is by names, so a logged attribute that shares its name with one that the output reads is watched too.
So is a scratch attribute that another method, a hook or a property reads, and a value that decides how a logger changes a dict that its caller reads again. These pause the run: xfails in tests/known_issues/test_trainer_limits.py.

**Test.** tests/replica/trainer/test_shared_methods.py, tests/model/test_value_flow.py.

**Cost.** One more scan of the client half's functions in a process. Not measured.

**A regression of the narrower rule.** An attribute that each reader assigns first counted as scratch, even if other state was derived from it (`value_derived_from_stored_step_hides_schedule`, by an independent test).
It no longer does: `DerivedHistory`. That test also saw nine variants that 0.5.0 misses too, such as `if step is None: step = self.step` before `self.step = step`.

**A regression of that.** A statistic of a scratch attribute then paused the run, although nothing read it (`scratch_value_with_statistic_pauses_run`, by an independent test).
The flow now starts at those derived attributes that are not scratch themselves: `ScratchWithStatistic`.
A local dict that only the logger reads equals a literal (`VariableRoundingLogger`).

**Failed attempt.** Counting an assignment in every calling method. A stored bound method or `property(method)` is a caller that the flow does not see, so clients silently kept a schedule's first value
(`method_under_second_name_hides_schedule`, by an independent test). Test: `AliasedMethod`. `ScratchInOtherMethod` pauses the run again.

**Open.** An independent test found that a change through a local alias, as in `history = self.history; history.append(1 / self.step)`, hides the schedule, because the flow is by attribute names.
No fix was tried. `xfail` in tests/known_issues/test_shared_value_limits.py.
So does `self.step = self.step` before `if step is not None: self.step = step`, because only a name whose every write is optional is watched. It is an `xfail` in tests/known_issues/test_shared_value_limits.py.
