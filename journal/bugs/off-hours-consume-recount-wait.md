# The wait for a departed client ran out in the off hours

Case: `off_hours_consume_recount_wait`. Found by an independent test of the sampling.

A continued run waited 30 s for a departed client, counted from the command. After the off hours the epoch opened at
once, without a client that started with the hours. The cause, the fix and the test are those of
[failed-trial-drops-connected-client.md](failed-trial-drops-connected-client.md).
