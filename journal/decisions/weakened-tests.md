# Tests that earlier fixes had weakened

Found by a review of the tests against release 0.3.0. The system did not change.

| Symptom and cause | Test now | Mutation that fails it |
| --- | --- | --- |
| Three accuracy tests trained exactly, under the new limits on staleness | `test_stale_schedule_keeps_the_accuracy_of_exact_training` | `MIN_RATE_LIMIT = 17`; a `rate_gain` of 0.01 |
| Task 513's limit of 40,000 rounds was its step count | test_rehearsal.py compares round counts for equality | `RAMP_ROUND_COUNT = 60`; a rate limit of at least 8 |
| A pack with a copy of a live blob stays, so no power loss interrupted a deletion | `test_a_power_loss_at_each_operation_of_a_pack_deletion_loses_no_blob` | No pack is deleted; a pack in use is deleted with an unused one |
| `LoweredLastRateTask` was deleted when it became refused | test_rate_factor.py expects the refusal | No check of the rates after the loss |
| The simulated trainer never set `awaits_verdict`, and sweeps had no trials | Trials pass, fail, diverge or exhaust their samples; `--trials` | `needs_verdict_in_epoch` is false; `fails_trial` is ignored |

Seeds 70,000,000 to 70,002,999 with `--trials` had no violation.

**Failed attempt.** A low rate alone leaves the sequence model exact, because its client half has most of the
parameters. Its variant also has a larger server half.

**Cost.** About 10 s in `make test`, and about 10 minutes of one worker in `make test-slow`.

## The tests of outages

`test_outages.py` had come to search 100 further seeds for its coverage, and to need a deferral's limit in only one of six seeds. The system had not changed:

| | 0.5.0 | 853a9a61 |
| --- | --- | --- |
| Seeds of 200 with a window without a deferred client | 35 | 36 |
| Seeds of 30 in which the paused client is absent until the limit | 16 | 17 |
| The same, with `max_client_delay = 0.01` instead of 0.15 | 30 | 30 |

The search has 20 seeds again. The test of the limit uses the short delay, keeps its pause and its timeouts, and needs exactly 3 windows in each of six seeds.
