# Installation and lower bounds

In fresh environments with Python 3.11 and torch 2.13, from a built wheel and from a `git+file://` URL, the demo ran
from an unrelated directory on 2 to 3 cores in 71 s and 87 s. Both reached 88.85% accuracy, passed the audit and
wrote the report.

The lower bounds in `pyproject.toml` had been guesses. An environment with each dependency except torch at its bound
showed that three were wrong:

| Version | Symptom | Bound now |
| --- | --- | --- |
| typer 0.12.0 | No command starts: `Path \| None` is not a supported type. | 0.18 |
| typer 0.13.0, 0.16.0 with click 8.5.1 | A missing required option is passed as None. | 0.18 |
| msgspec 0.19.0 | No run passes step 0. In a simulation, every reply "echoes other positions or weights". | 0.20 |
| pydicom 3.0.0 | Importing it tries to download sample files. | 3.0.1 |

With the corrected bounds, 191 tests passed there: the deployment guide, the live-cluster commands, the audit
commands, the consensus process, and the simulation and data packages. huggingface-hub 0.25.0 downloaded the X-ray
example's weights. torch 2.6 was not run.
