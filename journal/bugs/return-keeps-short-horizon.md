# Three more entries of a client did not lengthen the horizon

Case `return_keeps_short_horizon`, found by an independent check of histories. [The first fix](admission-keeps-short-horizon.md) had left the other two open.

**Symptom.** A decaying schedule trained up to a whole epoch at its last rate, if a client returned after `gpsl run continue` had planned without it,
entered at a later epoch's opening, or entered during a trial.

**Cause.** Only `AdmitClient` outside a trial carried a horizon.

**Fix.** `ReadmitClient` and `OpenEpoch` carry one too. That of an opening applies only once its epoch has begun, so a voided opening leaves no trace.
An open trial keeps its own plan and verdict while the schedulers' horizon grows. Ending it, as a continuation does, would keep weights that no verdict has checked.
A present client's growing data still leaves the horizon as it is.

**Test.** `tests/end_to_end/test_admitted_horizon.py` compares with plain training.

**Cost.** Two fields in the ledger. Such a return discards the windows in flight, and a decaying rate rises once.
