# The lookup reports lost records after a failed trial

Case `lookup_reports_lost_records_after_failed_trial`. Found by an independent test of trials under faults.

**Symptom.** A client left during a trial that then failed, and returned later. From then on `gpsl audit --sample-id` said that its records were incomplete, although it had lost nothing.

**Cause.** The successor inherits the trial's sample counts for the drop guard. Two readers took those counts for the successor's members, so the client was expected to have records of a run that it had not joined.

**Fix.** `RunState.inherited_clients` has the clients that have not yet reported to the successor, and both readers omit them.

**Cost.** One more set in snapshot version 8.

**Test.** `test_successor_of_a_failed_trial_expects_records_only_of_its_own_members`.
