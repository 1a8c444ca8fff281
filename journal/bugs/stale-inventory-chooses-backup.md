# A follower that had deleted its rows could become the backup

Found by an independent review of the [deletion of further copies](third-copy-of-rows.md). It had no case, and was shown only in the simulation.

**Symptom.** Both followers deleted their rows, so only the leader had them until the next copy.

**Cause.** The leader chose the backup by an inventory from before the deletion that it had ordered. The real backup was then redundant.

**Fix.** Each follower's inventory repeats the time of the leader's last one. A follower that was told to delete counts as empty until that time has reached the order's.

**Test.** `test_inventory_from_before_a_deletion_makes_no_follower_the_backup`.

**Cost.** One more field in the inventory.
