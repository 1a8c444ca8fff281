# A capped client transferred far less than its cap

Case `bandwidth_cap_drops_validating_client`, found by an independent test of slow links, and the rerun of `slow_download_times_out_client` after its own fix.

**Symptom.** While a capped client validated, no step committed for 70 s, and it departed. With a cap of 0.25 Mbit/s, an idle client downloaded at 62% of it on loopback.

**Cause.** The relay ran on the client's event loop, and moved 50 ms of traffic in each iteration, however long a computation had blocked the loop.
It also shrank the receive buffer to a quarter second of traffic after the handshake had advertised 64 KiB.

**Fix.** Two threads relay each connection. The receive buffer has at least 64 KiB, with which the same download reached 100% of the cap.

**Test.** tests/transport/test_bandwidth.py.

**Cost.** Two threads for each replica. Below 2 Mbit/s, the sender's first burst at the link's full rate is larger. Not measured.
