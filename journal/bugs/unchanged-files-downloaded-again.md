# Any edit downloaded the whole package again

Case: `unchanged_files_downloaded_again`. Found by an independent test of Task delivery.

**Cause.** The client knew only the digest of the whole archive.

**Fix.** The run's settings list the digests of the archive's segments: its 64 largest files, and the gaps between them. The client copies those that its previous archive has, and requests the other ranges. The signed digest still decides.

**Rejected.** Digests in the archive: equal files would get another package id, so approvals and `sign-task` for runs of 0.5.0 would fail. Trusting equal sizes: retrained weights have the same size.

**Cost.** Up to 3 kB in a run's settings, and two archives on a client's disk during a download. Clients of 0.5.0 still download everything.

**Tests.** `test_unchanged_files_are_not_downloaded_again` and `test_wrong_segments_cost_only_a_second_download` in tests/client/test_package_store.py.
