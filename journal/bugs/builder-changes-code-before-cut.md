# A scheduler's builder changed the code before the cut

Case `builder_around_cut`, a limit of [the earlier fix](client-half-misses-changed-values.md).

**Symptom.** After `split_model`, `build_scheduler` set an attribute that the unsplit model's `forward` reads before the cut. The clients kept the constructor's value, and the run reported `is_exact`.

**Cause.** The first steps gave the reference trace of that code, so it already had the change.

**Fix.** The leader's check traces that code on its second instance, twice before the builders of the optimizers and schedulers and once after them. It refuses a difference if the first two agree.

**Failed attempt.** Tracing after the initial state was loaded. That state already has the attributes that the builders set.

**Limit.** `build_server_model` creates the half that is traced, so its own changes are part of the reference.

**Test.** `test_change_around_the_cut_by_the_schedulers_builder_is_refused` in tests/replica/trainer/test_client_code_changes.py.

**Cost.** Three passes on a placeholder before a run's first step. No layer runs in them.
