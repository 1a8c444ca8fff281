# A reissue from a lagging replica covered a revoked client

Case: `reissue_from_stale_replica_covers_revoked_client`. Found by an independent test of the operator's tools.

**Cause.** A description came from one replica's log, and `reissue --description` consulted nothing else.

**Fix.** `--state-dir` refuses the directory of a stopped replica while another one accepts connections, which needs no valid key. `--description` applies the revocations of
the operator's bundle. It refuses a file whose roster differs from the leader's, whose log is shorter than a leaderless replica's, or whose replicas are older than the bundle's.

**Cost.** Format 2 of `cluster.json` has the log's last index and its revocations. With a lost operator's bundle, a running replica that is cut off from the others still gives a stale file.

**Tests.** `test_stale_description_is_refused_or_gets_the_operators_revocations` in tests/deployment/test_reissue.py.
