"""8-bit and 4-bit rows on a real cluster."""

import pytest

from tests.training.reference import assert_weights_close


@pytest.mark.parametrize(
    ("activation_dtype", "gradient_dtype"), [("qint8", "qint4"), ("qint4", None), ("qint4", "float32")]
)
def test_quantized_run_approximates_float32(cluster, activation_dtype, gradient_dtype):
    config, training = {"variant": "cnn"}, {"max_steps": 15, "window_steps": 4, "pipeline_depth": 2}
    expected = cluster.train(config, **training)
    actual = cluster.train(
        config, **training, activation_dtype=activation_dtype, gradient_dtype=gradient_dtype
    )
    assert actual.steps == expected.steps
    assert_weights_close(actual.weights, expected.weights, 0.01)
    assert not actual.weights["server.0.weight"].equal(expected.weights["server.0.weight"])
