# Open: a process pool can hang `gpsl client --check`

Case `process_pool_stops_client`, whose set-up timed out once in a run of all cases. 0.5.0 has the same handler.

**Symptom.** A Task used `with multiprocessing.Pool(4)` in `load_dataset`, and the check never ended. One worker had survived its SIGTERM, and waited for the pool's lock.

**Cause.** The workers inherited the command's Python handler of SIGTERM. It runs only between bytecodes, so a signal just before a blocking call, or during the fork, has no effect.
The [earlier fix](process-pool-stops-client.md) covered only a serving client.

**Failed attempt (12486f56, undone).** Every command registered that reset. Of three loops of 400 pools inside the command's `main`, two hung without it, and none with it.
But an independent test then showed that Ctrl-C, or a SIGTERM to the process group, always hung a command with an idle pool, probably because a worker died holding the queue's lock.

**Not tried.** Resetting only SIGTERM would leave Ctrl-C as it is, but a SIGTERM to the group would still hang.

**Test.** `test_forked_worker_inherits_no_signal_handler_of_the_command` (`xfail`) shows the cause.
