# Each process ordered a set of strings differently

Case `hash_seed_changes_weights`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A loss that sums over a set of names gave other bits after a failover. By the same cause, clients could number the classes of a set differently.

**Cause.** Python draws a hash seed for each process.

**Fix.** Every child process gets `PYTHONHASHSEED=0`, whatever its parent has. `gpsl client`, and each command that computes with the Task in its own process, first replaces itself by `execve`.

**Test.** tests/test_hash_seed.py.

**Cost.** Those commands import the command line's modules twice, and `gpsl --version` takes 0.2 s. A peer with a valid certificate could choose colliding dictionary keys.

**Failed attempt.** Overriding a number that the user had set. An upgrade then permuted the classes of a run with `PYTHONHASHSEED=42` on every host (`upgrade_overrides_user_hash_seed`). Such a number now stays, and hosts with different numbers are not detected.

**Failed attempt at detecting them.** With the seed in the client's fingerprint, a Task without any set had two fingerprints under the seeds 0 and 42, so a valid client would be refused.
So would a run in progress whose clients all have 42 while its replicas have none. Whether `load_dataset` depends on the seed shows only on a clinic's own data.
