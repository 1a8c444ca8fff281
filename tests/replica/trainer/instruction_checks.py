"""Native instructions against PyTorch's operators, bit for bit. `test_sgemm.py` runs these in a process."""

import itertools
import math
from unittest.mock import patch

import pytest
import torch
from torch import nn
from torch.nn import functional

from gpsl.ledger.layout import Layout, RowType
from gpsl.model.tensors import encode_tensor
from gpsl.planning.local_run import _run_to_completion
from gpsl.replica.trainer.cpu import captured_step, instructions, native_adam, native_burst
from gpsl.replica.trainer.cpu.fused_step import ReplayedStep, step_optimizer
from gpsl.replica.trainer.cpu.operator_tape import OperatorTape
from gpsl.replica.trainer.cpu.tiles import divide_program
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step import server_step
from gpsl.settings import PipelineSettings, TrainingSettings
from tests.replica.trainer import test_bursts as bursts
from tests.replica.trainer import test_captured_step as captured

aten = torch.ops.aten
ROW_COUNTS = (1, 3, 4, 15, 16, 17, 67, 256, 300, 1031, 4100, 17_000)


@pytest.fixture(autouse=True)
def seed_generator():
    torch.manual_seed(0)


def compile_function(function, *tensors):
    """Return the calls that replay `function`, and the tensors in which they leave its results."""
    tape, results = OperatorTape(tensors), []
    tape.record_function(lambda: results.extend(function(*tensors)))
    return tape.compile_calls(results), results


def encode_values(tensors):
    return [bytes(encode_tensor(tensor.nan_to_num(12345, math.inf, -math.inf))) for tensor in tensors]


def check_replay(function, *tensors, is_native=True):
    calls, results = compile_function(function, *tensors)
    assert [type(call) for call in calls] == [instructions.Program] or not is_native
    for result in results:
        result.fill_(7)
    for call in calls:
        call()
    assert encode_values(results) == encode_values(function(*tensors)), [tensor.shape for tensor in tensors]


def test_sum_of_rows():
    for rows, columns in itertools.product(ROW_COUNTS, (8, 9, 14, 31, 32, 33, 47, 64, 137)):
        check_replay(lambda values: [values.sum([0], True)], torch.randn(rows, columns))


@pytest.mark.parametrize("special_value", [1, 1e30, math.inf, -math.inf, math.nan])
def test_log_softmax_and_its_gradient(special_value):
    def compute_both(values, gradient):
        outputs = values.log_softmax(1)
        return outputs, aten._log_softmax_backward_data(gradient, outputs, 1, torch.float32)

    for rows, columns in itertools.product(ROW_COUNTS[:10], range(1, instructions.MAX_SOFTMAX_COLUMNS + 1)):
        values = torch.randn(rows, columns) * torch.rand(rows, 1) * 30
        values[0, 0] = values[-1, -1] = special_value
        check_replay(compute_both, values, torch.randn(rows, columns))


def compute_nll_loss(values, labels, gradient):
    loss, total_weight = aten.nll_loss_forward(values, labels, None, 1, 2)
    return loss, total_weight, aten.nll_loss_backward(gradient, values, labels, None, 1, 2, total_weight)


def test_nll_loss_and_its_gradient():
    for rows, columns, _ in itertools.product(ROW_COUNTS, (1, 3, 20), range(5)):
        check_replay(
            compute_nll_loss, torch.randn(rows, columns), torch.randint(columns, (rows,)), torch.randn(())
        )


@pytest.mark.parametrize("label", [-1, 5])
def test_label_out_of_range_raises_the_error_of_pytorch(label):
    labels = torch.zeros(4, dtype=torch.int64)
    (program,), _ = compile_function(compute_nll_loss, torch.randn(4, 5), labels, torch.ones(()))
    labels[3] = label
    with pytest.raises(IndexError, match=f"Target {label} is out of bounds"):
        program()


