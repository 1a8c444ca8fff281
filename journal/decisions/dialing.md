# One connector for replicas, clients and operators

## Problem

Three copies of `loop.create_connection` under a timeout had the same faults. The timeout included the name lookup, so
with 1.6 s between replicas and a 5 s lookup nothing connected. uvloop tries a name's addresses one after another, so an
address that drops SYNs used the whole timeout. A 45 MB upload at 12 Mbit/s was aborted as idle.

## Decisions

- **Happy eyeballs** from aiohappyeyeballs. uvloop's `create_connection` has no `happy_eyeballs_delay`.
- **Lookups in daemon threads, with the last answer kept.** Moving the lookup out of the timeout is not enough: every
  reconnect would still cost 5 s, and an operator's command opens several connections. libuv also runs only half of its
  4 pool threads on lookups, so 5 replicas would take three rounds.
- **The gateway acknowledges an upload.** The operator watched its own write buffer, but below TLS the bytes sit in
  buffers that it cannot see. `TCP_INFO` was considered, and fails behind a buffering proxy. Heartbeats stop when the
  request is complete, so a hung coordinator still times out. The reverse fault existed too: the gateway closed an
  operator that only downloaded for `departure_timeout_s`.
- **The proxy applies to loopback too**, as in curl. Exempting it would make a local trial of a proxy pass without using
  the proxy. The simulation passes explicit addresses, and so never reads the environment.
- **The bandwidth cap is a relay below TLS**, through a socket pair. `SO_MAX_PACING_RATE` covers only one socket's upload.
  Pausing the TLS transport would tie the cap to the framing code. The relay costs two copies, and only when a cap is set.
