# A leader that stepped down while it restarted its workers exited

Case `step_down_in_worker_restart_crashes_replica`, found by an independent test of stopped processes.

**Symptom.** The replica exited with a `KeyError` in `_handle_trainer_reply`.

**Cause.** The restart awaits the old and the new processes, and the coordinator handled consensus messages meanwhile. A step-down sent the new trainer a request about the old one's state, which the restart then forgot.

**Fix.** The replica does not read from its consensus process until the coordinator knows of the new workers.

**Test.** tests/replica/test_worker_restart.py.

**Cost.** Committed entries wait for the restart. Not measured.
