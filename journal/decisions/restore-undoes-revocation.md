# The restore procedure omitted the roster

Case `restore_undoes_revocation`, found by an independent test of the operator's tools.

**Symptom.** After a restore of all replicas, a client that was revoked after the backup trained in the next run, and a renewed one was refused.

**Cause.** Only the ledger holds the roster, so no restored replica can know of a later change. The guide did not say so.

**Fix.** The procedure in docs/deployment.md repeats those commands. The code is unchanged, and there is no test.

## The fix in 0.5.0

A restore of all replicas looks like a power loss, so the knowledge must be kept outside the state directories.

| Option | Why not |
| --- | --- |
| After every start of all replicas, admit no client until an operator confirms the roster | Sound, but a power loss, or any restart of a single replica, then needs a person. |
| Detect a restore by inode numbers or change times | A disk or machine snapshot keeps them. |
| The operator's bundle records its own `revoke` commands | Misses other operators, read-only bundles and the revocation by a renewed certificate's first use. Nothing happens until the first command. |
| Clients report revoked serial numbers | A client sees its masking neighbors' certificates, and could revoke them. |

**Chosen.** The state lists each revocation, and everyone gets a copy with a replica's signature: replicas and operators in their bundles, clients in their
state directories. A `Hello` returns it, ahead of any `Join` or request. So one surviving copy suffices, and no step commits with both an informed client
and a revoked certificate. A replica's own copy applies before its first connection, and the restore procedure puts the operator's there if it was lost too.

What the first design missed:

- A set of revoked serials cannot only grow, because `clients add --issued` may register one again. Each revocation has its entry's digest, and applies once.
- Restoring only the revocation left a renewed client without any certificate. It then counted as revoked, and the next run would have started without it.
  A revocation now names the certificates that remained.
- Sending the whole list after each of 900 renewals to 900 clients from 5 replicas is about 60 GB (computed). Connected peers get only the new entry, and
  the whole list every 16th time, which bounds their `Hello`.

Removed replicas and an earlier CA return only with restored *bundles*, which no state can contradict. The procedure ends with a new CA in that case.

**Tests.** tests/replica/coordinator/test_certificates.py reports random histories in random order. tests/deployment/test_restore.py restores 1 and 3 real replicas,
once for each kind of copy. **Cost.** None without revocations; otherwise about 30 bytes each, and one signature, in every `Hello`.

## Readmissions

The copies had a revocation, but not the `clients add` that ended it. On real processes, two of three clients were revoked and readmitted after a backup. After the
restore both were revoked, and the next run trained without them. The random test had missed it, because it never registered a serial number twice.

| Option | Result |
| --- | --- |
| Never register a revoked serial number again | Earlier ledgers have done so, and a client with a new bundle would still be excluded |
| Copy every registration | A late copy would undo a revocation that followed the restore |
| **A readmission amends the revocation, as one more remaining certificate** | Chosen. It only replaces a valid certificate, so no copy readmits a revoked client. |

So a client stays revoked if the backup has it so, or if a copy from before the readmission arrives first. `gpsl clients list` shows that.

Replacements were also appended as the newest certificates. After another renewal, the use of a restored one then revoked the client's current one.
They now take the index of the revoked certificate.
