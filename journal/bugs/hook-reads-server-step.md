# A client-side hook read a later step's values

Case `hook_reads_server_step`, found by a reading of the trainer.

**Symptom.** At a depth of 3, a hook that derived the rate from the loss's step counter, from step 9 on, gave weights
that differed by 0.002 from a hook that counted its own calls. They are now equal, across a restart.

**Cause.** The server-side steps run ahead of the client-side updates, by a distance that depends on timing.

**Fix.** The trainer records the scalars and tensors that each window's steps assign to the attributes and globals that
the hooks name, and undoes the later windows' assignments during an update (`trainer/hook_values.py`). A refusal was
rejected, because a hook may only log the step.

Dict entries, class attributes, changes in place and variables that the hook assigns too remain a known issue. Undoing
dict entries was tried and dropped: a logging helper that both halves call assigns the same computed keys, and an undo
would lose one half's increments.

**Test.** tests/replica/trainer/test_hook_values.py.

**Cost.** Two scans of those variables in each step, only with such hooks at a depth above 1.
