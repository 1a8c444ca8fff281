"""Builds the workload of `gpsl plan` and `gpsl tune` from their files."""

from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from gpsl.deployment.cluster_file import load_cluster_file
from gpsl.errors import ConfigurationError
from gpsl.planning.client_table import read_client_table
from gpsl.settings import RunSettings, convert_toml, load_toml
from gpsl.simulation.workload import PartialWorkload, Workload
from gpsl.simulation.workload_files import list_data_directories, load_workload

POPULATION_TABLES = ("population", "network", "stalls", "off_periods", "simulation")
WIDE_AREA_PATH = Path(__file__).with_name("wide_area.toml")


class PlanInputs(NamedTuple):
    workload: Workload
    client_names: list[str]
    data_directories: list[str]


def load_plan_inputs(
    path: Path,
    clients_path: Path | None,
    population_path: Path | None,
    overrides: list[str],
    data_dir: Path | None,
) -> PlanInputs:
    """`path` is a workload or a cluster file, which describes no clients."""
    directories = list_data_directories(data_dir) if data_dir else []
    is_cluster_file, names = "replicas" in load_toml(path, dict), None
    if population_path or clients_path:
        own_overrides = [text for text in overrides if not text.strip().startswith(POPULATION_TABLES)]
        settings: RunSettings
        if is_cluster_file:
            settings = load_cluster_file(path, own_overrides)
        else:
            settings = load_toml(path, PartialWorkload, own_overrides)
        document = load_toml(population_path or (WIDE_AREA_PATH if is_cluster_file else path), dict)
        document |= msgspec.to_builtins(RunSettings(settings.training, settings.cluster, settings.task))
        document.pop("faults", None)
        names = _add_client_table(document, clients_path) if clients_path else None
        source = " with ".join(map(str, filter(None, (population_path or path, clients_path))))
        workload = convert_toml(document, Workload, [t for t in overrides if t not in own_overrides], source)
    elif is_cluster_file:
        raise ConfigurationError(f"{path} describes no clients; pass --clients FILE or --population FILE")
    else:
        workload = load_workload(path, overrides, directories)
    network = workload.network
    if names and network.bandwidth_mbit_s is None and None in (uplinks := network.uplinks_mbit_s or []):
        raise ConfigurationError(
            f"{clients_path} has no uplink_mbit_s for {names[uplinks.index(None)]!r}; add it, or pass "
            "--set network.bandwidth_mbit_s=N for every client without one"
        )
    names = names or list(map(str, range(workload.population.client_count)))
    return PlanInputs(workload, names, list(map(str, directories)))


def _add_client_table(document: dict[str, Any], path: Path) -> list[str]:
    """Return the clients' names. The validation of `document` reports a value that is not a table."""
    table = read_client_table(path)
    if isinstance(population := document.setdefault("population", {}), dict):
        population |= dict.fromkeys(("clients", "total_samples", "min_samples", "max_samples"))
        population["sample_counts"] = table.sample_counts
    if isinstance(network := document.setdefault("network", {}), dict):
        network |= {"uplinks_mbit_s": table.uplinks_mbit_s, "downlinks_mbit_s": table.downlinks_mbit_s}
    return table.names
