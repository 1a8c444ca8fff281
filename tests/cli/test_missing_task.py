"""A client without the Task's module names the remedies, including the delivery of a package."""

import pytest

from tests.cli.harness import Deployment, run_gpsl


@pytest.mark.parametrize(
    ("option", "delivery_hint"), [("--check", "`gpsl package check`"), ("--state-dir=state", "--policy")]
)
def test_only_a_missing_task_module_gets_the_hint(tmp_path, monkeypatch, option, delivery_hint):
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "task_with_missing_library.py").write_text("import absent_library\n")
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        arguments = ["client", "--bundle", deployment.bundles / "clients" / "North", option, "--task"]
        assert delivery_hint in run_gpsl(*arguments, "absent_package.module:Task", exit_code=1).stderr
        message = run_gpsl(*arguments, "task_with_missing_library:Task", exit_code=1).stderr
    assert "No module named 'absent_library'" in message
    assert delivery_hint not in message
