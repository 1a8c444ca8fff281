# A scheduler's builder changed the code before the cut

Case `builder_around_cut`, a limit of [the earlier fix](client-half-misses-changed-values.md).

**Symptom.** After `split_model`, `build_scheduler` set an attribute that the unsplit model's `forward` reads before the cut. The clients kept the constructor's value, and the run reported `is_exact`.

**Cause.** The first steps gave the reference trace of that code, so it already had the change.

**Fix.** The leader's check traces that code on its second instance, twice before the builders of the optimizers and schedulers and once after them. It refuses a difference if the first two agree.

**Failed attempt.** Tracing after the initial state was loaded. That state already has the attributes that the builders set.

**Test.** `test_change_around_the_cut_by_the_schedulers_builder_is_refused` in tests/replica/trainer/test_client_code_changes.py.

**Cost.** Three passes on a placeholder before a run's first step. No layer runs in them.

## `build_server_model`

Found by a review of the known issues. That builder creates the server half, so its change of a model that both halves call was part of the reference.
The check now also traces the client half, twice before that builder and once after it. Gradient checkpointing or a new classifier was not refused in 8 cuts of four timm models.
Test: `test_change_around_the_cut_by_the_server_builder_is_refused`. Cost: three more passes on a placeholder.

**Limit.** The comparison is omitted if the builder runs the cut's module, because a pass on real inputs may fill a cache, which changes the trace (`LazyTable`).
A builder with its own copy of the model may differ before the cut on purpose. That run equals plain PyTorch on the two halves, so it is not refused.

**A regression of that.** The global hook that records the builder's calls makes a strict `torch.export` fail, which paused the run (`strict_export_in_server_builder_pauses_run`, by an independent test).
If the builder fails under that hook, the check builds another instance without the hook and the comparison. Test: `test_server_builder_may_export_a_module_strictly`. Cost: one more instance for such a Task.
