import msgspec
import pytest

from gpsl.replica.gateway_count import count_gateways
from gpsl.simulation.process_counts import count_processes
from gpsl.simulation.workload import Workload


@pytest.mark.parametrize(
    ("client_count", "core_count", "expected_count"),
    [(0, 32, 1), (3, 32, 3), (16, 32, 8), (16, 4, 2), (16, 1, 1), (400, 32, 12), (10_000, 64, 16)],
)
def test_replica_has_gateways_for_its_link_and_its_roster(client_count, core_count, expected_count):
    assert count_gateways(client_count, core_count) == expected_count


@pytest.mark.parametrize(
    ("training", "network", "core_count", "expected_counts"),
    [
        ({}, {}, 32, (1, 6)),
        ({"task": "resnet:Task"}, {}, 32, (8, 8)),
        ({"task": "resnet:Task"}, {}, 2, (1, 1)),
        ({"task": "resnet:Task"}, {"bandwidth_mbit_s": 100}, 32, (1, 6)),
        ({"task": "resnet:Task"}, {"bandwidth_mbit_s": 500}, 32, (5, 6)),
    ],
)
def test_simulation_of_12_clients_has_processes_for_its_traffic(
    training, network, core_count, expected_counts
):
    tables = {"training": training, "network": network, "population": {"sample_counts": [1_000] * 12}}
    assert count_processes(msgspec.convert(tables, Workload), core_count) == expected_counts


@pytest.mark.parametrize(("training", "expected_count"), [({}, 8), ({"task": "resnet:Task"}, 16)])
def test_simulation_of_900_clients_has_headroom_only_for_large_rows(training, expected_count):
    tables = {"training": training, "population": {"sample_counts": [1_000] * 900}}
    assert count_processes(msgspec.convert(tables, Workload), 32).gateway_count == expected_count
