"""A deployment on loopback whose set of replicas changes."""

import shutil

import safetensors.torch

from tests.cli.harness import LOOPBACK, Deployment, wait_until


class ChangingDeployment(Deployment):
    def write_change(self, name, kept_count, added_count):
        """Keep the addresses of the first `kept_count` replicas, and append new ones."""
        tables = self.cluster_file.read_text().split("[[replicas]]")[: 1 + kept_count]
        for _ in range(added_count):
            ports = f"client_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n"
            tables.append(f'\nhost = "{LOOPBACK}"\n{ports}')
            self.metrics_ports.append(self.reserve_port())
        self.cluster_file.write_text("[[replicas]]".join(tables))
        self.run_operator("replicas", "change", self.cluster_file, "--output-dir", self.directory / name)

    def install_bundles(self, name, *indices):
        for index in indices:
            if index in self.processes and self.processes[index].poll() is None:
                self.terminate_nodes(index)
            target = self.bundles / "replicas" / str(index)
            shutil.copytree(self.directory / name / str(index), target, dirs_exist_ok=True)
            self.start_replica(index)

    def run_to_step(self, step):
        self.run_operator("run", "resume", "--pause-at", step)
        self.run_operator("run", "wait", "--step", step)

    def list_roles(self):
        return [replica["role"] for replica in self.get_status()["replicas"]]

    def wait_for_all_replicas(self):
        wait_until(lambda: set(self.list_roles()) == {"leader", "follower"})

    def export_weights(self, *options):
        path = self.directory / "model.safetensors"
        self.run_operator("export", "--output", path, *options)
        return safetensors.torch.load(path.read_bytes())
