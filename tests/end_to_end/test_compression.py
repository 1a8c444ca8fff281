"""Compression on a real cluster."""

import pytest

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger.commands import RecordActivity, decode_record
from tests.end_to_end.command import Simulation
from tests.training.reference import assert_weights_close


@pytest.mark.slow
def test_limited_links_carry_fewer_bytes_and_give_the_same_weights(tmp_path):
    training = {"task": "benchmarks.xray_size_task:XraySizeTask", "activation_dtype": "qint4"}
    training |= {"batch_size": 32, "window_steps": 16, "pipeline_depth": 1}

    def run_simulation(name, bandwidth_mbit_s, faults=()):
        (tmp_path / name).mkdir()
        simulation = Simulation(
            tmp_path / name,
            faults,
            training=training,
            task={"cut": "layer2"},
            population={"sample_counts": [1_024, 512]},
            network={"bandwidth_mbit_s": bandwidth_mbit_s},
        )
        weights, entries = (
            simulation.run_to_end()[1].weights,
            read_ledger(simulation.output_directory / "ledger"),
        )
        commands = [decode_record(entry.payload).command for entry in entries if entry.payload]
        return weights, [command.activities for command in commands if isinstance(command, RecordActivity)]

    expected_weights, unlimited = run_simulation("unlimited", None)
    weights, limited = run_simulation("limited", 200)
    assert_weights_close(weights, expected_weights, 0)
    assert limited[0][0].uploaded_bytes < 0.75 * unlimited[0][0].uploaded_bytes
    assert limited[0][0].downloaded_bytes < 0.9 * unlimited[0][0].downloaded_bytes
    assert_weights_close(run_simulation("restart", 200, [(16, "kill", "leader", 1)])[0], expected_weights, 0)
