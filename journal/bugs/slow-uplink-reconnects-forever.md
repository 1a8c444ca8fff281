# A slow uplink counted as a dead connection

**Case:** `slow_uplink_reconnects_forever`, found by an independent test of slow links. At 32 kbit/s, a client was told to reconnect every 5 s, and never completed an upload.

**Cause.** A gateway counted received bytes only after a whole TLS record, which took 4 s.

**Fix.** Each segment of an incomplete record counts as contact. **Cost.** None.

**Test.** `test_an_incomplete_record_on_a_slow_link_is_no_silence`.
