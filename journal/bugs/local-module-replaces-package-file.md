# A host's old module replaced the signed file

Case: `local_module_replaces_package_file`. Found by an independent test of Task delivery.

**Cause.** The start directory stayed on `sys.path`, and Python prefers a regular package on any entry to a directory without `__init__.py`.

**Fix.** A package replaces the start directory, and a finder lets its directories win over the user's installed modules.

**Rejected.** Letting them win over libraries too: an unused `datasets/prepare.py` would hide the library of that name. The library stays, and importing such a file fails by name.

**Failed attempt.** The first finder returned any module of the package's root, even if the Task had put a subdirectory first on `sys.path`. An independent test found that.
It now acts only where Python would leave the package for a later entry.

**Cost.** A package that relied on a module of each host's working directory must now contain it.

**Tests.** `test_package_file_wins_over_a_former_installation` and its neighbours in tests/model/test_task_data.py.
