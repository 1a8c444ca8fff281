"""A `LocalCluster` whose replicas follow a `ReplicaClock`. As a program, `gpsl` with such a cluster."""

import os
from pathlib import Path

import pytest

from gpsl.cli.main import main
from gpsl.simulation import launcher
from gpsl.simulation.cluster import LocalCluster


class ClockedCluster(LocalCluster):
    def _start_child(self, name, function_name, *arguments, **options):
        with pytest.MonkeyPatch.context() as monkeypatch:
            if name.startswith("replica-"):
                function_name = "tests.end_to_end.replica_clock:serve_replica"
                monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
            return super()._start_child(name, function_name, *arguments, **options)


if __name__ == "__main__":
    launcher.LocalCluster = ClockedCluster
    main()
