# A Task that ended the trainer put all replicas into a restart loop

A lead of an independent test of Task packages. It had no case.

**Symptom.** A Task that ended its process while it loaded, as a segmentation fault does, ended every replica at each start, even after `gpsl run stop`.

**Cause.** The exit of any child ended the replica, and each replica loads the last run's Task at its start.

**Fix.** The exit of a trainer that has a Task is handled like a device error: the leadership moves, and the workers are replaced.
The third exit in one load is that load's error, and no trainer repeats it until the run is resumed. The third at one step pauses the run,
or fails the evaluation of a run that does not train. A trainer that cannot start at all still ends the replica.

The limit is not 2, as for a device, because an exit may have a cause outside the Task.

**Tests.** tests/replica/coordinator/test_trainer_exits.py, and tests/end_to_end/test_trainer_exits.py on real processes.

**Cost.** The workers restart 5 s after the exit. A single replica no longer needs its service manager for that, and keeps its row store.
