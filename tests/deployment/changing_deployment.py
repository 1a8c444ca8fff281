"""A deployment on loopback whose set of replicas changes. Nodes are named by replica id."""

import shutil

import safetensors.torch

from tests.cli.harness import LOOPBACK, Deployment


class ChangingDeployment(Deployment):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._settings, *self._tables = self.cluster_file.read_text().split("[[replicas]]")

    def begin_change(self, *replica_ids):
        """Install the bundles of the added replicas. The others keep theirs."""
        added_ids = range(len(self._tables), max(replica_ids) + 1)
        for _ in added_ids:
            ports = f"client_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n"
            self._tables.append(f'\nhost = "{LOOPBACK}"\n{ports}')
            self.metrics_ports.append(self.reserve_port())
        tables = [self._tables[replica_id] for replica_id in replica_ids]
        self.cluster_file.write_text("[[replicas]]".join([self._settings, *tables]))
        output_directory = self.directory / f"change-{'-'.join(map(str, replica_ids))}"
        self.run_operator("replicas", "change", self.cluster_file, "--output-dir", output_directory)
        for replica_id in added_ids:
            source = output_directory / str(replica_ids.index(replica_id))
            shutil.copytree(source, self.bundles / "replicas" / str(replica_id))

    def run_to_step(self, step):
        self.run_operator("run", "resume", "--pause-at", step)
        self.run_operator("run", "wait", "--step", step)

    def get_roles(self):
        return {replica["replica_id"]: replica["role"] for replica in self.get_status()["replicas"]}

    def export_weights(self, *options):
        path = self.directory / "model.safetensors"
        self.run_operator("export", "--output", path, *options)
        return safetensors.torch.load(path.read_bytes())
