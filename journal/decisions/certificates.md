# Certificates and bundles

## Problem

Every connection is mutual TLS, and identity and role come from the certificate. A simulation provisions up to
10,000 clients at start-up, and each client connects to every replica, so issuing and handshakes must be cheap.

## Key type

Measured with Python 3.11, OpenSSL 3.0.19 and cryptography 51 on a 32-core AMD EPYC host at a load average
near 35. Handshakes ran over memory BIOs; the figure is the CPU time of both sides, in three alternating rounds.

| Key | Generate and sign | Mutual handshake |
| --- | --- | --- |
| ECDSA P-256 (chosen) | 0.14 ms | 8.6, 9.1, 9.4 ms |
| Ed25519 | 0.16 ms | 9.7, 9.1, 10.3 ms |
| RSA-2048 | 61 ms | 9.7, 9.7, 10.8 ms |

The key type hardly affects the handshake, so most of its cost is not the signatures. RSA would need 10 minutes
for 10,000 keys. With P-256, `provision_cluster` writes 10,000 bundles in 5.1, 5.6 and 6.0 s, of which 2.1 to
2.5 s is system time for 40,000 files.

Wrong guess: OpenSSL sends the CA certificate with the leaf when the CA is in the trust store, and parsing it
looked like the cost. Separate CAs for replicas and clients avoid that, but gained only 2 to 8% on the server
side (2.73, 2.70, 4.38 ms against 2.79, 2.94, 4.57 ms, as the host's load varied). One CA stays.

## Replacing the CA, a replica's bundle or the operator's

The only remedy for an expired, lost or leaked bundle of a replica or the operator was a new cluster, without the
runs and the ledger. The operator's bundle holds the CA key, so its leak or loss needs a new CA in any design. A leaked
replica key can impersonate the coordinator to any clinic, so every clinic must learn of it in any design.

| Option | Covers | Why not |
| --- | --- | --- |
| Revocation lists for replicas and the operator (not built) | A leaked replica key | Every clinic needs the list, and a leaked CA key is not covered |
| Sign the CA certificate again with the same key (not built) | Expiry, without downtime | A second procedure, for an event once in 10 years |
| A new CA, and register new client serials (not built) | Everything | A registration also readmits a dropped client, and needs a live cluster |
| **A new CA that repeats each client's name and serial** (chosen) | Everything | Training stops until the clinics have their bundles |

The roster holds names and serials but no issuer, so the chosen option writes nothing to the ledger. TLS refuses the
old certificate with the same serial. The roster comes from the leader, or from a state directory when no valid
operator bundle exists. A stale directory errs on the safe side: the replicas still refuse a revoked serial. A bundle
that is only lost does not justify 900 new ones, so `--replica N` issues one under the existing CA.

With 3 replicas and 3 clients on loopback, a run of 563 steps whose CA was replaced at step 200 exported the same
bytes as an undisturbed one, and passed its audit. The command took 1.5 s for 900 clients and 5.8 s for 10,000
(one run each, on 4 cores of a shared host).

## A state directory of another cluster

Nothing tied a state directory to its cluster. One replica of three was started on the directory of an earlier
cluster, whose term was higher. It won the election and replaced the other two logs, including a committed
registration. A second `gpsl init` over the old directories started normally, and refused every clinic.

The CA cannot identify the cluster, because it can be replaced, and existing directories have no file for an id. But
the first command in every log registers the initial roster with its random 63-bit serials, and every replica's bundle
lists the same roster. `gpsl coordinator` compares the two, and `gpsl reissue` keeps the list. A log that is
unreadable before that command is not checked.

## Notice of expiry

All client certificates of one `gpsl init` expire within seconds of each other. Open connections would survive that,
and the next restart of the replicas would then refuse every clinic. The only notice was a date in each `bundle.json`.

| Option | Why not |
| --- | --- |
| A warning in the client's log | The operator, who must act, does not read 900 clinics' logs |
| The expiry in the replicated roster | A new ledger format, and it shows a renewal when it is issued, not when it is installed |
| **The certificate of each client's last connection** (chosen) | No date for a client that has not connected since the replica started |

Clients connect to every replica, so each one knows the dates without replication. A connection counts from its first
message after `Hello`. Otherwise `gpsl client --check` with the new bundle would clear the notice while the service
still runs with the old one.

## Other decisions

- **No session tickets.** A resumed session skips certificate verification, and so the expiry check.
- **Only replicas have `serverAuth`.** A clinic's certificate cannot impersonate a replica to another clinic,
  even if a caller forgot to check the role. Host names are not checked, so a replica can move.
- **The name is in `userId`.** A common name is limited to 64 bytes, which is 21 Japanese characters.
- **Revocation uses the serial number in the replicated roster,** not a CRL, so serials fit in 63 bits.
- **Validity** starts one day in the past, for clock skew and a wrong time zone. It lasts 2 years for a client,
  and 10 years for the CA, the replicas and the operator, whose renewal changes every bundle.
- **Output is staged in a directory with mode 0700 and renamed,** so a failure leaves no partial CA.
- **Client names follow an allow-list** and start with a letter or digit. That one rule excludes path
  traversal, markup and spreadsheet formulas. `'` and `&` are allowed, so pages must still escape names.
