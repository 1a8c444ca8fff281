# Why `export`, `run compare` and `evaluate` are still slow

**Problem.** On small runs of the X-ray example, the goals are 3 s for `export` and `run compare`, and 15 s for `evaluate`. They are not met.

**Measurement.** One run each, with ResNet-18, 2 clinics, 130 validation images and the CUDA build of PyTorch. The host had a load average of 45 to 68 on 32 cores, so compare the CPU times.

| | Wall time | CPU time of the command |
| --- | --- | --- |
| `python -c "import torch"` | 5.1 s | 4.2 s |
| The import of the example's Task, with timm | 8.9 s | 7.6 s |
| `export --prefixed` | 6.2 s | 4.4 s |
| `export` | 11.7 s | 8.7 s |
| `run compare` | 12.0 s | 16.6 s, in two processes |
| `evaluate` | 75.9 s | 13.3 s |

So imports are 87 to 95% of the CPU time of the first three commands. `evaluate` imports the Task to check it, and each clinic then restarts and imports it again, which took 13 s. Its inventory took 9 s, and its validation pass 14 s.

**Changed.** `run compare` imports `scipy.special` instead of `scipy.stats`, whose import took 1.5 s of CPU time. The gain was not measured by itself.

**What stands in the way.** A command that imports PyTorch cannot take under 3 s on this host. The leader's trainer has the Task loaded, so it could convert an export and compute a comparison's replicates while a run is current.
For past runs, it would have to store both at the run's end. An evaluation of the same Task code could keep the clients' processes. None of that is built, and `plan` was not measured again.
