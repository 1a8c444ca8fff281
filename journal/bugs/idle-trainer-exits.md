# A Task that ended its idle trainer restarted the workers forever

Case `trainer_exit_after_load_loops_after_stop`, found by an independent test of the [replacement of trainers](task-ends-every-replica.md).

**Symptom.** A Task whose thread ended the process 4 s after the load restarted every replica's workers about every 10 s, even after `gpsl run stop`.

**Cause.** The exits of a trainer that had loaded the Task counted only against a step or an evaluation, and each new trainer loaded the Task again.

**Fix.** After a run's end and during a pause, the exits during and after a load count together. The third is an error of the load, so no trainer repeats it until the run is resumed or continued.

**Test.** `test_task_of_a_stopped_run_is_not_loaded_again_after_repeated_exits`, and `test_task_of_a_paused_run_is_not_loaded_again_until_the_resumption`.

**Cost.** Three exits with another cause also count. A follower's workers keep restarting while the run trains.
