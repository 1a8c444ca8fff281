# An aborted recording of the step left its state in the Task

Case `aborted_recording_corrupts_step`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** With forward hooks that fill a list and a loss with a boolean index, steps 9, 33, 129, ... of each leader also got the gradient of a batch that does not exist.
A loss that unpacks such a list failed, and a `forward` that calls `eval()` and then `train()` lost a BatchNorm update. The runs reported `is_exact`.

**Cause.** The step was recorded on flipped and halved activations, and the recording raised at the first operator that it could not replay. Only tensors were restored.

**Fix.** The real pass runs first. Only if it has changed no Python value is it repeated for the recording: on the same batch, from the same tensors and random state, and to its end.
The replay is compared with the next step's real pass, so the Task's code runs once more instead of twice. If an exception interrupts the repetition and leaves a change, the step fails.

**Rejected.** Recording the real pass itself: a masked sum rounds differently under a dispatch mode, so the weights would depend on the leader.

**Failed attempt.** Reporting the replay as active directly after the comparison. The optimizer's recording then kept the eager pass's gradient tensors, and `test_bursts.py` showed other bits.

**Test.** The models `collected_features`, `unpacked_features`, `switched_mode` and `data_dependent_change`, and two tests of interrupted recordings, in tests/replica/trainer/test_captured_step.py.

**Cost.** Not measured. A refused recording now completes its pass, at steps 7, 28, 112, ... The first replayed step is still step 9.
