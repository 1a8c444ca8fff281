# A search that timed out refused a correct Task

Case `search_timeout_refuses_epoch_labels`, found by an independent test of the clients' fixes.
A slow, cached dataset whose `set_epoch` changes inputs and classes was refused as reordered.

**Cause.** [After any timeout](search-timeout-hides-full-shuffle.md), a changed class counted as a move, even if most rows had been searched.

**Fix.** The dataset is accepted if a search of that many rows would miss a shuffle with a probability below 0.0001.
With 16 replaced probes, that takes 44% of the rows.

**Test.** `test_search_timeout_does_not_refuse_new_inputs_and_labels` in tests/client/test_order_probes.py.

**Cost.** Such a search has the limits of a complete one: it misses a shuffle that changes every input too.

**Still open.** A search that covers fewer rows cannot distinguish the two, and refuses. Accepting would
repeat and omit samples silently. Sample ids avoid the refusal.