@pytest.mark.parametrize("special_value", [1, math.inf, math.nan])
def test_products_with_a_relu_and_its_gradient(special_value):
    def compute_layer(inputs, weight, bias, gradient):
        hidden = functional.linear(inputs, weight, bias).relu()
        input_gradient, weight_gradient = gradient @ weight, gradient.t() @ inputs
        return (
            aten.threshold_backward(input_gradient, inputs, 0) @ weight.t(),
            hidden.t() @ inputs,
            weight_gradient,
        )

    for rows, depth, columns in itertools.product((8, 67, 400), (9, 128, 263), (8, 33, 128, 150)):
        inputs, gradient = (torch.randn(rows, size).sub(0.7).relu() for size in (depth, columns))
        inputs[3, 4] = special_value
        check_replay(compute_layer, inputs, torch.randn(columns, depth), torch.randn(columns), gradient)


@pytest.mark.parametrize(
    "function",
    [
        lambda a, b: [(c := a @ b).sum([0]), c.relu() @ b],
        lambda a, b: [(c := a @ b).relu() @ b, c.sum([0])],
        lambda a, b: [(a @ b).t().relu() @ b, (a @ b)[:8].relu() @ b],
        lambda a, b: [aten.threshold_backward(a @ b, b @ a, 0) @ b],
        lambda a, b: [aten.threshold_backward(a @ b, a, 0.5) @ b],
        lambda a, b: [aten.threshold_backward(a @ b, a.t(), 0) @ b],
        lambda a, b: [aten.threshold_backward(c := a @ b, c, 0) @ b],
        lambda a, b: [aten.threshold_backward(aten.threshold_backward(a @ b, a, 0), b, 0) @ b],
        lambda a, b: [c := a @ b, aten.threshold_backward(b @ a, c, 0) @ b, c.relu_()][1:],
        lambda a, b: [torch.addmm(a[:, :1], a, b), torch.addmm(a, a, b), torch.addmm(a, a, b, beta=2)],
        lambda a, b: [
            a[:, ::2] @ b[::2],
            a[:7] @ b,
            a @ b[:, :1],
            a[:, :1] @ b[:1],
            a.sum([1]),
            a[:, :7].sum([0]),
        ],
    ],
)
def test_operands_that_prevent_an_instruction_or_its_fusion(function):
    check_replay(function, torch.randn(16, 16), torch.randn(16, 16), is_native=False)


@pytest.fixture
def native_results(monkeypatch):
    """Whether each attempt at a native Adam step has succeeded."""
    results, try_step = [], native_adam.NativeAdamStep.try_step

    def record_step(*arguments):
        results.append(try_step(*arguments))
        return results[-1]

    library = instructions.get_active_library()
    assert all(native_adam._has_equal_rounding(library, name) for name in native_adam._KERNEL_NAMES)
    monkeypatch.setattr(native_adam.NativeAdamStep, "try_step", record_step)
    return results


@pytest.mark.parametrize("optimizer_class", [torch.optim.Adam, torch.optim.AdamW])
@pytest.mark.parametrize(
    ("options", "native_count"),
    [({}, 36), ({"weight_decay": 0.1}, 36), ({"betas": (0.3, 0.9)}, 0), ({"maximize": True}, 0)],
)
def test_adam_with_changing_options(native_results, optimizer_class, options, native_count):
    states = []
    for is_replayed in (False, True):
        torch.manual_seed(0)
        parameters = [nn.Parameter(torch.randn(size)) for size in (1, 7, 8, 14, 1001)]
        optimizer = optimizer_class([{"params": parameters[:2]}, {"params": parameters[2:]}], **options)
        replayed_step = ReplayedStep(optimizer)
        for parameter in parameters:
            parameter.grad = torch.empty_like(parameter)
        for step in range(20):
            for index, group in enumerate(optimizer.param_groups, 1):
                group["lr"], group["betas"] = 0.1 * index / (step + 1), (group["betas"][0] - 0.001, 0.99)
            for parameter in parameters:
                parameter.grad.normal_()
            if not (is_replayed and replayed_step.try_step()):
                step_optimizer(optimizer)
        states.append(
            encode_values([*parameters, *(x for s in optimizer.state.values() for x in s.values())])
        )
    assert states[0] == states[1] and sum(native_results) == native_count


