"""Native instructions against PyTorch's operators, bit for bit. `test_sgemm.py` runs these in a process."""

import itertools
import math

import pytest
import torch
from torch import nn
from torch.nn import functional

from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.cpu import captured_step, instructions, native_adam
from gpsl.replica.trainer.cpu.fused_step import ReplayedStep, step_optimizer
from gpsl.replica.trainer.cpu.operator_tape import OperatorTape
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
    assert [type(call) for call in calls] == [instructions._Program] or not is_native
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

    for rows, columns in itertools.product(ROW_COUNTS[:10], range(1, instructions.get_lane_count())):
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
    assert type(replays[0]._calls[0]) is instructions._Program
    assert native_results[0] and native_results[-1] == (change is None)


def test_instructions_with_other_results_are_not_used(monkeypatch):
    monkeypatch.setattr(instructions._Program, "__call__", lambda _: None)
    assert captured.count_replayed_steps(monkeypatch, build_perceptron) >= 20


@pytest.mark.parametrize("name", captured.CAPTURED_MODELS)
def test_other_model_equals_its_eager_steps(monkeypatch, name):
    assert captured.count_replayed_steps(monkeypatch, captured.CAPTURED_MODELS[name]) >= 20
