"""What tells a corrupt sample from an outage, and a client's data from other data."""

import dataclasses
import errno
from collections import UserDict

import numpy as np
import pytest
import torch

from gpsl.client.checks.model_check import check_sample_independence
from gpsl.client.datasets.sample_errors import find_host_error, iterate_causes, measure_burst
from gpsl.client.passes.inputs import measure_magnitude
from gpsl.errors import TaskError

SAMPLE_COUNT = 100_000


@dataclasses.dataclass
class Study:
    views: list


def wrap_error(cause):
    error = ValueError("cannot load the image")
    error.__cause__ = cause
    return error


@pytest.mark.parametrize(
    ("error", "is_host_error"),
    [
        (MemoryError(), True),
        (OSError(errno.EIO, ""), True),
        (OSError(errno.ESTALE, ""), True),
        (OSError(errno.EMFILE, ""), True),
        (TimeoutError(), True),
        (ChildProcessError("cannot start"), True),
        (torch.OutOfMemoryError("CUDA out of memory"), True),
        (FileNotFoundError(errno.ENOENT, ""), False),
        (OSError("image file is truncated"), False),
        (RuntimeError("wrong shape"), False),
    ],
)
def test_host_errors_are_found_behind_other_errors(error, is_host_error):
    assert (find_host_error(wrap_error(error)) is error) == is_host_error


def test_failed_allocation_of_pytorch_is_a_host_error():
    with pytest.raises(RuntimeError) as raised:
        torch.empty(2**60, dtype=torch.uint8)
    assert find_host_error(raised.value)


@pytest.mark.parametrize(
    "unreadable",
    [range(50_000), range(500, 510), range(0, SAMPLE_COUNT, 4)],
    ids=["half", "one directory", "interleaved"],
)
def test_one_failure_reveals_a_burst_without_overstating_it(unreadable):
    for index in unreadable[:10]:
        assert 0 < measure_burst(unreadable.__contains__, SAMPLE_COUNT, [index], 1) <= len(unreadable)


def test_one_percent_of_scattered_corrupt_files_is_no_burst():
    unreadable = set(np.random.default_rng(0).choice(SAMPLE_COUNT, 1000, replace=False).tolist())
    assert not any(measure_burst(unreadable.__contains__, SAMPLE_COUNT, [index], 50) for index in unreadable)


@pytest.mark.parametrize("value", [float("nan"), float("-inf")])
@pytest.mark.parametrize(
    "build_inputs",
    [
        lambda x: {"name": ["a"], "views": (torch.ones(2), [x])},
        lambda x: UserDict(image=x),
        lambda x: Study([x.numpy()]),
        lambda x: x.to_sparse(),
        lambda x: torch.complex(torch.zeros(2), x),
        lambda x: x.bfloat16(),
    ],
)
def test_non_finite_value_is_found_in_any_structure(build_inputs, value):
    assert measure_magnitude(build_inputs(torch.tensor([1.0, -4.0]))) == 4
    with pytest.raises(FloatingPointError):
        measure_magnitude(build_inputs(torch.tensor([1.0, value])))


@pytest.mark.parametrize(
    ("dtype", "expected"), [(torch.uint8, 200), (torch.uint16, 200), (torch.int32, 200), (torch.int64, 0)]
)
def test_integer_pixels_have_a_magnitude_unless_floats_accompany_them(dtype, expected):
    values = torch.tensor([3, 200], dtype=dtype)
    assert measure_magnitude(values) == expected
    assert measure_magnitude([values, torch.tensor([2.0])]) == 2


def test_mixing_is_found_beside_a_string_input():
    inputs, other_inputs = (
        {"x": torch.tensor([[1.0], [value]]), "name": ["a", str(value)]} for value in (1, 2)
    )
    with pytest.raises(TaskError, match="depends on the other samples"):
        check_sample_independence(lambda batch: batch["x"] + batch["x"].mean(), inputs, other_inputs)


def test_causes_that_refer_to_each_other_are_yielded_once():
    error, cause = RuntimeError(), ValueError()
    error.__cause__, cause.__context__ = cause, error
    causes = iterate_causes(error)
    assert [next(causes, None) for _ in range(3)] == [error, cause, None]
