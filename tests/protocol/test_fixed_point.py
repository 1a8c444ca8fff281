"""The fixed-point sum equals the float sum at every magnitude, or names the units with which it does."""

import msgspec
import numpy as np
import pytest
import scipy.stats

from gpsl.errors import GpslError
from gpsl.ledger.layout import Layout, RowType
from gpsl.protocol import fixed_point
from gpsl.protocol.fixed_point import (
    UNUSED_MARKER,
    GradientFormat,
    GradientRangeError,
    InvalidGradientError,
    decode_mean_gradient,
    encode_gradient,
    is_unused_marker,
)

SIZES = (49, 2, 9)
TOLERANCES = {8: 2.0**-23, 4: 2.0**-13}


def add_gradients(gradients, gradient_format):
    words = [encode_gradient(gradient.data, gradient_format) for gradient in gradients]
    return np.sum(words, axis=0, dtype=gradient_format.word_dtype)


def draw_gradients(seed, scales, client_count=20):
    values = np.random.default_rng(seed).uniform(-1, 1, (client_count, sum(SIZES)))
    return (values * np.repeat(scales, SIZES)).astype(np.float32)


@pytest.mark.parametrize("word_bytes", [4, 8])
def test_mean_is_accurate_after_one_rescaling_at_most(word_bytes):
    random, rescaled_count = np.random.default_rng(0), 0
    gradient_format = GradientFormat(SIZES, word_bytes, (0, 0, 0), step_count=3)
    exponents = np.zeros(3)
    for seed in range(400):
        exponents = random.uniform(-150, 123, 3) if seed % 8 == 0 else exponents + random.uniform(-4, 4, 3)
        gradients = draw_gradients(seed, 2.0 ** np.minimum(exponents, 123))
        try:
            mean = decode_mean_gradient(add_gradients(gradients, gradient_format).data, gradient_format)
        except GradientRangeError as error:
            rescaled_count += 1
            gradient_format = msgspec.structs.replace(gradient_format, exponents=error.exponents)
            mean = decode_mean_gradient(add_gradients(gradients, gradient_format).data, gradient_format)
        magnitudes = np.repeat([np.abs(part).max() for part in np.split(gradients, [49, 51], axis=1)], SIZES)
        errors = np.abs(mean - gradients.sum(axis=0, dtype=np.float64) / 3)
        assert (errors <= 4 * TOLERANCES[word_bytes] * magnitudes.astype(np.float64) + 2.0**-149).all()
    assert 50 <= rescaled_count < 200


@pytest.mark.parametrize("word_bytes", [4, 8])
def test_overflowed_sum_reveals_only_the_sum_modulo_the_word_size(word_bytes):
    gradients = draw_gradients(1, [2.0 ** (8 * word_bytes + 3), 3e38, 0])
    gradient_format = GradientFormat(SIZES, word_bytes, (0, 0, 0))
    total = add_gradients(gradients, gradient_format)
    expected = [sum(map(round, column)) % 256**word_bytes for column in gradients.T.tolist()]
    assert total[: sum(SIZES)].tolist() == expected
    with pytest.raises(GradientRangeError):
        decode_mean_gradient(total.data, gradient_format)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_gradient_that_is_not_finite_is_refused(value):
    (gradient,) = draw_gradients(2, [1, 1, 1], client_count=1)
    gradient[55] = value
    with pytest.raises(InvalidGradientError, match="NaN or infinity"):
        encode_gradient(gradient.data, GradientFormat(SIZES, 8, (-55,) * 3))


def test_marker_survives_only_if_no_client_used_the_tensor():
    gradients = np.abs(draw_gradients(4, [0, 1, 0]))
    gradients[:, :49] = gradients[1:, 49:] = UNUSED_MARKER
    gradient_format = GradientFormat(SIZES, 8, (-55,) * 3)
    mean = decode_mean_gradient(add_gradients(gradients, gradient_format).data, gradient_format)
    assert [is_unused_marker(mean[index]) for index in (0, 49, 51)] == [True, False, False]
    assert mean[49:51].tolist() == gradients[0, 49:51].tolist()


def test_changed_word_is_detected():
    gradient_format = GradientFormat(SIZES, 8, (-55,) * 3)
    total = add_gradients(draw_gradients(3, [1, 1, 1]), gradient_format)
    total[7] ^= 1
    with pytest.raises(GpslError, match="do not add up"):
        decode_mean_gradient(total.data, gradient_format)


@pytest.mark.parametrize("word_bytes", [4, 8])
@pytest.mark.parametrize("small_magnitude", [2.0**-10, 2.0**-40])
def test_no_word_of_the_sum_shows_how_the_clients_share_its_bound(word_bytes, small_magnitude):
    def draw_bound_words(magnitudes):
        gradients = random.uniform(-1, 1, (3, 8)).astype(np.float32)
        gradients[:, 0] = 1
        total = add_gradients(
            gradients * np.float32(magnitudes)[:, None], GradientFormat((8,), word_bytes, (0,))
        )
        return total[8:-3].view(f"<i{word_bytes}")

    random, rest = np.random.default_rng(0), 0.5 - small_magnitude
    shares = (0.5, 0.25, 0.25), (0.5, rest, small_magnitude)
    words = [np.array([draw_bound_words(magnitudes) for _ in range(200)]) for magnitudes in shares]
    assert scipy.stats.ks_2samp(*words, method="asymp").pvalue.min() > 1e-4


@pytest.mark.skipif(not fixed_point._native, reason="the native module is not built")
@pytest.mark.parametrize("word_bytes", [4, 8])
def test_native_encoding_has_the_bits_of_numpy(word_bytes, monkeypatch):
    random, sizes = np.random.default_rng(0), (5, 1, 0, 64, 3, 3, 4)
    gradient_format = GradientFormat(sizes, word_bytes, (-55, -28, 0, -20, 0, 0, 0), step_count=1)
    half_modulus = 2.0 ** (8 * word_bytes - 1)
    fixed_values = [-0.0] * 3 + [0.0] * 3 + [half_modulus, -half_modulus, 3 * half_modulus, 2.5]
    gradients = [
        np.append(random.uniform(-1, 1, 70) * 2.0**exponent, fixed_values).astype(np.float32).data
        for exponent in range(-150, 128)
    ]
    native_words = [encode_gradient(gradient, gradient_format) for gradient in gradients]
    monkeypatch.setattr(fixed_point, "_native", None)
    assert np.array_equal(
        native_words, [encode_gradient(gradient, gradient_format) for gradient in gradients]
    )
    with pytest.raises(fixed_point.NonFiniteGradientError):
        encode_gradient(np.full(sum(sizes), np.nan, np.float32).data, gradient_format)


@pytest.mark.parametrize(
    ("activation_dtype", "compute_dtype"),
    [
        ("float32", "float32"),
        ("bfloat16", "bfloat16"),
        pytest.param(
            "bfloat16",
            "float32",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="32-bit words are too coarse"),
        ),
    ],
)
def test_small_column_of_a_gradient_keeps_the_precision_of_bfloat16(activation_dtype, compute_dtype):
    layout = Layout(RowType(activation_dtype, (1,)), RowType("int64", ()), compute_dtype)
    gradient = np.array([1, 1e-7, 1e-8], np.float32)
    words, gradient_format = fixed_point.encode_sum(gradient.data, GradientFormat.from_layout(layout, (3,)))
    np.testing.assert_allclose(decode_mean_gradient(words, gradient_format), gradient, rtol=2.0**-9)
