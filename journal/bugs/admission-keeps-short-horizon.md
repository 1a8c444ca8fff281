# A client that entered mid-epoch did not lengthen the learning-rate horizon

Case `admission_keeps_short_horizon`, found by an independent check of histories, by reading; it has no script.

**Symptom.** A client with 60% of the samples missed the first opening and entered after step 5. `total_steps` stayed
41, so a cosine schedule held all later steps at its last rate, near 0.

**Cause.** Only the clients of the first opening counted.

**Fix.** `AdmitClient` carries a longer horizon, which applies as after `gpsl run continue`. It waits until no window is
sealed. Unchanged: the horizon stays during a trial before its verdict, and if the pool grows at an epoch's opening.

**Test.** tests/end_to_end/test_admitted_horizon.py compares with plain training.

**Cost.** Such an admission discards the windows in flight, and a decaying rate rises once.
