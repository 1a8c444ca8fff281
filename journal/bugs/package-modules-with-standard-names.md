# A package's modules conflicted with standard ones

Case: `imported_module_hides_package_module`, `unused_package_script_blocks_run`. Found by an independent test of Task delivery.

**Cause.** The package precedes the standard library, so PyTorch loaded an unused `profile.py`. A standard module that was already imported hid the package's, and the operator's check took that for a missing library.

**Fix.** A file with a standard module's name wins only if another file of the package imports it. At first only the Task's own imports counted, which missed a helper on an added `sys.path` entry. If such a module is hidden, `run start` refuses it by name.

**Rejected.** Refusing every standard name: a Task with its own `sched.py` works.

**Cost.** The Task's files are parsed once more if the package has such a name. Only the operator's host checks for hidden modules, so that stored runs continue.

**Tests.** tests/deployment/test_package_modules.py.
