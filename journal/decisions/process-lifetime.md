# One process imports one run's Task once

## The problem

Two leaks and five failures had one cause: a Task shares its process with gpsl, and that process outlived the run.

- The trainer called `gc.freeze()` after each `Prepare`, when the previous run's model was cyclic garbage. Clients kept each run's datasets and two descriptors.
- Changed code was imported again by removing its modules from `sys.modules`. A statement such as `multiprocessing.set_start_method` then failed on every host.
- `os.chdir` moved the audit records, and the relative outputs of commands. In `simulate` and `tune`, every client read its relative paths in the last client's directory.
- A working directory that an update had deleted and recreated made `os.getcwd()` raise.
- `logging.config.dictConfig` disabled all of gpsl's loggers.
- `asyncio.run` failed in a client, whose Task runs on the event loop's thread.

## Options

| Option | Result |
| --- | --- |
| `gc.unfreeze()`, clearing the caches, and unloading modules | No start latency. But no list covers what a module leaves in libraries, threads, children and the environment, and the second import still fails. Not built. |
| **A new trainer for each `Prepare`; the client calls `execve`** | Chosen. See the measurements. |
| The same with a spare, started trainer | Would save about 3 s in each run, for one more interpreter with PyTorch on every replica. Runs take hours. Not built. |
| A fork server for the trainer | CUDA must start after the fork, and the watchdog follows a process id. Not built. |
| A supervisor process for the client | Signals and memory figures would concern another process than the service's. Not built. |

A follower replaces its trainer when the run starts, not when it is elected, so a failover still finds it warm. In the third run of a
cluster of 3 replicas, the remaining 6 steps finished 0.7 and 0.8 s after the leader was killed.

## Measurements

Seven equal runs of 2 steps, on one replica and one client. The server half has 11 million parameters and Adam, and the dataset holds 200 MiB.
The machine's 32 cores were all busy with other work, so the times are rough.

| | 0.4.0 | New processes |
| --- | --- | --- |
| Trainer, resident MiB after runs 1, 4 and 7 | 1,074; 2,323; 3,715 | 1,118; 1,162; 1,205 |
| Client, resident MiB | 465; 1,065; 1,665 | 467; 470; 470 |
| Client, descriptors after runs 1 and 7 | 17; 29 | 17; 17 |
| `run start --wait`, first run | 3.8 s | 4.4 and 4.6 s |
| `run start --wait`, later runs | 2.9 to 5.1 s | 7.9 to 11.6 s |

The two restarts are sequential, since a client learns of a run only when the leader has loaded its Task. The client's takes 2.3 s.

## The client's restart

- The lock's descriptor and `Join.process_id` pass through `execve`. So no second process can take the directory, and the leader sees no second host.
- A forked child reports the restart as load time until the Task is imported. With `departure_timeout_s = 4` and an import of 6 s, nothing was dropped.
- The stop signals are blocked during `execve`. Process 1 of a container would otherwise lose one.
- Exit handlers run for up to 2 s, and then the remaining descendants are killed, also in the trainer. The reverse order could deadlock `multiprocessing.Pool`,
  whose killed worker holds a lock.
- A failed import is repeated only in a new process, at most every 10 s. It may have run a statement that cannot run twice.
- A continuation with the same code keeps the process, because the epoch's dataset may have grown since it was loaded.

A simulation's hosts keep their process and their first import. They see at most one more run, the successor of an abandoned one.

## Within a run

| Change | Rule | Alternative |
| --- | --- | --- |
| Event loop | The client's loop is hidden with `asyncio._set_running_loop`, the hook for other loop implementations. | A thread for the Task: two thread switches in each pass of 900 simulated clients. |
| Working directory | Path arguments are absolute. Each client, and the trainer, re-enters the path at which its Task has last stopped: 2.6 µs for `chdir` and `getcwd`. | Undoing the Task's `chdir` would break its own relative paths. |
| Logging | gpsl's loggers belong to a second `logging.Manager`. | Repairing the configuration after each call of the Task would lose the lines within the call. |

## Mistakes

- Hiding the loop for a whole time slice does not work: a job also sends its reply, and a simulated link needs the loop. So a proxy wraps the worker's methods,
  and the load report, which a worker calls, gets the loop back.
- The first version traded the leak for a small one. The replica kept one socket of each replaced trainer until a full garbage collection: 22 to 27 descriptors in 7 runs.
  Breaking the one visible reference cycle did not help, so the socket is now closed explicitly.
- A client's directory stayed current after its block. A process that also builds models, as `plan`, `tune`, `simulate` and a client's check of `split_model` do, then called
  a builder in a client's data directory, where a relative path to pretrained weights failed. Those callers now use `RestoringDirectory`. A deployed client does not restore after
  each call, because a dataset's own threads may open relative paths between calls.
