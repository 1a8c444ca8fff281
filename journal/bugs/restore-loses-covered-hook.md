# A gradient hook that seemed covered was lost in a restore

Case `restore_loses_covered_hook`, found by an independent check of the trainer's fixes.

**Symptom.** A step's hook was accepted because `load_state_dict` registered some hook, but a failover lost it.

**Cause.** The [check](upgrade-refuses-stored-tasks.md) reads only the names in that method.

**Fix.** A state lists the parameters whose hooks the steps have changed. If neither the restore nor its first window
repeats a change, the run pauses before that window commits. The hooks' functions cannot be compared.

**Test.** `test_hook_that_a_restore_loses_is_refused_before_the_next_step_commits` in tests/replica/trainer/test_builder_state.py.

**Cost.** The refusal comes at the restore, and not at the step that added the hook.
