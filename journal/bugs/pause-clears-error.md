# A pause cleared a run's error

Case `pause_clears_error`, found by a review of the operator's commands.

**Symptom.** After `gpsl run pause` on a run that an error had paused, status showed no error, and `run wait` waited
without end.

**Cause.** Every `PauseRun` entry replaces the error.

**Fix.** The entry repeats the error, unless it lets the run train again.

**Test.** `test_only_a_resumption_clears_the_error` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
