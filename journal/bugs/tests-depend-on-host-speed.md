# Tests that a starved process failed

Found by a review of the tests, from reading. To reproduce it, the clients' host process was frozen for 5 s after every 1 to 4 s.
Of the 26 end-to-end tests with timeouts of 2 to 4 s, 10 then failed. None of their replacements does. No defect of the product showed.

**Cause.** The tests asserted who timed out, or what happened within a period, on the host's clock.

| Tests | Fix | Mutations that fail them |
| --- | --- | --- |
| Departure timeouts: the drop guard, membership, misbehaving clients, `gpsl simulate` | `ReplicaClock` stops the leader's timers while a client that should be healthy is a quarter into its timeout. The timeouts are unchanged. | No guard; no suspects; no new timeout after an outage; no record of contact; a wrong reason |
| A second host with a client's bundle | The default timeout. The second host still dials every 0.17 s, and the test counts its refusals. A gateway test counts the silence in ticks. | No refusal |
| Training hours | An offset moves the replicas' wall clock to 3 s before the hours. | The hours never begin |
| Off periods | Each period starts in a pause at a step. A new test checks the times on a fake clock. | No client is killed; a wrong delay |
| Slow links | The relay and the timers share one event loop, whose clock counts only its idle time. | No heartbeat of the gateway, or of the operator; heartbeats after the request |
| An incomplete TLS record | The relay holds the second half, and the clock is fake. | No report of the partial record; no new time |
| The decoder's timeout | Scripted polls | A stopped decoder counts; elapsed time counts; reading counts |
| A forked worker | It waits for ever. | The worker keeps the signal handler |
| A corrupt log record | It waits for each replica's checkpoint. | No checkpoint is written |

The review also found assertions that had been weakened or were missing:

| Test | Fix | Mutation that fails it |
| --- | --- | --- |
| A stopped frozen run needed no frozen window | The exemption is removed. | Not tried |
| The shifts did not compare `samples_digest` | Both clusters have the same bundles. | A key depends on the process |
| The leader's check against a second drop had no test | `test_repeated_error_drops_no_sample_twice` | No check |
| Seed 111010398 was [picked](simulation-false-alarms.md) | A scripted sequence | The fix is reverted |

The [removed tests](../decisions/removed-split-tests.md) have their own entry.

**Failed attempts.**

- `ReplicaClock` did not suffice for the second host. A gateway gives the session of a silent process to the other one, by design, after 0.67 s.
- Its first form failed one of the 26 tests while the replica's processes were each frozen for 1.5 s after every 3 to 10 s. Each such pause restarts an expired timer, by design,
  so `gpsl simulate` never saw the drop guard hold for its whole grace period. The clock now hides the leader's pauses too.
- The slow download passed without the operator's heartbeats, before this change too: the sockets' buffers held the rest when the gateway closed the connection.
  A smaller send buffer alone did not change that. The download is now twice as long as well.

**Limit.** The clock also stops for a healthy client that the leader awaits without ever recording its progress. A test notices that only if it expects another timeout meanwhile.

**Cost.** None for the product. The slow download takes 3 s more.

`test_input_of_a_single_sample_is_not_recoverable_from_the_reply` failed once under load. Its control took the words before the pairwise masks for unmasked, but the
key holder has added the sum's mask by then, and the order of the replies selects that client. It now takes them from the encoder.
