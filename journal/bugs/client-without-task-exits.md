# A client without any Task exited before it connected

Case: `client_without_task_exits`. Found by an independent test of Task delivery.

**Cause.** `gpsl client` imported the Task first, and exited on any failure. The operator saw only an absent client.

**Fix.** If the module of the bundle's Task is missing, the client logs the remedy, connects, and reports its policy or the missing module.

**Failed attempt.** Staying up with a mistyped `--task` too. That names an installed Task, so it still ends the client at once.

**Cost.** None.

**Test.** `test_client_without_a_task_reports_its_policy` in tests/deployment/test_task_delivery.py.
