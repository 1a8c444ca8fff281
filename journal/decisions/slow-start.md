# Connections select BBR, and exchange padding once

**Problem.** A client is idle between its steps, so Linux resets both congestion windows to 14.5 kB. The reference's weights
(17 kB) and masked gradient (34 kB) then each take another round trip. The sysctl that prevents this needs root.

Milliseconds for the forward and the backward exchange of one bare connection: kernel TCP, a round trip of 80 ms, 100 Mbit/s,
1 s idle, the median of six.

| Option | Forward + backward | Verdict |
| --- | --- | --- |
| CUBIC, Linux's default | 167 + 164 | |
| CUBIC, `tcp_slow_start_after_idle=0` | 82 + 84 | The best. gpsl leaves such a host's algorithm unchanged. |
| BBR | 105 + 120 | It is exempt from the reset, but paces at the low rate that small messages have shown. |
| BBR after one transfer of 64 KiB; 128; 256 | 94 + 109; 87 + 97; 84 + 88 | Chosen, with 192 KiB |

Rejected without a measurement:

- Small keepalive messages. Linux also shrinks a window that is not fully used, once in each retransmission timeout.
- Padding before each step. It would about double the leader's traffic.
- Three connections to each replica. Their initial windows fit the reference's gradient, but no larger one.
- Padding when a session opens. Every failover would begin with 350 MB. Connections outlast leaders, so the exchange follows the
  connection's `Hello`, four at a time in each gateway.

**Whole cluster.** `benchmarks/tcp_step.py --steps 120` with 16 clients, on an idle machine. Each figure is the mean of the 14 late steps that had
the client with 80 ms. The script's seed is fixed. The figures include the changes of [exact-step.md](exact-step.md).

| | Step in ms | Ratio to 160 ms | Target |
| --- | --- | --- | --- |
| 30b5bc1, one run | 369 | 2.31 | |
| Default settings | 220, 220, 218 | 1.36 to 1.38 | 1.5: met |
| With the sysctl | 215, 211, 213 | 1.32 to 1.34 | 1.3: missed by 5 ms |

With a load average of 28 to 60, 12 clients had taken 367 to 399 ms at 30b5bc1, and 256 to 262 with or without the sysctl.

The largest remaining part is the key's round trip. It averaged 29 ms in a traced run with 8 clients, because the holder is the nearest of only four participants.
The nearest of the reference's 168 is at 10 ms, which by arithmetic gives a ratio of 1.2. That was not measured through kernel TCP.

**Limits.** An unprivileged process cannot load the `tcp_bbr` module. A host without it keeps the delay in its own direction, which
`gpsl client --check` reports and `network.slow_start_after_idle` models for both directions. Loss, and a shared narrow link, were not tested.
