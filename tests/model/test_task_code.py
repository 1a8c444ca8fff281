"""Each run gets the Task's current code and a new model, and hosts with other code are told apart."""

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from gpsl.cli.export import _check_task_data
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import GpslError
from gpsl.ledger.commands import Build
from gpsl.model.task_modules import TASK_MODULES
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.replica.trainer.model_description import describe_model
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.source_code import remove_comments
from tests.model.task_files import unload_modules
from tests.replica.trainer.test_trainer import CPU, SplitRun, fail_over

SETTINGS = RunSettings(TrainingSettings(task="edited_task:EditedTask"))
SOURCE = """
import torch
import gpsl
from edited_constants import RATE

class Scale(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.factor = 2.0
        self.function = torch.relu
        self.register_buffer("constant", torch.zeros(1))
        self.register_buffer("mean", torch.tensor([0.485]), persistent=False)

    def forward(self, inputs):
        return self.factor * (inputs - self.mean)

SERVER = torch.nn.Linear(2, 2)

class EditedTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Sequential(Scale(), torch.nn.Linear(2, 2), torch.nn.LeakyReLU(0.1))

    def build_server_model(self):
        return SERVER

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, RATE)

    def compute_loss(self, outputs, labels):
        return outputs.mean()

    def load_dataset(self, client):
        return []
"""


def build_fresh_engine(directory):
    unload_modules(directory)
    return TrainingEngine(SETTINGS, CPU)


@pytest.fixture
def engine(tmp_path, monkeypatch):
    (tmp_path / "edited_task.py").write_text(SOURCE)
    (tmp_path / "edited_constants.py").write_text("RATE = 0.1")
    monkeypatch.syspath_prepend(tmp_path)
    yield build_fresh_engine(tmp_path)
    unload_modules(tmp_path)


def test_next_run_has_the_changed_code_and_another_build(engine, tmp_path):
    build = Build("", "", "", True, "cpu", task_digest=describe_model(engine.model).task_digest)
    (tmp_path / "edited_constants.py").write_text("RATE = 0.25")
    model = build_fresh_engine(tmp_path).model
    assert model.server.optimizer.param_groups[0]["lr"] == 0.25
    assert not replace(build, task_digest=describe_model(model).task_digest).has_same_arithmetic(build)
    assert build.has_same_arithmetic(replace(build, task_digest=""))


def test_description_has_the_imported_sources(engine, tmp_path):
    (tmp_path / "edited_constants.py").write_text("RATE = 0.25")
    assert describe_model(engine.model).task_sources == {
        str(tmp_path / "edited_task.py"): SOURCE.encode(),
        str(tmp_path / "edited_constants.py"): b"RATE = 0.1",
    }


def test_comments_and_blank_lines_change_no_digest(engine, tmp_path):
    expected = describe_model(engine.model)
    (tmp_path / "edited_task.py").write_text(SOURCE.replace("\n", "  # \u00e4\n\n"), encoding="utf-8")
    actual = describe_model(build_fresh_engine(tmp_path).model)
    assert replace(actual, task_sources=expected.task_sources) == expected
    assert remove_comments(string := 'x = """\u00e4 # a\n\n"""\n'.encode()) == string


CONSTANTS_SOURCE = """
import random
from tests.training.tasks import ConfigurableTask

class EditedTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.weight, self.total, self.draw = 0.25, 0.25, random.SystemRandom().random()

    def build_scheduler(self, optimizer, total_steps):
        self.warmup_fraction = 0.25

    def compute_loss(self, outputs, labels):
        self.total += 1
        return super().compute_loss(outputs, labels)
"""


def test_code_change_within_a_run_renews_the_values_that_no_step_has_changed(engine, tmp_path):
    (tmp_path / "edited_task.py").write_text(CONSTANTS_SOURCE)
    unload_modules(tmp_path)
    run = SplitRun({}, task_name=SETTINGS.training.task)
    draw = run.trainer._engine.model.task.draw
    run.train_windows(before_window=fail_over)
    (tmp_path / "edited_task.py").write_text(CONSTANTS_SOURCE.replace("0.25", "0.5"))
    unload_modules(tmp_path)
    fail_over(run)
    task = run.trainer._engine.model.task
    assert (task.weight, task.warmup_fraction, task.total, task.draw) == (0.5, 0.5, 12.25, draw)


@pytest.mark.parametrize(
    ("old", "new", "is_equal"),
    [
        ("return []", "return [0]", True),
        ("LeakyReLU(0.1)", "LeakyReLU(0.25)", False),
        ("factor = 2.0", "factor = 2.25", False),
        ("torch.relu", "torch.sigmoid", False),
        ("0.485", "0.5", False),
    ],
)
def test_fingerprint_covers_the_arguments_and_constants_of_layers(engine, tmp_path, old, new, is_equal):
    expected_digest = describe_model(engine.model).definition_digest
    (tmp_path / "edited_task.py").write_text(SOURCE.replace(old, new))
    assert TASK_MODULES.has_changed_files()
    unload_modules(tmp_path)
    assert (ClientEngine(SETTINGS, CPU).fingerprint == expected_digest) is is_equal


ANCHOR_SOURCE = """
from tests.training.tasks import ConfigurableTask

class EditedTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        self.anchor, self.weight = parameters[0].detach().clone(), 0.25
        return super().build_optimizer(parameters)
"""


def test_code_change_keeps_a_value_that_a_builder_derived_from_the_initial_weights(engine, tmp_path):
    (tmp_path / "edited_task.py").write_text(ANCHOR_SOURCE)
    unload_modules(tmp_path)
    run = SplitRun({}, task_name=SETTINGS.training.task)
    engine = run.trainer._engine
    weights = {
        f"{half.name}.{key}": torch.ones_like(tensor)
        for half in (engine.model.client, engine.model.server)
        for key, tensor in half.model.state_dict().items()
    }
    engine.initialize_state(run.pipeline, engine.plan.total_steps, safetensors.torch.save(weights))
    run.state = engine.encode_state()
    (tmp_path / "edited_task.py").write_text(ANCHOR_SOURCE.replace("0.25", "0.5"))
    unload_modules(tmp_path)
    fail_over(run)
    task = run.trainer._engine.model.task
    assert task.weight == 0.5 and task.anchor.eq(1).all()


def test_changed_data_file_renews_the_values_that_no_step_has_changed(engine, tmp_path):
    source = CONSTANTS_SOURCE.replace("0.25", f"float(open({str(tmp_path / 'weight.txt')!r}).read())")
    (tmp_path / "edited_task.py").write_text(source)
    (tmp_path / "weight.txt").write_text("0.25")
    unload_modules(tmp_path)
    run = SplitRun({}, task_name=SETTINGS.training.task)
    run.train_windows()
    (tmp_path / "weight.txt").write_text("0.5")
    unload_modules(tmp_path)
    fail_over(run)
    assert (run.trainer._engine.model.task.weight, run.trainer._engine.model.task.total) == (0.5, 12.25)
    with pytest.raises(GpslError, match=r"weight\.txt differs"):
        _check_task_data(SETTINGS.training.task, run.state, 1)
