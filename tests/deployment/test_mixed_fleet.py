"""Replicas of the next release serve clients of this one. That release is an edited copy of the source."""

import ast
import os
import re
import shutil
from pathlib import Path
from unittest import mock

import pytest
from safetensors.numpy import load_file

import gpsl
from gpsl.protocol.versions import PROTOCOL_VERSION
from gpsl.release import RELEASE
from tests.cli.harness import Deployment, wait_until
from tests.cli.image_task import write_clinic

NEXT_RELEASE = "99.0.0"
SETTINGS = ["--set=training.window_steps=1", "--set=training.pipeline_depth=1", "--set=training.epochs=2"]


def substitute_text(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), flags=re.MULTILINE)
    assert count, f"{path} lacks {pattern!r}"
    path.write_text(text)


def append_field(path, class_name, field):
    lines, nodes = path.read_text().splitlines(), ast.parse(path.read_text()).body
    (definition,) = (node for node in nodes if getattr(node, "name", "") == class_name)
    lines.insert(definition.end_lineno, f"    {field}")
    path.write_text("\n".join(lines))


def build_next_release(directory):
    """Add fields, two settings and a message in each direction. Clients must know one of the settings."""
    root = shutil.copytree(Path(gpsl.__file__).parent, directory / "gpsl")
    messages, versions = root / "protocol/client_messages.py", root / "protocol/versions.py"
    substitute_text(root / "release.py", "^RELEASE = .*", f"RELEASE = {NEXT_RELEASE!r}")
    substitute_text(versions, "^PROTOCOL_VERSION = ", r"\g<0>1 + ")
    substitute_text(
        versions,
        "^def select_client_version.*",
        r"\g<0>\n    if settings.training.added_client_setting: return PROTOCOL_VERSION",
    )
    for setting in ("added_server_setting", "added_client_setting"):
        append_field(root / "settings.py", "TrainingSettings", f"{setting}: int = 0")
    append_field(root / "protocol/fixed_point.py", "GradientFormat", "added_field: int = 7")
    for class_name in ("WindowSpec", "ForwardReply", "Announcement", "Hello"):
        append_field(messages, class_name, "added_field: int = 7")
    substitute_text(messages, r"^class Heartbeat\(", r'class Added(Message, tag="Added"): value: int\n\g<0>')
    substitute_text(messages, "^(Client|Gateway)Message = ", r"\g<0>Added | ")
    substitute_text(root / "replica/gateway/core.py", r"wire\.Announcement\(", r"wire.Added(1), \g<0>")
    substitute_text(
        root / "client/connection/protocol.py",
        r"self\._environment\.send\(self\.leader, message\)",
        r"\g<0>; self._environment.send(self.leader, wire.Added(2))",
    )


@pytest.mark.slow
def test_clients_of_two_releases_train_to_equal_weights_through_a_leader_kill(tmp_path):
    build_next_release(tmp_path / "next")
    next_release = mock.patch.dict(os.environ, PYTHONPATH=str(tmp_path / "next"))
    with Deployment(tmp_path, 3, ["old", "new"]) as deployment:

        def run_operator(*arguments):
            with next_release:
                return deployment.run_operator_process(*arguments)

        def start_run(*options):
            options = *SETTINGS, "--set=training.sample_order_seed=1", "--no-check", *options
            return run_operator("run", "start", deployment.cluster_file, *options)

        def export_weights():
            assert "finished, step 16" in run_operator("run", "wait").stdout
            run_operator("export", "--prefixed", "--output", path := tmp_path / "model.safetensors")
            return {name: array.tobytes() for name, array in load_file(path).items()}

        for seed, name in enumerate(["old", "new"]):
            write_clinic(deployment.get_data_directory(name), 32, 4, seed)
        deployment.start_client("old")
        with next_release:
            deployment.start_client("new")
            for replica in range(3):
                deployment.start_replica(replica)
        deployment.wait_for_leader()
        start_run("--set=training.added_server_setting=1", "--pause-at", 5, "--wait")
        old_client, new_client = deployment.get_clients().values()
        assert (old_client["release"], new_client["release"]) == (RELEASE, NEXT_RELEASE)
        task_digest = deployment.get_status()["run"]["build"]["task_digest"]
        assert old_client["task_digest"] == new_client["task_digest"] == task_digest != ""
        assert f"Client releases: {RELEASE} (1), {NEXT_RELEASE} (1)" in run_operator("status").stdout
        leader = deployment.wait_for_leader()
        deployment.run_operator("run", "resume", "--pause-at", 15)
        deployment.kill_node(leader)
        deployment.run_operator("run", "resume")
        mixed_weights = export_weights()

        # The same run, with a setting that the old client must not ignore.
        assert (
            f"upgrade gpsl: old (gpsl {RELEASE})\n"
            in start_run("--set=training.added_client_setting=1").stderr
        )
        problems = wait_until(lambda: (deployment.get_status()["leader"] or {}).get("client_problems"))
        assert (
            list(problems) == ["old"] and f"needs protocol version {PROTOCOL_VERSION + 1}" in problems["old"]
        )
        assert deployment.get_status()["run"]["committed_steps"] == 0
        deployment.terminate_nodes("old")
        with next_release:
            deployment.start_client("old")
        assert export_weights() == mixed_weights
