"""Training states that 77b8ade wrote with `gpsl.split_model`, after 6 and after 12 steps of a `SplitRun`."""

from pathlib import Path

import msgspec

from gpsl.model.export import read_state_dicts
from tests.model import split_models
from tests.model.test_splitting import export_model
from tests.replica.trainer.test_trainer import SplitRun

TASK_NAMES = {
    "Transformer": "tests.model.test_splitting:TransformerTask",
    "Aliased": split_models.TASK_NAME,
}


def read_fixture(name):
    return msgspec.msgpack.decode((Path(__file__).parent / "77b8ade-split-model" / name).read_bytes())


def test_export_of_a_finished_run_has_the_trained_weights_of_aliases(tmp_path):
    run = SplitRun({"model": "Aliased"}, task_name=TASK_NAMES["Aliased"])
    run.state = read_fixture("Aliased")["final_state"]
    client_state, _ = read_state_dicts(run.state)
    assert export_model(run, tmp_path / "weights").stem.weight.equal(client_state["body.0.weight"])
