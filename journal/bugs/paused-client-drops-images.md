# A paused client dropped healthy images

`paused_client_drops_images`, found by an independent test of the clients. After a pause of 65 s, the images that were being
decoded were dropped as "not decoded within 60 s".

**Cause.** The decoder's timeout was one `poll` in wall time, and its result is cached for 600 s.

**Fix.** The timeout counts polls of 0.25 s, so a pause of the client or its host uses one. Polls during which the decoder is
stopped do not count. CPU time was no alternative: a deadlocked decoder uses none.

**Test.** `test_pause_of_the_client_does_not_count_toward_the_timeout` in tests/data/test_decoder_process.py. **Cost.** A decoder that alone is
stopped holds its client until it continues.
