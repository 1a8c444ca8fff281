import datetime
import math
from collections import Counter, deque
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import torch

from gpsl.errors import GpslError, TaskError
from gpsl.model.state.codec import Snapshot, decode_state
from gpsl.model.tensors import WeightsCodec, decode_rows, encode_tensor, get_row_type

DTYPES = [torch.bool, torch.uint8, torch.int64, torch.float16, torch.bfloat16, torch.float32, torch.float64]


def round_trip_tree(tree):
    snapshot = Snapshot()
    snapshot.add_tree("tree", tree)
    return decode_state(snapshot.encode_state())["tree"]


@pytest.mark.parametrize(
    "tree",
    [
        {"betas": (0.9, 0.999), "foreach": None, "fused": True, "step": 2**53 + 1, "best": -math.inf},
        {0: {"a": []}, "0": {}, (1, 2): b"bytes"},
        Counter({7: 2, 3: 1}),
        {1, 2},
        [np.float32(0.1), np.int16(3), torch.bfloat16, deque([1.5], maxlen=4)],
        ["tensor", "0"],
        [["dict", []], ("list", [1])],
    ],
)
def test_plain_values_keep_their_types(tree):
    assert repr(round_trip_tree(tree)) == repr(tree)


@pytest.mark.parametrize("dtype", DTYPES)
def test_scalar_empty_strided_and_shared_tensors_round_trip(dtype):
    base = torch.arange(24).view(2, 3, 2, 2).to(dtype)
    tensors = [base, base, base[0, 0, 1, 1], base[:0], base.mT, base.to(memory_format=torch.channels_last)]
    torch.testing.assert_close(round_trip_tree(tensors), tensors, rtol=0, atol=0)


def test_memory_format_is_kept():
    tensor = torch.randn(2, 3, 4, 5).to(memory_format=torch.channels_last)
    assert round_trip_tree(tensor).stride() == tensor.stride()


def test_numpy_values_round_trip():
    rate, array = round_trip_tree([np.float64(0.1), np.arange(3, dtype=np.int32)])
    assert (rate, array.dtype, array.tolist()) == (0.1, np.int32, [0, 1, 2])


def test_snapshot_is_independent_of_later_updates():
    tensor, snapshot = torch.zeros(3), Snapshot()
    snapshot.add_tree("tree", {"weight": tensor})
    tensor += 1
    assert decode_state(snapshot.encode_state())["tree"]["weight"].tolist() == [0, 0, 0]


def test_value_that_needs_pickle_is_refused_by_type():
    with pytest.raises(TaskError, match="timedelta"):
        round_trip_tree({"interval": datetime.timedelta(1)})


def test_later_format_is_refused():
    with pytest.raises(GpslError, match="format 8"):
        decode_state(msgspec.msgpack.encode([8, {}]))


@pytest.mark.parametrize("dtype", DTYPES)
def test_rows_round_trip_in_row_major_order(dtype):
    base = torch.arange(24).view(2, 3, 2, 2).to(dtype)
    for rows in (base, base.mT, base[:, 0, 0, 1], base.to(memory_format=torch.channels_last)):
        decoded = decode_rows(encode_tensor(rows), get_row_type(rows))
        torch.testing.assert_close(decoded, rows, rtol=0, atol=0)


def test_weights_codec_carries_buffers_of_every_size_and_type():
    def build_model(value):
        model = torch.nn.Linear(3, 1)
        for index, dtype in enumerate(DTYPES):
            model.register_buffer(f"vector_{index}", torch.full((index,), value).to(dtype))
            model.register_buffer(f"scalar_{index}", torch.tensor(value).to(dtype))
        return model

    source, target = build_model(3), build_model(0)
    WeightsCodec(target).load_weights(WeightsCodec(source).encode_weights())
    torch.testing.assert_close(target.state_dict(), source.state_dict(), rtol=0, atol=0)


def test_float8_is_a_type_error_if_dlpack_lacks_it(monkeypatch):
    """PyTorch 2.6 raises this error."""
    error = RuntimeError("float8 types are not supported by dlpack")
    monkeypatch.setattr(torch._C, "_to_dlpack", Mock(side_effect=error))
    with pytest.raises(TypeError, match="float8_e4m3fn"):
        encode_tensor(torch.ones(2).to(torch.float8_e4m3fn))
