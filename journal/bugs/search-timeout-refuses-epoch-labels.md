# A search that timed out refused a correct Task

Case `search_timeout_refuses_epoch_labels`, found by an independent test of the clients' fixes.
A slow, cached dataset whose `set_epoch` changes inputs and classes was refused as reordered.

**Cause.** [After any timeout](search-timeout-hides-full-shuffle.md), a changed class counted as a move, even if most rows had been searched.

**Fix.** The dataset is accepted if a search of that many rows would miss a shuffle with a probability below 0.0001.
With 16 replaced probes, that takes 44% of the rows.

**Test.** `test_search_timeout_does_not_refuse_new_inputs_and_labels` in tests/client/test_order_probes.py.

**Cost.** Such a search has the limits of a complete one: it misses a shuffle that changes every input too.

**Second fix.** A client now [reports a search's progress](slow-loads-without-session.md), so instead of refusing it searches those rows,
if they are at most 20 times as many as it has read. That takes up to twice `departure_timeout_s` for each check.

**Still open.** A larger dataset is refused. A shuffled one differs from it only in the rows to which the probed samples moved, so no check
can accept it after reading fewer rows, and a client that reads for hours is dropped anyway. Sample ids avoid the refusal.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
