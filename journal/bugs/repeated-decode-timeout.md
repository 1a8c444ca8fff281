# One slow image cost six timeouts

`repeated_decode_timeout`, found by an independent test of sampling. One file above the decode timeout held training for 365
s.

**Cause.** The client loads an unreadable sample several times to tell it from an outage.

**Fix.** A timeout is remembered for 10 minutes, or until the file changes.

**Test.** tests/data/test_decoder_process.py. **Cost.** None.
