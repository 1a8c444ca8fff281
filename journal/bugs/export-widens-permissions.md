# An export made a private file readable

Case `export_widens_permissions`, found by an independent test of the operator's commands.

**Symptom.** `gpsl export` and `gpsl report` replaced a file of mode 0600 with one of mode 0644.

**Cause.** The temporary file had the default mode.

**Fix.** It is created with the mode of the file that it replaces. If its group differs, the group and the others get only
the access that both had. A first version gave the group the access of others, which turned 0604 into 0644.

**Test.** `test_an_atomic_write_keeps_a_file_private` and the test after it, in tests/storage/test_files.py.

**Cost.** None.
