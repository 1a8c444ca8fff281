"""A receiver ignores what a later release adds, and still refuses malformed frames."""

import msgspec
import pytest

from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.protocol.masking import encode_mask_context
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from gpsl.transport.framing import FrameError, UnknownMessage, decode_message


def decode_value(schema, value):
    return decode_message(msgspec.msgpack.Decoder(schema), msgspec.msgpack.encode(value))


@pytest.mark.parametrize(
    "schema", [wire.ClientMessage, wire.GatewayMessage, api.FromOperator, api.ToOperator]
)
def test_unknown_tag_decodes_as_unknown_message(schema):
    assert decode_value(schema, ["AddedMessage", 1, {"key": [b""]}]) == UnknownMessage("AddedMessage")


@pytest.mark.parametrize("value", [["Probe", "text"], ["ChainUpdate"], [], [1], {}, ["x" * 65]])
def test_malformed_message_is_refused(value):
    with pytest.raises(FrameError):
        decode_value(wire.GatewayMessage, value)


def test_union_without_unknown_message_refuses_an_unknown_tag():
    with pytest.raises(FrameError):
        decode_value(wire.ControlRequest, ["AddedMessage"])


def test_announcement_keeps_the_known_settings():
    settings = RunSettings(
        TrainingSettings(batch_size=7, activation_dtype="qint8"), ClusterSettings(replicas=5), {"width": [3]}
    )
    table = msgspec.msgpack.decode(msgspec.msgpack.encode(settings)) | {"added_table": {"key": 1}}
    table["training"] |= {"added_setting": 1, "client_update": "added_value"}
    table["cluster"] |= {"added_setting": "text"}
    announcement = decode_value(wire.GatewayMessage, ["Announcement", 1, b"run", table, 0, 1])
    assert announcement.settings == settings


def test_appended_fields_do_not_change_the_masks():
    class LaterSpec(wire.WindowSpec, frozen=True):
        added_field: int = 1

    class LaterFormat(GradientFormat, frozen=True):
        added_field: int = 1

    spec, gradient_format = (1, 2, 3, 4, bytes(32)), ((5,), 8, (-55,))
    assert encode_mask_context(b"run", LaterSpec(*spec), LaterFormat(*gradient_format), 6) == (
        encode_mask_context(b"run", wire.WindowSpec(*spec), GradientFormat(*gradient_format), 6)
    )
