# An export made a private file readable

Case `export_widens_permissions`, found by an independent test of the operator's commands.

**Symptom.** `gpsl export` and `gpsl report` replaced a file of mode 0600 with one of mode 0644.

**Cause.** The temporary file had the default mode.

**Fix.** It is created with the mode of the file that it replaces. If its group differs, that group gets only the
access of others.

**Test.** `test_an_atomic_write_keeps_a_file_private` in tests/storage/test_files.py.

**Cost.** None.
