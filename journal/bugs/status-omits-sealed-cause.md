# The status omitted why a sealed window waits

Found by the deterministic cluster simulation, seed 101006827.

**Symptom.** The drop guard held one unreadable sample, and a sealed window another. The status gave only the first cause, although `gpsl run accept-loss` drops the window too.

**Cause.** It reported the first of the held losses, in the order of their reports.

**Fix.** A sealed window's comes first.

**Test.** `test_status_gives_the_cause_of_a_sealed_window_beside_another_guarded_loss`. **Cost.** None.

**The seed stopped reaching that state.** The test first replayed the seed. `RecordExpiry` then added an entry at 3.3 simulated seconds, which changed every later
random draw, and the run held no sealed window. It still broke no promise. Another seed would be as fragile, so the test now scripts both reports in their order.
Without the fix it fails with the seed's error, "a sealed window is held without a fault: drop guard".
