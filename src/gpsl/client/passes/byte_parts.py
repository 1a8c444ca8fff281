"""Splits and joins the buffers that hold the rows of a message."""

from collections import deque


def take_bytes(parts: deque[memoryview], byte_count: int) -> list[memoryview]:
    """Remove and return the first `byte_count` bytes of `parts`, without copying them."""
    taken_parts = []
    while byte_count and parts:
        if len(part := parts.popleft()) > byte_count:
            parts.appendleft(part[byte_count:])
        taken_parts.append(part[:byte_count])
        byte_count -= len(taken_parts[-1])
    return taken_parts


def join_parts(parts: list[memoryview]) -> memoryview:
    return parts[0] if len(parts) == 1 else memoryview(b"".join(parts))
