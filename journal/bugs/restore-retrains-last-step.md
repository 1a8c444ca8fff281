# A restore let the last step before a pause be trained again

Found by reproducing the known issue "a sample order repeats after a rollback". With a backup at step 5 and a pause at step 6, restarted clients served step 6 again.
With a corrected label, that gives a second sum.

**Cause.** A client refuses a leader that lacks one of its links. But it gets a link only with its next request or heartbeat, and no request follows a pause. So for up to 10 s it did not know the last steps.
A queued run that a restore starts again under its id is refused by the same rule, and trains no step.

**Fix.** A pause sends every client the last links, as the end of a run does.

**What remains.** The replicas lose a window's seal, by a restore of all or an override, and no client of that window has its link: the leader died at once, or the clients have lost their state too.

| Option | Why not |
| --- | --- |
| A client refuses to repeat a window with other data | An unsealed window legitimately changes, and a client cannot tell that from a lost seal. |
| The key holder stores the seal, and refuses a ledger without it | It then times out, and the window changes by its rows, which is a second sum too. The leader would have to stop the run on one client's word. |
| An override discards the windows in flight | Every override would drop samples, also the usual one that loses nothing. A restore would still go unnoticed. |
| Every client stores the seal before the key is requested | Sound if the leader also awaits them after each start, but it adds a round trip and a sync to every window, and changes the client protocol. |

**Cost.** One message to each client at a pause, with links that it would get anyway.

**Tests.** tests/simulations/cluster/test_paused_chain.py. `test_step_that_a_restore_has_lost_is_not_trained_with_other_labels` in tests/known_issues/test_access.py shows what remains.
