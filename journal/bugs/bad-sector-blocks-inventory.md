# One sample on a bad sector blocked its client

Case `bad_sector`, a known issue from a test of [the retries of a hash](transient-read-error-blocks-inventory.md).

**Symptom.** A client without ids never finished its inventory. One with ids timed out at that sample in each epoch.

**Cause.** Every I/O error counted as an outage of the host.

**Fix.** A row that has raised `EIO` or `EBADMSG` in each load for `departure_timeout_s` counts as unreadable, if another row loads. It is dropped on record, and the rules for bursts apply.
A hash omits it after a quarter of that time, or 75 s, which drops nothing.
That fix had two bugs: [an earlier outage counted](earlier-outage-drops-sample.md), and [copies were validated](short-io-error-validates-trained-samples.md).

**Cost.** The first inventory waits that long for each such sample. Training waits a whole timeout, so the client can depart once. With a row store that is a day by default. A restart forgets the times.

**Test.** tests/client/test_slow_samples.py.
