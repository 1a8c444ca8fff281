# A search that timed out accepted a full shuffle

`search_timeout_hides_full_shuffle`, found by an independent test of the clients' fixes. On slow storage, the boundary step repeated and omitted samples.

**Cause.** [The search's timeout](order-probes-time-out-large-client.md) counted as "no row moved", and the ids were never compared.

**Fix.** If the probes changed and no column shows why, the ids give the mapping, which the probes verify. Without ids, a search
that times out refuses the epoch if a probed row has another row's former label. `estimate_match_probability` has the search's timeout too.

**Test.** tests/client/test_order_probes.py. **Cost.** One `get_sample_ids` call for each such check. A slow, cached dataset without ids
is refused if it redraws both inputs and classes in each epoch.
