"""Release 0.2.0 registered a layer first if `forward` read its dtype before the other layers ran."""

from msgspec.structs import replace
from torch import nn

import gpsl
from gpsl.client.engine import ClientEngine
from gpsl.model.state_codec import decode_state
from gpsl.protocol.trainer_messages import Prepare
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, CUT, FEATURES, ConfigurableTask
from tests.training.test_trainer import CPU, SplitRun, fail_over


class CastingModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.stem, self.body, self.head = (
            nn.Linear(FEATURES, CUT),
            nn.Linear(CUT, CUT),
            nn.Linear(CUT, CLASSES),
        )

    def forward(self, inputs):
        return self.head(self.body(self.stem(inputs.to(self.body.weight.dtype)).tanh()))


class CastingTask(ConfigurableTask):
    def build_client_model(self):
        return gpsl.split_model(CastingModel(), "body")[0]

    def build_server_model(self):
        return gpsl.split_model(CastingModel(), "body")[1]


def test_run_continues_from_weights_in_the_order_of_the_first_read():
    run, expected = (SplitRun({}, task_name=f"{__name__}:CastingTask") for _ in range(2))
    (prepared,) = run.send_request(Prepare(b"run", run.settings))
    run.settings = replace(run.settings, has_first_read_order=True)
    (reordered,) = run.send_request(Prepare(b"run", run.settings))
    assert reordered.fingerprint == prepared.first_read_fingerprint != prepared.fingerprint
    run.engine = ClientEngine(run.settings, CPU)
    assert reordered.has_first_read_order and run.engine.fingerprint == reordered.definition_digest
    tensors, keys = decode_state(run.state)["client"]["model"], "body.weight body.bias stem.weight stem.bias"
    run.versions = [memoryview(b"".join(tensors[key].numpy().tobytes() for key in keys.split()))]
    assert_weights_close(run.train_windows(before_window=fail_over), expected.train_windows())
