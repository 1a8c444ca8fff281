# A large pool without ids stalled before the epoch's last step

Case: `substitute_draw_spins`. Found by rerunning the cases of earlier fixes. 35be9fda did not have the stall.

**Symptom.** With 30 million samples, `load_batch` and frozen client layers, no step committed for over 130 s after step 111,730, under a healthy leader.

**Cause.** Stack samples of the client show it. After the next epoch's inventory, a recheck selected the current epoch again. That repeats `UseLog.check_dataset`,
which lists every logged index for another load. The dataset has only 35 distinct inputs, so the next chunk loaded all 14 million used samples again, in one call.

**Fix.** If the log has checked this loader before, and 16 random entries still have their inputs, it keeps its list. Distinct inputs are checked as before.
The case finishes in 301 s.

**Cost.** If `load_dataset` exchanges a few rows in place, and one of them has a duplicate that was used later, the move can pass, as it does while a file changes under a running client.
A restarted client still loads all used duplicates once.

**Wrong guess.** The single pass of the inventory and the confirmation of answers were the suspects. The inventory took 28 s.

**Test.** `test_next_inventory_does_not_make_a_request_load_all_used_duplicates`.
