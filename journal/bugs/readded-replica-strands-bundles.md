# A current address did not make a bundle usable

**Case:** `readded_replica_strands_bundles`, found by an independent test of the operator's tools. `gpsl replicas wait` said that a bundle needs one current address.
After a replica was added again at its address, a client with such a bundle and an empty state directory could not rejoin.

**Cause.** A client also requires the replica's id, which is new. The [earlier fix's](moved-replica-strands-bundles.md) message omitted that.

**Fix.** The message gives each address with its id. The client's check stays, because it refuses a removed replica's certificate.

**Test.** `test_a_client_without_a_current_address_reports_it_and_rejoins_with_a_renewed_bundle`. **Cost.** None.
