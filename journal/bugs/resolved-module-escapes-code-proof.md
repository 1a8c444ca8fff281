# A module that a library imported for the Task was not compared

Case: `resolved_module_escapes_code_proof`. Found by an independent test of Task delivery.

**Cause.** For a file outside the Task's directories, only the innermost caller counted. With `pkgutil.resolve_name` or `pickle`, that is a library.

**Fix.** Any frame of the Task counts, if the file is on an entry of `sys.path` that the process had, or that the Task's import added. Exempt are files that this process has generated,
a library's hidden download cache, and what a library needs for its own import.

**Cost.** Such a Task has a new code digest, so its run in progress needs `accept-build` and upgraded clients. A first such import in a method is refused by name.

**Tests.** `test_own_module_that_a_library_imports_is_covered` in tests/model/test_task_data.py.
