# A client went on running a revoked package

Case: `revoked_package_keeps_running`. Found by an independent test of the clinics' policies.

**Cause.** The approval was read only when a run was announced.

**Fix.** The client checks it before each message and each slice of a job. Once it is gone, the client sends nothing more, and restarts, because only that ends the
threads and children of the Task. The new process reports the missing approval, and joins again when it is back.

**Rejected.** A timer alone: steps would commit between the command and the next tick.

**Cost.** One `stat` for each message, only with `task_source = "approved"`; not timed. A call of the Task that is in progress, such as a long `load_dataset`, runs to its end.

**Tests.** `test_revoked_package_computes_no_further_step_until_it_is_approved_again` in tests/deployment/test_task_delivery.py.