def build_perceptron():
    return nn.Sequential(
        *(
            nn.Linear(captured.WIDTH, 128),
            nn.ReLU(),
            nn.Linear(128, 128),
            nn.ReLU(inplace=True),
            nn.Linear(128, 9),
        )
    )


@pytest.mark.parametrize("change", [None, nn.Module.share_memory])
def test_perceptron_equals_its_eager_steps(monkeypatch, native_results, change):
    replays, build_replay = [], captured_step._Replay
    monkeypatch.setattr(
        captured_step, "_Replay", lambda *args: replays.append(build_replay(*args)) or replays[-1]
    )
    assert captured.count_replayed_steps(monkeypatch, build_perceptron, change) >= 20
    assert type(replays[0]._calls[0]) is instructions.Program
    assert native_results[0] and native_results[-1] == (change is None)


def test_instructions_with_other_results_are_not_used(monkeypatch):
    monkeypatch.setattr(instructions.Program, "__call__", lambda _: None)
    assert captured.count_replayed_steps(monkeypatch, build_perceptron) >= 20


@pytest.mark.parametrize("name", captured.CAPTURED_MODELS)
def test_other_model_equals_its_eager_steps(monkeypatch, name):
    assert captured.count_replayed_steps(monkeypatch, captured.CAPTURED_MODELS[name]) >= 20


@pytest.fixture
def burst_modes(monkeypatch):
    """Whether each native burst was tiled. The modes alternate, and a burst has up to 6 steps."""
    modes, policy = [], native_burst.TilePolicy
    has_tiles = lambda self: self._steps_s[True] < math.inf  # noqa: E731
    monkeypatch.setattr(policy, "is_tiled", property(lambda self: has_tiles(self) and len(modes) % 2 == 1))
    monkeypatch.setattr(policy, "add_burst", lambda self, _: modes.append(self.is_tiled))
    monkeypatch.setattr(policy, "step_s", server_step.MAX_BURST_S / 5)
    monkeypatch.setattr(native_burst, "count_usable_cores", lambda: 64)
    return modes


class PerceptronTask(bursts.ScheduledTask):
    def __init__(self, sizes, build_scheduler, optimizer_class):
        super().__init__(build_scheduler, optimizer_class)
        self.sizes = sizes

    def build_server_model(self):
        layers = [layer for pair in itertools.pairwise(self.sizes) for layer in (nn.Linear(*pair), nn.ReLU())]
        return nn.Sequential(*layers[:-1])

    def compute_loss(self, outputs, labels):
        return functional.cross_entropy(outputs, labels, ignore_index=2)


def train_perceptron(
    min_window_steps,
    batch_size=256,
    sizes=(32, 128, 128, 14),
    scheduler="function",
    optimizer_class=torch.optim.Adam,
    wire_dtype="float32",
    max_gradient_norm=None,
    invalid_row=None,
):
    """Return all results of a window whose gradients overwrite its rows, and of one without gradients."""
    task = PerceptronTask(sizes, bursts.ISOLATED_SCHEDULERS[scheduler], optimizer_class)
    task.training_settings = TrainingSettings(batch_size, max_gradient_norm=max_gradient_norm)
    model, results = SplitModel(task, 0, torch.device("cpu")), []
    model.reset_optimizers(PipelineSettings(), bursts.TOTAL_STEPS)
    layout = Layout(RowType(wire_dtype, sizes[:1]), RowType("int64", ()), "float32")
    trainer = server_step.ServerTrainer(model, task.training_settings, layout, torch.device("cpu"))
    generator, row_count = torch.Generator().manual_seed(0), bursts.WINDOW_STEPS * batch_size
    for window, send_gradients in enumerate((lambda x: results.append(bytes(x)), None)):
        rows = torch.randn(row_count, sizes[0], generator=generator).to(getattr(torch, wire_dtype))
        labels = torch.randint(sizes[-1], (row_count,), generator=generator)
        if invalid_row:
            labels[invalid_row] = sizes[-1]
        memory = memoryview(bytearray(encode_tensor(rows)))
        first_step = window * bursts.WINDOW_STEPS
        steps = trainer.train_window(
            window, first_step, memory, encode_tensor(labels), send_gradients, memory
        )
        with patch.object(server_step, "MIN_BURST_WINDOW_STEPS", min_window_steps):
            results.append(_run_to_completion(steps))
    moments = [tensor for state in model.server.optimizer.state.values() for tensor in state.values()]
    return [*results, *encode_values([*model.server.parameters, *moments]), model.server.read_rates()]


