# The status omitted why a sealed window waits

Found by the deterministic cluster simulation, seed 101006827.

**Symptom.** The drop guard held one unreadable sample, and a sealed window another. The status gave only the first cause, although `gpsl run accept-loss` drops the window too.

**Cause.** It reported the first of the held losses, in the order of their reports.

**Fix.** A sealed window's comes first.

**Test.** `test_status_gives_the_cause_of_a_sealed_window_beside_another_guarded_loss`. **Cost.** None.
