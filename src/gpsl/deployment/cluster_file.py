"""The inputs of `gpsl init`: `cluster.toml` and the CSV file of client names."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.data.csv_table import read_csv_rows
from gpsl.deployment.client_names import validate_client_name, validate_client_names
from gpsl.errors import ConfigurationError
from gpsl.settings import RunSettings, load_toml

NAME_COLUMN = ("name", "clinic_name", "client_name", "clinic", "client", "clinic_id", "client_id")


class ClusterFile(RunSettings, frozen=True):
    """The settings of a run, and one `[[replicas]]` table per replica."""

    replicas: Annotated[list[ReplicaAddress], msgspec.Meta(max_length=9)] = msgspec.field(
        default_factory=list
    )

    def get_run_settings(self) -> RunSettings:
        return RunSettings(
            self.training,
            self.cluster,
            self.task,
            has_independent_seeds=True,
            has_stable_split=True,
            has_sample_seeds=True,
        )


def load_cluster_file(path: Path, overrides: Sequence[str] = ()) -> ClusterFile:
    """Read `path`. The number of `[[replicas]]` tables determines `cluster.replicas`."""
    cluster_file = load_toml(path, ClusterFile, overrides)
    replica_count = len(cluster_file.replicas)
    if replica_count == 0:
        raise ConfigurationError(
            f'{path} lists no replicas; add a [[replicas]] table with host = "..." for each'
        )
    stated_count = load_toml(path, dict, overrides).get("cluster", {}).get("replicas", replica_count)
    if stated_count != replica_count:
        raise ConfigurationError(
            f"{path}: cluster.replicas is {stated_count}, but there are {replica_count} [[replicas]] tables"
        )
    endpoints = Counter(
        (replica.host.lower(), port)
        for replica in cluster_file.replicas
        for port in (replica.client_port, replica.peer_port)
    )
    (host, port), count = endpoints.most_common(1)[0]
    if count > 1:
        raise ConfigurationError(
            f"{path}: port {port} of host {host!r} is used {count} times; "
            "replicas on one host need distinct client_port and peer_port values"
        )
    cluster = msgspec.structs.replace(cluster_file.cluster, replicas=replica_count)
    return msgspec.structs.replace(cluster_file, cluster=cluster)


def read_client_names(path: Path) -> list[str]:
    """Return the validated names in the `name` column of the CSV file at `path`."""
    names = []
    for line_number, (name,) in read_csv_rows(path, [NAME_COLUMN]):
        try:
            names.append(validate_client_name(name))
        except ConfigurationError as error:
            raise ConfigurationError(f"{path}, line {line_number}: {error}") from error
    if not names:
        raise ConfigurationError(f"{path} has a header but lists no clients")
    try:
        return validate_client_names(names)
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from error
