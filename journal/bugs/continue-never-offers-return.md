# A connected client did not return to a continued run

Case `continue_never_offers_return`, found by an independent check of the fixes.

**Symptom.** A departed client that reconnected while the run was finished, or its epoch provisional, lost the rest of
that epoch.

**Cause.** A return was offered only when a session opened, and not in those states.

**Fix.** The leader repeats the offers whenever the run begins to accept returns.

**Test.** tests/simulations/cluster/test_continued_return.py.

**Cost.** None.

An epoch also opened without a connected client that had timed out earlier in the same round, and was loading its data. It is now awaited once more
(`test_client_that_reconnects_after_its_timeout_is_awaited_once_more`), so a defective client can cost a second timeout.
With a timeout of 20 s and loads of 12 s, the epoch still opens without that client, which then enters it later; with 40 s it is a member.

So `--reopened` still fails as written. The stacks of its `load_dataset` calls show why: a restarted client of a Task with validation loads epoch 0 first,
to detect a stored `random_split`, and the two loads exceed the timeout. Its admission takes a third, and the case's epoch ends meanwhile.
The first load stays: loading the current epoch first would make three loads of every dataset that draws random numbers.

The same trace showed a second timeout. A restarted inventory round made the client load again, and its answer to the earlier round counted as no progress.
It now does (tests/replica/coordinator/test_superseded_inventory.py).
