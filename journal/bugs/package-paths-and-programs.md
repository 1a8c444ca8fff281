# A package refused ordinary file names, and lost the executable bit

Cases: `package_refuses_no_break_space`, `package_loses_executable_bit`. Found by an independent test of Task delivery.

**Cause.** `str.isprintable` is false for every space but U+0020, and the archive has no modes.

**Fix.** Only control characters, line separators and direction overrides are refused, by name. A file that begins with `#!` or is an ELF program is extracted as executable.

**Rejected.** Modes in the archive: clients of 0.5.0 could not read it, and the digest would depend on the operator's umask.

**Cost.** None. A client of 0.5.0 still refuses such a name, and says so.

**Tests.** `test_paths_may_have_any_space_and_programs_are_executable` in tests/deployment/test_packages.py.
