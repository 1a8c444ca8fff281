# A reconstruction test failed on Intel CPUs

No case. Found by running the tests on another host.

**Symptom.** `test_network_recovers_what_no_linear_fit_or_search_does` got 0.69 for a limit of 0.7. It passed on AMD hosts.

**Cause.** The test was wrong: it trains a network with one seed, whose result lies at the limit. Seeds 0 to 4 give 0.69 to 0.78, and the dtype or the thread count moves each by up to 0.016.

**Fix.** The mean of those five seeds must exceed 0.72. It is 0.735 to 0.741. The test now also checks that the other decoders stay below 0.5.

**Cost.** About 8 s more of test time.
