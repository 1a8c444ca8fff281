from pathlib import Path

import pytest

from gpsl.errors import ConfigurationError
from gpsl.settings import load_toml
from gpsl.simulation.workload import Fault, Workload

WORKLOAD_DIRECTORY = Path(__file__).parents[2] / "workloads"
POPULATION = "[population]\nclients = 10\ntotal_samples = 1000\n"


def load_workload(tmp_path, text):
    path = tmp_path / "workload.toml"
    path.write_text(text)
    return load_toml(path, Workload)


def test_reference_workload_loads():
    workload = load_toml(WORKLOAD_DIRECTORY / "reference.toml", Workload)
    assert (workload.population.client_count, workload.population.pool_size) == (900, 30_000_000)
    assert workload.network.round_trip_ms == [10, 80]
    assert [stall.fraction for stall in workload.stalls] == [0.008, 0.002]


def test_faults_keep_their_file_order():
    workload = load_toml(WORKLOAD_DIRECTORY / "failover.toml", Workload)
    assert workload.faults[0] == Fault(10_000, "kill", "leader", 2)
    assert [fault.action for fault in workload.faults] == ["kill", "pause", "partition"]


def test_sample_counts_alone_define_a_population(tmp_path):
    population = load_workload(tmp_path, "[population]\nsample_counts = [0, 1, 300]").population
    assert (population.client_count, population.pool_size, population.classes) == (3, 301, 14)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "missing required field `population`"),
        ("[population]\nclients = 3", "both clients and total_samples"),
        ("[population]\nsample_counts = [0, 0]", "has 0 samples"),
        ("[population]\nsample_counts = [300, -1]", r"sample_counts\[1\]"),
        ("[population]\nsample_counts = [255]", "fewer than training.batch_size = 256"),
        ("[population]\nsample_counts = [999_999_999, 1]", "more than a run's limit of 999999999"),
        ("[population]\nsample_counts = [300]\nclients = 2", "sample_counts has 1 entries"),
        ("[population]\nsample_counts = [300]\ntotal_samples = 2", "sums to 300"),
        ("[population]\nsample_counts = [300]\nmax_samples = 2", "contains 300"),
        (POPULATION + "min_samples = 101", "min_samples = 101 exceed"),
        (POPULATION + "max_samples = 99", "max_samples = 99 cannot hold"),
        (POPULATION + "client = 3", "unknown field `client`"),
        (POPULATION + "[network]\nround_trip_ms = [80, 10]", "low <= high"),
        (POPULATION + "[network]\nround_trip_ms = [80]", r"\[low, high\]"),
        (POPULATION + "[network]\nround_trip_ms = nan", "round_trip_ms"),
        (POPULATION + "[network]\nbandwidth_mbit_s = [0, 1]", "bandwidth_mbit_s"),
        (POPULATION + "[[stalls]]\nfraction = 1", "fraction"),
        (POPULATION + "[[stalls]]\nclients = 'leader'", r"stalls\[0\].clients: 'leader' is not a client"),
        (POPULATION + "[[stalls]]\nclients = [10]", "index 10 is outside 0 to 9"),
        (POPULATION + "[[stalls]]\nclients = 'random:11'", "more than the population's 10 clients"),
        (POPULATION + "[[faults]]\ntarget = 'dominant_class:14'", "outside 0 to 13"),
        (POPULATION + "[[faults]]\ntarget = 'leaders'", "replica targets: leader"),
        (
            POPULATION + "[[faults]]\naction = 'reboot'",
            "'reboot'.*are 'depart', 'join', 'kill', 'partition', ",
        ),
        (POPULATION + "[training]\ngradient_dtype = 'int8'", "valid values are 'bfloat16', 'float32', "),
        (POPULATION + "[[off_periods]]\nclients = 'modulo:3/3'", r"off_periods\[0\].clients.*modulus 3"),
        (POPULATION + "[[off_periods]]\nduration_s = 5\nperiod_s = 5", "less than period_s = 5"),
        (POPULATION + "[[off_periods]]\nstart_s = -1", "start_s"),
        (POPULATION + "[[faults]]\nat_step = 0", "at_step"),
        (POPULATION + "[[faults]]\naction = 'depart'", "needs a client selector"),
        (POPULATION + "[[faults]]\naction = 'join'\ntarget = [1]\nduration_s = 1", "no duration_s"),
        (POPULATION + "[[faults]]\naction = 'wipe_disk'\ntarget = 'all_replicas'", "only a minority"),
        (POPULATION + "[cluster]\nreplicas = 1\n[[faults]]\ntarget = 'follower'", "replicas >= 2"),
    ],
)
def test_invalid_workload_names_the_cause(tmp_path, text, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        load_workload(tmp_path, text)
