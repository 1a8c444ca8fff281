# `accept-loss` could not end a wait before its timeout

**Case:** `accept_loss_refuses_store_start`, found by an independent test of liveness. With a store, a clinic that never reported held the start for 24 hours, and the status named no remedy.

**Cause.** The command accepted only what the drop guard held, and the guard judges a client after its timeout.

**Fix.** After 10 s of any wait for clients, the status and `run list` name the command that ends it. `accept-loss` then covers the awaited clients without a session, and the unreadable samples of a burst.
It spares a connected client that is only slow, and every sealed window. For those the status names `clients drop`, and for a final evaluation `run stop`.
At first it omitted an unreadable sample that a client's former process may have, and the simulation's operator dropped the whole clinic for it.

**Tests.** `test_accept_loss_ends_the_retries_of_unreadable_samples`, and the simulation's `--remedies`, in which no timeout ends a wait.
**Cost.** A script that repeats `accept-loss` now drops an awaited clinic after 10 s, and not after its timeout.
