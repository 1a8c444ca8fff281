"""Training states that 77b8ade wrote with `gpsl.split_model`, after 6 and after 12 steps of a `SplitRun`."""

from pathlib import Path

import msgspec
import pytest
import torch

from gpsl.model.export import read_state_dicts
from gpsl.model.loading import build_client_model, compute_fingerprint
from tests.model import split_models
from tests.model.test_splitting import export_model
from tests.replica.trainer.test_trainer import CPU, SplitRun, fail_over

TASK_NAMES = {
    "Transformer": "tests.model.test_splitting:TransformerTask",
    "Aliased": split_models.TASK_NAME,
}


def read_fixture(name):
    return msgspec.msgpack.decode((Path(__file__).parent / "77b8ade-split-model" / name).read_bytes())


@pytest.mark.parametrize("name", TASK_NAMES)
def test_run_continues_to_the_same_weights(name):
    fixture, run = read_fixture(name), SplitRun({"model": name}, task_name=TASK_NAMES[name])
    assert compute_fingerprint("task", build_client_model(run.engine.task, 1, CPU)) == fixture["fingerprint"]
    run.state, run.completed_steps = memoryview(fixture["state"]), 6
    run.versions = [memoryview(fixture["weights"])] * 7
    fail_over(run)
    for batch in run.batches[6:]:
        run.train_window([batch])
    for actual, expected in zip(*map(read_state_dicts, (run.state, fixture["final_state"])), strict=True):
        keys = sorted(actual.keys() & expected.keys())
        assert len(keys) > 1
        torch.testing.assert_close([actual[key] for key in keys], [expected[key] for key in keys])


def test_export_of_a_finished_run_has_the_trained_weights_of_aliases(tmp_path):
    run = SplitRun({"model": "Aliased"}, task_name=TASK_NAMES["Aliased"])
    run.state = read_fixture("Aliased")["final_state"]
    client_state, _ = read_state_dicts(run.state)
    assert export_model(run, tmp_path / "weights").stem.weight.equal(client_state["body.0.weight"])
