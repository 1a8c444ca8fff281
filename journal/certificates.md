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

## Other decisions

- **No session tickets.** A resumed session skips certificate verification, and so the expiry check.
- **Only replicas have `serverAuth`.** A clinic's certificate cannot impersonate a replica to another clinic,
  even if a caller forgot to check the role. Host names are not checked, so a replica can move.
- **The name is in `userId`.** A common name is limited to 64 bytes, which is 21 Japanese characters.
- **Revocation uses the serial number in the replicated roster,** not a CRL, so serials fit in 63 bits.
- **Validity** starts one day in the past, for clock skew and a wrong time zone. It lasts 2 years for a client,
  which can be renewed, and 10 years for the CA, the replicas and the operator, which cannot.
- **Output is staged in a directory with mode 0700 and renamed,** so a failure leaves no partial CA.
- **Client names follow an allow-list** and start with a letter or digit. That one rule excludes path
  traversal, markup and spreadsheet formulas. `'` and `&` are allowed, so pages must still escape names.
