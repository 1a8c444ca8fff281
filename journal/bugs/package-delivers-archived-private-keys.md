# A nested archive delivered the CA's key to every clinic

Cases: `package_delivers_archived_private_keys`, `corrupt_xz_file_crashes_packing`. Found by an independent test of Task delivery, and a review of the packer.

**Symptom.** A `.tar.zst` of all bundles, or a zip of `.tar.gz` bundles, was packed without a word. A damaged `.tar.xz` gave a traceback.

**Cause.** The packer listed the names of one level of tar or zip, and took every archive that it could not open for harmless.

**Fix.** `key_search.py` recognizes formats by content, expands each member, and searches it as it does a plain file. A damaged or encrypted archive,
a known format without a reader, and anything beyond the stated limits is refused by name.

**Rejected.** Two leading bytes as the sign of zlib or LZMA data: an integer tensor in a `.pt` file can begin with them. Zstandard's file interface: it ends
without an error at a truncated frame. `tarfile` likewise takes a damaged header for the end, so the rest must be zeros.

**Failed attempt.** An independent test of the fix got a key through in a Git pack and in the first of two joined zips. It also had a `.pt` file without checksums and a table that begins with `x^2` refused.

**Cost.** Each archive is expanded once at `run start`; not timed. A `.7z` or `.rar` file must be unpacked first. A key in an unknown container or encoding is still not found.

**Tests.** tests/deployment/test_key_search.py.
