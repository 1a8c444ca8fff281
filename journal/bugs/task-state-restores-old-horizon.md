# A Task's state_dict restored the old schedule after a continuation

Case `task_state_restores_old_horizon`, found by an independent check of the trainer's fixes.

**Symptom.** After `gpsl run continue --epochs 2`, the server half kept the old `T_max`, and the client half had the new one.

**Cause.** `Task.load_state_dict` ran after the server half had its replanned scheduler, and loaded the saved one over it.

**Fix.** In a restore that replans, the server half's scheduler and group options are loaded again after
`Task.load_state_dict`. The client half was already loaded after it.

**Test.** `test_task_state_dict_does_not_undo_a_continuation` in tests/replica/trainer/test_rate_factor.py.

**Cost.** None.
