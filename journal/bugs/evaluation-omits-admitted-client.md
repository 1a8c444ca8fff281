# An evaluation omitted an admitted client

Case: `evaluation_omits_admitted_client`. Found by an independent test of [admissions](../decisions/no-return-after-boundary.md).

An evaluation for early stopping fixed its clients from the epoch's allocations, so one that entered meanwhile was
neither covered nor listed as missing. It now tracks every departed client, and awaits those that return. That costs
nothing. tests/replica/coordinator/test_admitted_evaluation.py shows it.
