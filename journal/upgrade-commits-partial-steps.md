# Windows that 0.3.0 planned without a backward phase commit after the upgrade

Case `upgrade_commits_partial_steps`, found by an independent check of the fixes. It is open, with an `xfail` test in tests/coordinator/test_inherited_seals.py.

**Cause.** A stored `SkipBackward` applies to its uncommitted windows too, so that such a run continues as it would have, without an operator.

**No fix was built.** Those windows' sums may have been read with other rows, so a backward phase needs the discard of their samples.
That takes an entry that restores the phase, a hold for the operator, and the audit's support for both.
