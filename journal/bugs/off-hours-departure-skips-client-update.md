# A departure outside the training hours skipped client-side updates

Case `off_hours_departure_skips_client_update`, found by an independent test of the commits. The end of the hours discarded windows whose
last gradients were in transit. They counted as summed, so the next departure removed their backward phases, without any fault.

Such gradients are now unreadable, and the end of the hours first commits or unseals the [sealed](../decisions/failover-and-departure-skip-client-update.md)
windows, as a pause does. It can take 2 s longer. The tests are those of the seals.
