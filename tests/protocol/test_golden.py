"""Each supported protocol version keeps its frames, masks, permutations, seeds and quantization.

Added messages, trailing fields and settings pass. For any other change, see `tests.protocol.golden`.
"""

import json

import msgspec
import pytest

from gpsl.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from gpsl.transport.framing import MAX_FRAME_BYTES, FrameSplitter, decode_message
from tests.protocol.golden import DIRECTIONS, compute_values, get_golden_path, list_fields

pytestmark = pytest.mark.parametrize("version", range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION + 1))


def read_section(version, section):
    entries = json.loads(get_golden_path(version).read_text())
    return {key.partition("/")[2]: value for key, value in entries.items() if key.startswith(f"{section}/")}


def remove_additions(value, template):
    """Return `value` without the trailing items and the keys that `template` lacks."""
    if isinstance(value, list) and isinstance(template, list):
        return list(map(remove_additions, value, template))
    if isinstance(value, dict) and isinstance(template, dict):
        return {key: remove_additions(value[key], item) for key, item in template.items() if key in value}
    return value


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_golden_frames_are_decoded_and_encoded_unchanged(version, direction):
    decoder, entries = msgspec.msgpack.Decoder(DIRECTIONS[direction]), read_section(version, direction)
    assert len(entries) > 10
    for tag, entry in entries.items():
        (payload,) = FrameSplitter(MAX_FRAME_BYTES).split_frames(bytes.fromhex(entry["frame"]))
        message = decode_message(decoder, payload)
        assert remove_additions(list_fields(message), entry["fields"]) == entry["fields"], tag
        expected, actual = map(msgspec.msgpack.decode, (payload, msgspec.msgpack.encode(message)))
        assert remove_additions(actual, expected) == expected, tag


def test_golden_values_are_unchanged(version):
    expected, actual = read_section(version, "values"), compute_values()
    assert expected and {name: actual[name] for name in expected} == expected
