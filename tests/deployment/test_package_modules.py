"""A package's files with the names of standard modules."""

import subprocess
import sys

import pytest

from gpsl.deployment.packages.archive import encode_archive, install_temporarily
from gpsl.errors import TaskRuleError
from gpsl.model.package_imports import check_hidden_modules

SCRIPT = """
from gpsl.deployment.packages.archive import encode_archive, install_temporarily
files = {"study.py": b"import sys; sys.path.append('lib'); import helper", "lib/helper.py": b"import sched"}
files |= {"sched.py": b"X = 1", "profile.py": b""}
with install_temporarily(encode_archive(files), "study:Task"):
    import cProfile, study
    print(study.helper.sched.X)
"""


def test_file_replaces_a_standard_module_only_if_the_task_imports_it():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True) == "1\n"


@pytest.mark.parametrize(
    ("path", "statement", "missing_name", "is_refused"),
    [
        ("json.py", "import json", "", True),
        ("json/__init__.py", "from json import labels", "", True),
        ("json/labels.py", "import json.labels", "json.labels", True),
        ("pytest/labels.py", "import pytest.labels", "pytest.labels", True),
        ("json/convert.py", "import json", "", False),
        ("json.py", "import absent_library", "absent_library", False),
    ],
)
def test_hidden_module_that_the_task_needs_is_named(path, statement, missing_name, is_refused):
    import json  # noqa: F401

    with install_temporarily(encode_archive({"study.py": statement.encode(), path: b""}), "study:Task"):
        if is_refused:
            with pytest.raises(TaskRuleError, match=r"the module '(json|pytest)' .* rename"):
                check_hidden_modules(missing_name)
        else:
            check_hidden_modules(missing_name)
