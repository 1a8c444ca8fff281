# `gpsl replicas wait` vouched for stranded bundles

**Case:** `moved_replica_strands_bundles`, found by an independent test of upgrades. The command said that no client needs a new bundle, although none listed a current replica.

**Cause.** It assumed that replica 0 always had one address, but 0.2.0 moved replicas without new ids.

**Fix.** No record of such a move exists, so the command no longer makes that claim. It prints the addresses of which a bundle must list one, and which bundles can lack them.

**Test.** `test_a_client_without_a_current_address_reports_it_and_rejoins_with_a_renewed_bundle`. **Cost.** The operator compares the addresses.
