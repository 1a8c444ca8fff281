# A failover changed the last bits of one weight tensor

No case. `test_limited_links_carry_fewer_bytes_and_give_the_same_weights` failed once, on a busy Intel host, and passed twice when it was repeated to find the cause.

**Symptom.** After a leader kill, the new leader's first window had the same activations and activation gradients as the undisturbed run. Only the first client-side tensor differed, by about 1e-8 after an update of about 1e-3.

**Cause, inferred.** That tensor gets the new trainer's first `sqrt`, in Adam. PyTorch's wheel has MKL 2024.2, which can run a kernel of lower accuracy if several threads make a function's first call
([PyTorch issue 188792](https://github.com/pytorch/pytorch/issues/188792)). The size of the error, the one tensor and the Intel CPU fit that. Rounding in a client's gradient would be a hundred times smaller.

**Fix.** Each process calls these functions once on one element, after it has imported the Task.

**Evidence.** In an independent test with new thread pools, 16 of 5,357 first calls of `sqrt` were inexact without these calls, and none of 5,360 with them. The race was not reproduced within a failover.

**Failed attempt.** The calls first preceded the Task's import, so the trainer ignored an `MKL_CBWR` that the Task's module set (`trainer_ignores_mkl_setting_of_task_module`).

**Cost.** 32 calls at the start of a process.

**Test.** tests/model/test_vector_math.py checks only that the calls are made.
