# A process pool stopped the client

`process_pool_stops_client`, found by an independent test of sampling. A `multiprocessing.Pool` in `load_dataset` made the
client exit with 0.

**Cause.** The workers inherited the event loop's wakeup descriptor, and wrote their SIGTERM to it.

**Fix.** A forked child resets the descriptor and the handlers. The signals are blocked during the fork, since one may arrive
before the reset.

**Test.** tests/client/test_local_state.py. **Cost.** None.
