"""8-bit and 4-bit rows: the codec, and training with them in one process."""

import math

import pytest
import torch

from gpsl.ledger.layout import QUANTIZED_BITS, RowType, is_finite
from gpsl.model import quantization
from gpsl.model.tensors import decode_rows, encode_rows
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import WINDOW_LENGTHS, SplitRun, fail_over
from tests.training.reference import assert_weights_close

pytestmark = [
    pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step"),
    pytest.mark.parametrize("dtype", QUANTIZED_BITS),
]


def generate_rows(shape):
    """Return five rows whose channels differ in magnitude by many orders, and in which a third is zero."""
    generator = torch.Generator().manual_seed(0)
    rows = torch.randn(
        5, RowType("float32", shape).channel_count, math.prod(shape[1:] or shape), generator=generator
    )
    rows *= 10.0 ** torch.randint(-20, 20, (*rows.shape[:2], 1), generator=generator)
    return (rows * (torch.rand(rows.shape, generator=generator) > 1 / 3)).view(5, *shape)


@pytest.mark.parametrize("shape", [(), (1,), (33,), (3, 5), (7, 1), (8, 6, 6)])
def test_error_is_half_a_code_of_the_channel_and_zero_is_exact(dtype, shape):
    rows, row_type = generate_rows(shape), RowType(dtype, shape)
    data = encode_rows(rows, dtype)
    assert len(data) == len(rows) * row_type.row_bytes and is_finite(data, row_type)
    decoded = decode_rows(data, row_type)
    assert decoded.shape == rows.shape and not decoded[rows == 0].any()
    expected, actual = (tensor.view(len(rows), row_type.channel_count, -1) for tensor in (rows, decoded))
    ranges = expected.amax(2).clamp(min=0) - expected.amin(2).clamp(max=0)
    assert ((actual - expected).abs().amax(2) <= 0.501 * ranges / (2 ** QUANTIZED_BITS[dtype] - 1)).all()


def test_row_has_the_same_bytes_in_any_batch_and_memory_format(dtype):
    rows = generate_rows((3, 5, 5))
    expected = b"".join(encode_rows(row, dtype) for row in rows.split(1))
    assert encode_rows(rows, dtype) == expected
    assert encode_rows(rows.contiguous(memory_format=torch.channels_last), dtype) == expected


@pytest.mark.skipif(not quantization._library, reason="the native module is not built")
@pytest.mark.parametrize("shape", [(), (1,), (33,), (3, 5), (7, 1), (9, 15, 15), (80, 28, 28)])
def test_native_conversion_has_the_bits_of_pytorch(dtype, shape, monkeypatch):
    rows, row_type = generate_rows(shape), RowType(dtype, shape)
    ties = torch.randint(2 ** (QUANTIZED_BITS[dtype] + 1) - 1, rows.shape) / 2
    rows = torch.cat([rows, rows.abs(), -rows.abs(), 0 * rows, 1e-25 * rows, 3e38 * rows.sign(), ties])

    def convert_rows():
        data = encode_rows(rows, dtype)
        return bytes(data), bytes(encode_rows(decode_rows(data, row_type), "float32"))

    actual = convert_rows()
    monkeypatch.setattr(quantization, "_library", None)
    assert actual == convert_rows()


@pytest.mark.parametrize("options", [{}, {"dtype": torch.bfloat16}, {"memory_format": torch.channels_last}])
def test_output_may_have_any_type_and_memory_format(dtype, options):
    rows, row_type = generate_rows((3, 5, 5)), RowType(dtype, (3, 5, 5))
    data, output = quantization.quantize_rows(rows, row_type), torch.zeros_like(rows, **options)
    quantization.dequantize_rows(data, row_type, output)
    assert output.equal(quantization.dequantize_rows(data, row_type).to(output))


def test_resnet_row_size(dtype):
    assert RowType(dtype, (64, 56, 56)).row_bytes == {"qint8": 201_024, "qint4": 100_672}[dtype]


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_non_finite_value_is_detected(dtype, value):
    rows = generate_rows((3, 5))
    rows[4, 2, 1] = value
    assert not is_finite(encode_rows(rows, dtype), RowType(dtype, (3, 5)))


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_non_finite_value_does_not_spread(dtype, value):
    rows, row_type = generate_rows((3, 5)), RowType(dtype, (3, 5))
    rows[4, 2], rows[4, 0] = torch.tensor([-1, value, 0, 0.4, 6]), value
    data = encode_rows(rows, dtype)
    assert data[: 4 * row_type.row_bytes] == encode_rows(rows[:4], dtype)
    decoded = decode_rows(data, row_type)
    assert decoded[:4].equal(decode_rows(data[: 4 * row_type.row_bytes], row_type))
    assert decoded.isnan().equal(~rows.isfinite())
    assert (decoded - rows)[4, 2].nan_to_num(0).abs().max() <= 3.5 / (2 ** QUANTIZED_BITS[dtype] - 2)


@pytest.mark.parametrize("gradient_dtype", [None, "float32", "qint4"])
def test_training_approximates_float32_and_is_bit_identical_after_failovers(dtype, gradient_dtype):
    config = {"variant": "cnn", "optimizer": "momentum"}
    runs = [SplitRun(config, PipelineSettings(3, 2), dtype, gradient_dtype=gradient_dtype) for _ in range(2)]
    assert runs[0].layout.activation_gradient.dtype == (gradient_dtype or dtype)
    weights = runs[0].train_windows(WINDOW_LENGTHS)
    assert_weights_close(runs[1].train_windows(WINDOW_LENGTHS, fail_over), weights, 0)
    expected = SplitRun(config, PipelineSettings(3, 2)).train_windows(WINDOW_LENGTHS)
    assert_weights_close(weights, expected, 0.02)


def test_adjacent_values_have_adjacent_codes(dtype):
    codes = encode_rows(torch.tensor([[0.0, 15, 1, 14, 3]]), dtype)[5:]
    assert codes.hex() == {"qint8": "00ff11ee33", "qint4": "f0e103"}[dtype]
