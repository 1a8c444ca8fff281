"""A clinic's hours and storage rule on real processes."""

from datetime import timedelta

import pytest

from gpsl.replica.process import PREFETCH_DIRECTORY
from tests.cli.harness import Deployment, run_gpsl, wait_until
from tests.cli.image_task import write_clinic
from tests.deployment.test_guide import audit_records
from tests.deployment.test_task_delivery import format_hours

TASK_NAME = "tests.cli.image_task:FrozenImageTask"
NAMES = ["North", "South"]


@pytest.mark.slow
def test_disjoint_hours_need_a_store_and_a_clinic_keeps_its_rows_off_the_disk(tmp_path):
    with Deployment(tmp_path, 1, NAMES) as deployment:

        def start_client(name, rules):
            (policy_path := tmp_path / f"{name}.toml").write_text(rules)
            deployment.start_client(name, "--task", TASK_NAME, "--policy", policy_path)

        def start_run(*options, exit_code=0):
            arguments = "run", "start", deployment.cluster_file, f"--set=training.task={TASK_NAME}", *options
            return deployment.run_operator(*arguments, exit_code=exit_code).stderr

        def has_uploaded(name, sample_id):
            arguments = "--sample-id", sample_id, "--state-dir", deployment.get_state_directory(name)
            return "was uploaded" in run_gpsl("audit", *arguments, exit_code=None).stdout

        rows = {name: write_clinic(deployment.get_data_directory(name), 40, 4, 0) for name in NAMES}
        deployment.start_replica(0)
        start_client("North", "allows_row_storage = false\n" + format_hours(timedelta(minutes=-1)))
        start_client("South", format_hours(timedelta(hours=6)))
        deployment.wait_for_leader()
        wait_until(lambda: all(c["policy"]["training_hours"] for c in deployment.get_clients().values()))
        assert "training_hours never overlap: 'North' has " in start_run(exit_code=1)

        start_run("--set=training.max_prefetch_bytes=10000000")
        wait_until(lambda: all(has_uploaded("North", row[0]) for row in rows["North"][:40]))
        wait_until(lambda: deployment.get_status()["leader"]["prefetch"]["memory_bytes"])
        assert not list((deployment.get_state_directory(0) / PREFETCH_DIRECTORY).glob("*"))
        deployment.terminate_nodes("South")
        start_client("South", "")
        assert "finished, step 10" in deployment.run_operator("run", "wait").stdout
        assert not audit_records(deployment, NAMES)["dropped_samples"]
