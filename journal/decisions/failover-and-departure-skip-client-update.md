# A window commits whole, and gives one sum

Case `failover_and_departure_skip_client_update`, found by an independent test of the commits. A history check had seen 44 such windows.

## How it showed

After a failover, a departure committed windows that trained the server half but not the client half. The audit passed.

## Cause

Two sums over nearly the same rows reveal the inputs in which they differ. A new leader could not know which sums its predecessor
had read. It guessed from the clients' memory (`SumHistory`), and removed the backward phase of every doubtful window that an event changed.
That is a partial step. After a client's disk loss the guess could also be wrong, which gave two sums; the simulation exempted that.

## Fix

The ledger now knows which sums are readable: `SealWindow` commits first (`coordinator/seals.py`). `SumHistory`, the clients'
`gradient-windows` file, the withheld requests and the clients' ordering of gradients are deleted. The audit fails P1 for a stored `SkipBackward`.

| How to keep a sum unreadable until its seal | Verdict |
| --- | --- |
| Seal when the window has trained, and withhold one backward request until then | Not built. A dead client leaves windows sealed for its whole timeout, and any failover in it needs the operator. |
| Seal when all but the withheld client have answered | Not built. That client's download, pass and upload would follow all others'. |
| One client adds a mask, and sends its key after the commit | Not built. An overflow would show too late. |
| It sends the key after the seal, which waits for all gradients | **Chosen.** All passes overlap, and a dead client's windows are never sealed. |

| If a sealed window cannot be repeated | Verdict |
| --- | --- |
| Draw it again | It keeps 80 to 95% of its rows. |
| Let the operator accept a second sum | It spends the clinics' privacy. |
| Drop its samples within the drop guard | Healthy clients would lose samples on nobody's order. |
| Wait, until the operator drops its samples | **Chosen.** The next sum has none of them. |

A boundary step drops only its tail, because the next epoch's order is independent of its head.

The trainer now reports a failed step only after the updates of the earlier windows. Otherwise those would stay sealed during the pause, and a
continuation at a lower rate would discard them.

The simulation found three defects in the first version. Status kept showing a loss that the operator had accepted, while its drop waited for a sealed window.
A key holder whose connection the leader had closed was deferred before it could reconnect. So was a restarted client between two refused attempts to join.

## Tests

`tests/simulations/cluster/test_seals.py` fails a key holder before and after its key. The simulation refuses any `SkipBackward`, and any two
different sums that share a sample, also in different windows, after disk losses too. Three planted bugs show that it can.
`tests/end_to_end/test_sealed_windows.py` kills a real leader at a seal, and `tests/compatibility/test_skipped_backward.py` continues a stored run.

## Cost

Each window with a backward phase takes one more entry of about 100 bytes, one more round trip to a client, and a checksum of its
activations in the trainer. A failover together with a client's permanent loss can need the operator, and then costs the sealed windows' samples.
In 400 simulated runs with frequent failovers and 1,670 departure entries, the status asked for that 6 times. There were 53 discards with those of the
operator's own drops and revocations.
