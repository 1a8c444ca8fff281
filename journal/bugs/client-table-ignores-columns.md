# The clients' file lost bandwidth columns

Found by an independent test of the operator's tools.

**Symptom.** `Downlink (kbit/s)` and `Download (Mb/s)` were ignored without a message, and `bandwidth Mbps` was
preferred to `uplink`.

**Cause.** The accepted titles were a list of spellings of Mbit/s, ordered by unit before name.

**Fix.** A title is parsed into a name and a unit, which is the default of its cells. Names rank first. A bandwidth
column with an unknown unit, or two of equal rank, are refused.

**Tests.** `tests/planning/test_inputs.py`.
