"""Length-prefixed MessagePack frames, without I/O.

A frame is a little-endian uint32 length and one `msgspec.Struct`. Decoding checks the schema. A field of
type `memoryview` refers to the received bytes without a copy.
"""

import mmap
import struct
import sys
from collections.abc import Iterator
from typing import Annotated, Any, Protocol, get_args

import msgspec

from gpsl.memory_files import allocate_buffer

HEADER = struct.Struct("<I")
MAX_FRAME_BYTES = 2**32 - 1
MAX_NESTING_DEPTH = 500
LARGE_FRAME_BYTES = 8 * 2**20
"""A larger frame is copied part by part on arrival, because joining it at the end would block heartbeats."""


class Encoder(Protocol):
    def encode_into(self, message: msgspec.Struct, frames: bytearray, offset: int, /) -> None: ...


DEFAULT_ENCODER: Encoder = msgspec.msgpack.Encoder()


class Message(msgspec.Struct, tag=True, array_like=True):
    """Base class of all messages. The default tag is the class name; `gpsl.protocol` states each tag."""


class UnknownMessage(Message, tag="UnknownMessage"):
    """A decoder whose union includes this class returns it for each tag that the union lacks."""

    name: str


class _TaggedArray(msgspec.Struct, array_like=True):
    tag: Annotated[str, msgspec.Meta(max_length=64)]


class FrameError(Exception):
    """The peer sent an oversized or malformed frame."""


def encode_frames(*messages: msgspec.Struct, encoder: Encoder = DEFAULT_ENCODER) -> bytearray:
    return take_frames(iter(messages), sys.maxsize, encoder)


def take_frames(messages: Iterator[msgspec.Struct], min_bytes: int, encoder: Encoder) -> bytearray:
    """Encode the next `messages`, until their frames have `min_bytes` or none is left."""
    frames = bytearray()
    while (start := len(frames)) < min_bytes and (message := next(messages, None)) is not None:
        encoder.encode_into(message, frames, start + HEADER.size)
        HEADER.pack_into(frames, start, len(frames) - start - HEADER.size)
    return frames


def decode_message(decoder: msgspec.msgpack.Decoder[Any], content: bytes | memoryview) -> Any:
    """A message may end with the fields of a later release, which `decoder` skips.

    Only the interpreter's recursion limit bounds their depth, and in Python 3.14 that exceeds 100,000.
    """
    try:
        try:
            message = decoder.decode(content)
        except msgspec.ValidationError:
            if (tag := _find_unknown_tag(get_args(decoder.type), content)) is None:
                raise
            _check_unknown_fields(content, 0)
            return UnknownMessage(tag)
        # MessagePack's array header is 0x90 plus a length of up to 15, and larger for any other length.
        if isinstance(message, Message) and content[0] > 0x91 + len(message.__struct_fields__):
            _check_unknown_fields(content, len(message.__struct_fields__))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"malformed frame: {error}") from error
    return message


def _find_unknown_tag(message_types: tuple[type[Message], ...], content: bytes | memoryview) -> str | None:
    """Return the tag of `content` if `message_types` lacks it and includes `UnknownMessage`."""
    if UnknownMessage not in message_types:
        return None
    tag = msgspec.msgpack.decode(content, type=_TaggedArray).tag
    return None if any(known.__struct_config__.tag == tag for known in message_types) else tag


def _check_unknown_fields(content: bytes | memoryview, known_count: int) -> None:
    fields = msgspec.msgpack.decode(content, type=list[msgspec.Raw])[1 + known_count :]
    try:
        values = list(map(msgspec.msgpack.decode, fields))
    except TypeError as error:  # A map's key is unhashable.
        raise FrameError(f"malformed frame: {error}") from error
    for _ in range(MAX_NESTING_DEPTH):
        if not (containers := [value for value in values if isinstance(value, list | tuple | dict)]):
            return
        values = [item for c in containers for item in ((*c, *c.values()) if isinstance(c, dict) else c)]
    raise FrameError(f"malformed frame: a field is nested more than {MAX_NESTING_DEPTH} levels deep")


class FrameSplitter:
    """Splits a byte stream into frame payloads. An oversized frame is refused at its header."""

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._chunks: list[bytes | memoryview] = []
        self._missing_bytes = 0
        self._large_frame: mmap.mmap | None = None

    def split_frames(self, data: bytes) -> Iterator[memoryview]:
        """Yield the payloads that `data` completes."""
        view = memoryview(data)
        if (frame := self._large_frame) is not None:
            view = view[frame.write(view[: len(frame) - frame.tell()]) :]
            if frame.tell() < len(frame):
                return
            self._large_frame = None
            yield memoryview(frame)[HEADER.size :]
        elif self._chunks:
            if len(view) < self._missing_bytes:
                self._chunks.append(view)
                self._missing_bytes -= len(view)
                return
            view = memoryview(b"".join([*self._chunks, view]))
            self._chunks = []
        while view:
            frame_end = HEADER.size
            if len(view) >= HEADER.size:
                (length,) = HEADER.unpack_from(view)
                if length > self.max_frame_bytes:
                    raise FrameError(f"frame of {length} bytes exceeds the limit of {self.max_frame_bytes}")
                frame_end += length
            if len(view) >= frame_end:
                yield view[HEADER.size : frame_end]
            elif frame_end > LARGE_FRAME_BYTES:
                self._large_frame = allocate_buffer(frame_end)
                self._large_frame.write(view)
            else:
                self._chunks, self._missing_bytes = [bytes(view)], frame_end - len(view)
            view = view[frame_end:]
