"""The output directory of a simulation."""

import shutil
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gpsl.consensus.log_segments import LOG_DIRECTORY, read_entries
from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import CommitWindow, decode_record
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.simulation.workload import Workload
from gpsl.storage.files import write_file_atomically

MANIFEST_FORMAT_VERSION = 5
"""Format 4 lacks `simulation.workers`."""
FORMAT_1_DEFAULTS = {"client_update": "optimizer", "trainer_threads": 1}
"""The keys of `[training]` whose default is now automatic."""


class Manifest(msgspec.Struct):
    """`simulation.json`: what a second invocation must match to resume."""

    format_version: int
    workload: Workload
    data_directory: str | None
    is_replaceable: bool = False
    """Whether the run failed with no step observed. If its logs have none either, another may replace it."""

    def has_same_run(self, other: "Manifest") -> bool:
        training = self.workload.training
        for key, default in FORMAT_1_DEFAULTS.items() if self.format_version == 1 else ():
            if getattr(training, key) == default and getattr(other.workload.training, key) is None:
                training = replace(training, **{key: None})
        if self.format_version < 3 and other.workload.training.automatic_schedule:
            training = training.apply_former_default()
        cluster = replace(self.workload.cluster, deferral_timeout_s=None)
        workload = replace(self.workload, training=training, cluster=cluster)
        migrated = replace(self, format_version=other.format_version, workload=workload)
        return msgspec.json.encode(migrated, order="sorted") == msgspec.json.encode(other, order="sorted")


@dataclass(frozen=True)
class SimulationDirectory:
    root: Path

    @property
    def bundles(self) -> Path:
        return self.root / "bundles"

    @property
    def logs(self) -> Path:
        return self.root / "logs"

    @property
    def records(self) -> Path:
        """The clients' audit records. They are outside the state directories, so a wiped disk keeps them."""
        return self.root / "records"

    @property
    def ledger(self) -> Path:
        return self.root / "ledger"

    @property
    def model(self) -> Path:
        return self.root / "model.safetensors"

    @property
    def summary(self) -> Path:
        return self.root / "summary.json"

    def get_replica_state(self, replica: int) -> Path:
        return self.root / "replicas" / str(replica)

    def get_client_state(self, client: int) -> Path:
        return self.root / "clients" / str(client)

    def get_worker_state(self, worker: int) -> Path:
        return self.root / "workers" / str(worker)

    def get_old_copy(self, fault_index: int, path: Path) -> Path:
        return self.root / "old-disks" / str(fault_index) / path.relative_to(self.root)

    def claim(self, workload: Workload, data_directory: Path | None) -> bool:
        """Make this the directory of `workload`. Return whether it holds an earlier invocation's run."""
        manifest = Manifest(
            MANIFEST_FORMAT_VERSION, workload, str(data_directory) if data_directory else None
        )
        existing = self._read_manifest()
        if existing and existing.is_replaceable and self._has_logged_step():
            existing.is_replaceable = False
        if existing and not existing.is_replaceable:
            if not existing.has_same_run(manifest):
                raise ConfigurationError(
                    f"{self.root} holds a different run and is not overwritten; choose another --output-dir"
                )
            return True
        owned_paths = [self.bundles, self.logs, self.records, self.root / "replicas", self.root / "clients"]
        if existing:
            for path in owned_paths:
                shutil.rmtree(path, ignore_errors=True)
        elif taken := [
            path for path in (*owned_paths, self.ledger, self.model, self.summary) if path.exists()
        ]:
            raise ConfigurationError(
                f"{taken[0]} exists and is not part of a simulation; choose another --output-dir"
            )
        self._write_manifest(manifest)
        return False

    def mark_replaceable(self) -> None:
        if manifest := self._read_manifest():
            self._write_manifest(msgspec.structs.replace(manifest, is_replaceable=True))

    def _has_logged_step(self) -> bool:
        directories = [ReplicaFiles(path).consensus_directory for path in self.root.glob("replicas/*")]
        return any(
            entry.payload and isinstance(decode_record(entry.payload).command, CommitWindow)
            for directory in directories
            if (directory / LOG_DIRECTORY).is_dir()
            for entry in read_entries(directory)
        )

    def _write_manifest(self, manifest: Manifest) -> None:
        write_file_atomically(
            self.root / "simulation.json", msgspec.json.format(msgspec.json.encode(manifest))
        )

    def _read_manifest(self) -> Manifest | None:
        path = self.root / "simulation.json"
        try:
            manifest = msgspec.json.decode(path.read_bytes(), type=Manifest)
        except FileNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise ConfigurationError(
                f"{path} is not a manifest of format {MANIFEST_FORMAT_VERSION}: {error}"
            ) from error
        if not 1 <= manifest.format_version <= MANIFEST_FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format {manifest.format_version}; upgrade gpsl to resume it"
            )
        return manifest
