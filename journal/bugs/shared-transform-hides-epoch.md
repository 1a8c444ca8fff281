# A shared transform changed without changing a probed sample

Case `shared_transform_hides_epoch`, left open by [an earlier fix](set-epoch-makes-weights-timing-dependent.md).

**Symptom.** With a rare augmentation whose probability depends on the epoch, a boundary step used the other epoch's probability.

**Cause.** Two new dataset objects counted as shared only if a probed sample changed.

**Fix.** The scalars that an open epoch's dataset reaches through attributes, short containers and closures are compared around each call.
A change makes the client repeat that epoch's `load_dataset` before it reads it. It never causes a refusal.

**Test.** tests/client/test_reused_dataset.py. **Cost.** About two more calls at each boundary if such a value changes, even an irrelevant counter.

**Still open.** State in a global variable, a file or the environment, or that another simulated client's call has changed, needs a probe to show it.
Only repeating the call for every Task is exact, which would triple the load time at each boundary. Test: tests/client/test_identity_limits.py.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
