# A large pool without ids stalls before the epoch's last step (open)

Case: `large_pool_stalls_at_last_step`, a copy of `substitute_draw_spins`. Found by rerunning the cases of earlier fixes.

**Symptom.** With 30 million samples, `load_batch` and frozen client layers, no step commits for 130 s after step 111,730. The leader stays healthy, so this is not that case's former cause. It occurred in two of two runs at 4989958d. Side by side, 35be9fda finished in 352 s. Whether the stall ends by itself is unknown.

**Suspects.** That step needs the next epoch's inventory. Since 35be9fda, that has changed in the single pass over a dataset without ids, and in the confirmation of answers that have waited.

**Fix.** None has been tried.

**Test.** tests/known_issues/cases/liveness/large_pool_stalls_at_last_step.py.
