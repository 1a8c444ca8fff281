# A departure with hundreds of open windows cost the leadership

Case `reselection_blocks_leader`, found by the fix of substitute-draw-spins.md.

**Symptom.** When half of 30 million samples left, with a pipeline of 256 x 460, the leader did not answer for 68 s and
was replaced. Its successor opened the windows gradually, so the watchdog ends no series of leaders.

**Cause.** All open windows were selected again in one call.

**Fix.** After 2 s, the remaining untrained windows are closed, as when a window's length changes, and the next attempt
opens them. A return selected the planned windows in one call too, and now keeps them only up to 4 million rows.

**Test.** `test_slow_revision_leaves_the_later_windows_to_the_next_attempt`.

**Cost.** The closed windows' activations are uploaded again.

**Measured.** On real processes, at a load of about 160 on 32 cores, the first answer came 12 s after the drop began, instead of 69 s, in one run each.
The later commits stay slow with millions of outstanding substitutes: a full run kept its leader, but once gave no status for 59 s.
