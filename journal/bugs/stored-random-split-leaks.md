# A stored random split changed with the epoch

`stored_random_split_leaks`, found by an independent test of validation. About 80% of the final validation samples had been
trained on.

**Cause.** `load_dataset` stored the rest of a `random_split`, and got another seed in each epoch, because
`load_validation_dataset` itself drew nothing. The check compared the new training set with the old validation set.

**Fix.** If `load_dataset` draws random numbers, the client compares the validation set before and after the call, and
returns to the first epoch's seed if it changed. That decision is stored, so a transient validation error cannot change the
seed either. `load_dataset` also runs before the first validation of a process.

Rejected: one seed for every Task with validation. It would silently freeze a random training subset beside a fixed
validation file.

**Test.** tests/client/test_sample_identity.py. **Cost.** One more call of `load_dataset` for such a Task, and after a
restart.
