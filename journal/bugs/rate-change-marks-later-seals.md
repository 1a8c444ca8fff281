# A rate change marked the sealed windows of every later continuation

No case. An independent test read it, and a test of the ledger's transitions reproduced it. Not run on real processes.

**Symptom.** After one continuation with another rate and a sealed window, each later continuation counted as a change of the Task. A client without the checksum of a window that was sealed then would have held the run until `gpsl run accept-loss`.

**Cause.** `RunState.has_changed_rates` was never reset.

**Fix.** A continuation resets it if no window remains that was sealed before the previous one. **Cost.** None.

**Test.** `test_rate_change_concerns_only_the_windows_that_were_sealed_before_it`.
