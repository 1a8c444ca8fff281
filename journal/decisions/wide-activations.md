# Keeping a slow uplink busy

`workloads/wide.toml` first ran in 102.8 s, against 77.1 s for the largest client's upload: 75% of the limit.

**Cause.** A client ran its jobs oldest window first, but wrote each reply to the socket at once. Eight windows of
activations then stood in the send buffer ahead of the small backward reply that the next commit needed. No new
window opened until the buffer was empty, and the link then idled for a whole round trip, training and commit.

**Fix.** A forward pass starts only when the last one's activations are half sent. Large buffers also got huge
pages, because the coordinator and the trainer each spent two thirds of a core in the kernel.

| | Time | Longest commit gap | Kernel time of the coordinator, trainer |
| --- | --- | --- | --- |
| Before | 102.8 s | 5.0 s | 0.66, 0.67 cores |
| Both changes | 83.0 s; 88.5 s beside another run | 2.4 s; 4.1 s | 0.30, 0.38 cores |

These are single runs, and the two changes were not measured apart. No process was saturated before, so the time is
probably the first change's gain.

The first version looked at the backlog of all connections. A paused leader's never drains, so it would have held
back the requests of the next leader. The simulated link cannot show this; it was found by reading.

**Memory.** At depth 8 the leader's processes peak at 2.7 GiB, about the estimate. At depth 2 they peak at 1.8 GiB
against an estimate of 0.6: the processes themselves, and the copies of one window and one state in transit, are a
fixed cost that `max_in_flight_bytes` does not count.

**Not done.** With bfloat16 the leader is the limit (1.4 steps/s, as with unlimited links), at 72% of the bandwidth
bound. Each activation is copied about eight times between the gateway and the trainer, and shared memory would
remove most of that.

**Sending without a copy was tried.** With unlimited links the coordinator is saturated: receiving 40%, SHA-256 of the
state 18%, encoding frames 15%, reordering rows 14%. Writing the large fields to the trainer and the consensus process
straight from their buffers took 35 lines, and gave 1.80, 1.74, 1.62 steps/s against 1.58, 1.64, 1.64. That is not
clearly above the noise, so it was not kept.
