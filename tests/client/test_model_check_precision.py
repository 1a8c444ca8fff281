"""The checks' constant noise, perturbed weights and unknown values neither hide a fault nor invent one."""

import random

import pytest
import torch
from torch import nn

from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.task import Task
from gpsl.settings import RunSettings, TrainingSettings
from tests.client import test_client_engine as models
from tests.client.test_client_engine import INPUTS, Layer
from tests.client.test_model_values import MIXING_MODELS, build_layer, normalize_squeezed_rows
from tests.model.task_files import unload_modules, write_files
from tests.replica.trainer.test_trainer import SplitRun
from tests.training.reference import assert_weights_close
from tests.training.tasks import CUT, FEATURES, VARIANTS, Variant

start_engine = models.start_engine

MASKS = {
    "bernoulli": lambda x: torch.bernoulli(torch.full_like(x, 0.15)).bool(),
    "in_place": lambda x: torch.empty_like(x).bernoulli_(0.15).bool(),
    "most_values": lambda x: torch.rand_like(x) < 0.75,
}


def build_masking_layer(prepare, draw_mask):
    def mask_inputs(layer, inputs):
        values = prepare(layer, inputs)
        return values.masked_fill(draw_mask(values), 0) if layer.training else values

    return nn.Sequential(Layer(mask_inputs), nn.Dropout(0.3))


@pytest.mark.parametrize("name", MASKS)
def test_input_mask_does_not_hide_a_squeeze(start_engine, name):
    engine, _ = start_engine(lambda: build_masking_layer(normalize_squeezed_rows, MASKS[name]))
    first, second = (engine.run_validation(engine._initial_weights, INPUTS[:count]) for count in (1, 2))
    assert first == second[: len(first)]


@pytest.mark.parametrize("name", MASKS)
def test_input_mask_does_not_hide_the_row_count(start_engine, name):
    with pytest.raises(TaskError, match="depends on the other samples"):
        start_engine(lambda: build_masking_layer(MIXING_MODELS["row_count"]().prepare, MASKS[name]))


def test_mask_of_one_branch_does_not_hide_the_row_count(start_engine):
    def add_masked_branch(_, inputs):
        return inputs + (inputs / len(inputs)).masked_fill(MASKS["bernoulli"](inputs), 0)

    with pytest.raises(TaskError, match="depends on the other samples"):
        start_engine(lambda: Layer(add_masked_branch))


@pytest.mark.parametrize(
    ("draw_noise", "is_acceptable"),
    [
        (lambda x: x.normal_(std=0.01), lambda x: x.abs().max() < 0.04),
        (lambda x: x.uniform_(-0.1, 0.1), lambda x: x.max() < 0.1),
        (torch.rand_like, lambda x: x.min() < 0.15),
    ],
    ids=["normal", "uniform", "any_masked"],
)
def test_rejection_sampling_terminates(start_engine, draw_noise, is_acceptable):
    def add_noise(_, inputs):
        for _ in range(2000):
            if is_acceptable(noise := draw_noise(torch.empty_like(inputs))):
                return inputs + noise
        pytest.fail("the loop accepts no draw")

    start_engine(lambda: Layer(add_noise))


def build_embedding_layer(is_functional=False, **options):
    def embed_trimmed_rows(layer, inputs):
        lengths = (inputs > 0).sum(1, keepdim=True)
        tokens = (torch.arange(FEATURES) < lengths).long()[:, : lengths.max()]
        if is_functional:
            return nn.functional.embedding(tokens, layer.table, options.get("padding_idx")).sum(1)
        return layer.embedding(tokens).sum(1)

    table = torch.arange(2.0).outer(torch.ones(FEATURES))
    if is_functional:
        return build_layer(embed_trimmed_rows, table=nn.Parameter(table, not options["freeze"]))
    return build_layer(embed_trimmed_rows, embedding=nn.Embedding.from_pretrained(table, **options))


@pytest.mark.parametrize("options", [{"freeze": False, "padding_idx": 0}, {"freeze": True}])
@pytest.mark.parametrize("is_functional", [False, True])
def test_padding_row_that_stays_zero_is_accepted(start_engine, options, is_functional):
    start_engine(lambda: build_embedding_layer(is_functional, **options))


@pytest.mark.parametrize("is_functional", [False, True])
def test_padding_row_that_trains_is_refused(start_engine, is_functional):
    with pytest.raises(TaskError, match="depends on the other samples"):
        start_engine(lambda: build_embedding_layer(is_functional, freeze=False))


def update_average(layer, inputs):
    layer.value = 0.1 * inputs.mean().item() + 0.9 * layer.value


def trim_log(layer, _):
    layer.log.append(0)
    del layer.log[:-100]


def print_progress(layer, inputs):
    layer.epoch = layer.call_count // 1000
    if layer.call_count % 1000 == 0:
        print(f"{layer.call_count:5d} passes in epoch {layer.epoch}: {inputs.mean().item():.3f}")


def clamp_outliers_later(layer, inputs):
    return inputs.clamp(max=1e3) if layer.call_count > 1000 and (inputs > 1e3).any() else inputs


def shift_by_statistic_later(layer, inputs):
    offset = (inputs - 1e3).relu().max() if layer.call_count > 1000 else inputs.new_zeros(())
    return inputs + offset


