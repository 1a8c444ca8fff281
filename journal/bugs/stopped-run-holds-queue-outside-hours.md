# A stopped run held the queue outside its hours

No case. Found by reading the evaluation's timers.

**Cause.** The off hours suspend an evaluation, and `gpsl run set` refuses a stopped run. So a queued run with other hours waited for those of the stopped one.

**Fix.** Once the first queued run is within its own hours, the stopped run's evaluation fails on record. While that run could not train either, the evaluation keeps waiting.

**Test.** `test_stopped_run_releases_the_queue_outside_its_hours`. **Cost.** Such a run has no final metrics. `gpsl evaluate` of its export gives them.
