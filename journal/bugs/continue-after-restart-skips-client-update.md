# A continuation after a restart skipped client-side updates

Case `continue_after_restart_skips_client_update`, found by an independent test of the commits. `gpsl run continue` counted as a change
of rows, and a leader that no client had joined assumed a sum for every planned window. All of them committed without a backward phase.

[Seals](../decisions/failover-and-departure-skip-client-update.md) replace that guess, and a pause leaves none. If a failure has left one, its checksum of the
last step's activation gradients shows whether the new rates change the sum. Only then are its samples dropped, on record.
The simulation continues runs after restarts, and refuses a window without its backward phase.