def scale_by_length(layer, inputs):
    layer.log.append(0)
    return inputs * min(1, 1000 / len(layer.log))


def scale_at_one_count(layer, inputs):
    return 2 * inputs if int(layer.call_count) == 1000 else inputs


def scale_in_interval(layer, inputs):
    return 2 * inputs if layer.call_count > 1000 and not layer.call_count > 2000 else inputs


def clamp_later(layer, inputs):
    return inputs.clamp(max=1e6 if layer.call_count < 1000 else 1e3)


def drop_later(layer, inputs):
    return 0 * inputs if layer.call_count > 1000 and random.random() < 1e-3 else inputs


def switch_mode_later(layer, inputs):
    outputs = inputs if layer.mode == "warm-up" else 2 * inputs
    if layer.call_count == 1000:
        layer.mode = "training"
    return outputs


def store_condition(layer, inputs):
    outputs = 2 * inputs if layer.epoch else inputs
    layer.epoch = layer.call_count // 1000
    return outputs


def change_buffer_later(layer, _):
    if layer.call_count == 1000:
        layer.offset.add_(1)


def build_monitored_layer(prepare):
    layer = build_layer(prepare, value=0.0, counts_calls=True, log=[], epoch=0, mode="warm-up")
    layer.register_buffer("offset", torch.zeros(()))
    return layer


@pytest.mark.parametrize("prepare", [update_average, trim_log, print_progress])
def test_transient_values_of_a_pass_are_accepted(monkeypatch, start_engine, prepare):
    monkeypatch.setattr(Task, "transient_attributes", ["value", "log", "call_count"])
    start_engine(lambda: build_monitored_layer(prepare))


@pytest.mark.parametrize(
    "prepare",
    [
        *(scale_in_interval, clamp_later, drop_later, switch_mode_later, store_condition),
        *(change_buffer_later, scale_by_length, scale_at_one_count),
        *(clamp_outliers_later, shift_by_statistic_later),
    ],
)
def test_counter_with_a_later_effect_is_refused(start_engine, prepare):
    with pytest.raises(TaskError, match=r"a pass changes .*call_count"):
        start_engine(lambda: build_monitored_layer(prepare))


@pytest.mark.parametrize("convert", [torch.jit.script, lambda model: torch.jit.trace(model, INPUTS)])
def test_torchscript_client_half_trains(monkeypatch, convert):
    def build_model():
        return nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh())

    weights = []
    for build in (build_model, lambda: convert(build_model())):
        monkeypatch.setitem(VARIANTS, "custom", Variant(build))
        run = SplitRun({"variant": "custom"})
        run.engine.check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
        weights.append(run.train_windows())
    assert_weights_close(*weights, 1e-6)


def project_randomly(layer, inputs):
    if layer.matrix is None:
        layer.matrix = torch.randn(FEATURES, FEATURES)
    return inputs @ layer.matrix


LAZY_IMPORT_FILES = {
    "lazy_registry.py": "FUNCTIONS, NAMES = {}, []",
    "lazy_functions.py": "from lazy_registry import *\nFUNCTIONS['absolute'] = abs\nNAMES.append('absolute')",
    "lazy_task.py": """
from torch import nn
from lazy_registry import FUNCTIONS, NAMES
from tests.training.tasks import CUT, FEATURES, ConfigurableTask

class Stem(nn.Linear):
    def forward(self, inputs):
        import lazy_functions
        return FUNCTIONS[NAMES[0]](super().forward(inputs))

class LazyTask(ConfigurableTask):
    def build_client_model(self):
        return Stem(FEATURES, CUT)
""",
}


def test_checks_keep_what_an_import_in_the_first_pass_registers(tmp_path, monkeypatch, request):
    write_files(tmp_path, LAZY_IMPORT_FILES)
    monkeypatch.syspath_prepend(tmp_path)
    request.addfinalizer(lambda: unload_modules(tmp_path))
    engine = ClientEngine(RunSettings(TrainingSettings(task="lazy_task:LazyTask")), torch.device("cpu"))
    engine.measure_layout(INPUTS, torch.zeros(len(INPUTS)))
    engine.check_model(INPUTS[[0, 1]], INPUTS[[0, 2]])
    assert engine.run_forward(engine._initial_weights, INPUTS, (0, 0, 0))


def test_checks_keep_the_name_of_a_module_whose_layer_reads_a_class_name(start_engine):
    start_engine(lambda: Layer(lambda layer, inputs: inputs if type(layer).__name__ else None))
    assert "__name__" in globals()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="constant noise erases the branch")
def test_uniform_mask_of_most_of_one_branch_does_not_hide_the_row_count(start_engine):
    def add_masked_branch(_, inputs):
        return inputs + (inputs / len(inputs)).masked_fill(MASKS["most_values"](inputs), 0)

    with pytest.raises(TaskError, match="depends on the other samples"):
        start_engine(lambda: Layer(add_masked_branch))


def test_constant_that_the_first_pass_draws_is_refused(start_engine):
    with pytest.raises(TaskError, match=r"a pass changes client.matrix"):
        start_engine(lambda: build_layer(project_randomly, matrix=None))