@pytest.mark.parametrize(
    ("options", "expected_modes"),
    [
        ({}, {False, True}),
        ({"batch_size": 384, "sizes": (9, 47, 137, 47, 47, 8), "scheduler": "random"}, {False, True}),
        ({"batch_size": 1024, "sizes": (16, 64, 9), "optimizer_class": torch.optim.AdamW}, {False, True}),
        ({"batch_size": 100, "scheduler": "none"}, {False}),
        ({"batch_size": 16, "scheduler": "one_cycle"}, {False}),  # Its beta1 leaves the kernel's range.
        ({"batch_size": 16, "optimizer_class": torch.optim.SGD}, set()),
        ({"batch_size": 16, "wire_dtype": "bfloat16"}, set()),
        ({"batch_size": 16, "max_gradient_norm": 0.1}, set()),
        ({"batch_size": 16, "sizes": (32, 64, 40)}, set()),
    ],
)
def test_native_bursts_equal_steps_that_are_each_checked(burst_modes, options, expected_modes):
    assert train_perceptron(2, **options) == train_perceptron(math.inf, **options)
    assert set(burst_modes) == expected_modes


@pytest.mark.parametrize("step", [30, 36])
@pytest.mark.parametrize("row", [0, 255])
def test_label_out_of_range_stops_a_native_burst(burst_modes, step, row):
    with pytest.raises(IndexError, match="Target 14 is out of bounds") as error:
        train_perceptron(2, invalid_row=256 * step + row)
    assert "native_burst.py" in [entry.path.name for entry in error.traceback]


def test_tiles_flush_subnormal_numbers_like_the_calling_thread(burst_modes, monkeypatch):
    monkeypatch.setattr(nn.init, "kaiming_uniform_", lambda weight, **_: nn.init.normal_(weight, std=1e-13))
    optimizer_class = lambda parameters, _: torch.optim.Adam(parameters, 1e-30)  # noqa: E731
    results = []
    for flushes in (True, False):
        torch.set_flush_denormal(flushes)
        results.append(train_perceptron(2, optimizer_class=optimizer_class))
        assert results[-1] == train_perceptron(math.inf, optimizer_class=optimizer_class)
    assert results[0] != results[1]


@pytest.mark.parametrize(
    ("function", "is_divisible"),
    [
        (lambda a, b: [(c := a @ b), c.t() @ a, c.sum([0])], True),
        (lambda a, b: [a @ (a @ b)], False),
        (lambda a, b: [(a @ b).t() @ a @ b], False),
        (lambda a, b: [torch.addmm((a @ b).sum([0]), a, b)], False),
        (lambda a, b: [(c := a @ b), c.t() @ b.t()], False),
        (lambda a, b: [(a @ b).view(512, 128)[128:384] @ b[:128]], False),
    ],
)
def test_rows_that_depend_on_other_rows_are_not_tiled(function, is_divisible):
    inputs = torch.randn(256, 256)
    (program,), _ = compile_function(function, inputs, torch.randn(256, 256))
    assert (divide_program(program.calls, inputs, None, 2) is not None) == is_divisible
