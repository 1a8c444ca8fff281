# A final evaluation held the queue for 24 hours, and nothing named the cause

Cases `stopped_run_holds_queue`, `revoked_client_holds_final_evaluation` and `run_list_omits_awaited_clinic`, found by independent tests of the run queue.

**Symptom.** With a row store and an offline clinic, the queued run did not start after `gpsl run stop` or `gpsl clients revoke`. `gpsl run list` showed no problem, then or while the run itself waited.

**Cause.** With a store, an evaluation expected every disconnected client back within `departure_timeout_s`. The status listed awaited clients only for a required evaluation, and `run list` only those that had reported a problem.

**Fix.** No disconnected client is expected back after a stop, and no revoked one ever, so both get 45 s. After a stop, a connected client gets at most 300 s without progress, and its completed loads count as progress.
The status lists the clients that a final evaluation awaits. `run list` names any wait of 10 s or more, with the command that ends it.

**Test.** `test_operator_ends_the_wait_of_a_final_evaluation_with_a_store` in tests/replica/coordinator/test_evaluation.py, and `test_list_names_an_awaited_client_without_a_problem` in tests/cli/test_experiment_commands.py.

**Cost.** The final evaluation of a stopped run omits an offline clinic whose validation rows are not stored. Outside the run's hours it still waits for the next period, and `run list` says so.
