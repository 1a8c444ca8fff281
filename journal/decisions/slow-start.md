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

**Whole cluster.** `benchmarks/tcp_step.py --clients 12 --steps 100`, on 32 cores with a load average of 28 to 60 from other work. Each
figure is the mean of the 15 late steps that had the client with 80 ms. It includes the changes of [exact-step.md](exact-step.md).

| | Step in ms | Ratio to 160 ms | Target |
| --- | --- | --- | --- |
| 30b5bc1 | 367, 399, 379 | 2.3 to 2.5 | |
| Default settings | 259, 260, 262 | 1.62 to 1.64 | 1.5 |
| With the sysctl | 256 | 1.60 | 1.3 |

The default is now as fast as the sysctl, but neither target was reached in these runs. The remaining 100 ms were not divided by
measurement. They include the key's round trip, which is about 28 ms for the nearest of only four participants, and software time on an overloaded machine.

**Limits.** An unprivileged process cannot load the `tcp_bbr` module. A host without it keeps the delay in its own direction, which
`gpsl client --check` reports and `network.slow_start_after_idle` models for both directions. Loss, and a shared narrow link, were not tested.
