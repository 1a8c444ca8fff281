# The leader called a builder several times on one Task

Cases `repeated_builder_changes_pretrained_weights` and `builder_hook_runs_twice_on_first_leader`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** If `__init__` loaded the model, a builder's in-place edit applied two or three times, so an export was 4 or 16 times too large.
A builder's gradient hook ran twice on the first leader and once after a failover.

**Cause.** Each initialization, each evaluation and three measurements of `gpsl plan` called the builders again on an existing instance.

**Fix.** Each of them constructs the Task anew. The check before the first step also restores into an instance of its own, so the one that trains sees no invented gradient or partial batch.
A model in a global variable is shared by all instances, so the leader builds once more, and refuses the Task if a shared tensor or a number of hooks differs.

**Rejected.** Copying the first instance's weights into later ones. With an unseeded initialization, a teacher that the builder copies from the model would no longer equal it.

**Failed attempt.** A new instance for every evaluation, without exception, truncated a log that the constructor opens, and would leak a writer's thread each time.
So an evaluation's instance that holds a file or a thread is returned to its constructor's attributes and kept, provided that its builders return new modules.

An edit of a cached `state_dict` is [refused too](cached-state-dict-edit-accumulates.md).

**Test.** tests/replica/trainer/test_instances.py.

**Cost.** Not measured. The Task's constructor runs once more for each initialization and each evaluation, and the check builds a third model.
