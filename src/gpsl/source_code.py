"""Compares Python source without its comments, blank lines, line endings and encoding."""

import contextlib
import functools
import hashlib
import importlib.util
import io
import tokenize
from collections.abc import Mapping
from pathlib import Path

CODE_MISMATCH = "its Task code differs from the run's"
CLIENT_STATE = "the client model keeps state"
SERVER_VALUE_CHANGE = "which the Task had before that call"
MAX_NAMED_FILES = 10
UNCOMPARED_DIGEST = b"written"
"""Stands for the digest of a data file that the Task itself writes."""
CACHED_DIGEST = b"cached"
"""Replaces `UNCOMPARED_DIGEST` between hosts, if the process has only read what an earlier one wrote."""


def has_same_code(source: bytes, other_source: bytes) -> bool:
    return source == other_source or remove_comments(source) == remove_comments(other_source)


def describe_code_difference(digests: Mapping[str, bytes], expected_digests: Mapping[str, bytes]) -> str:
    """Name the files in which a client's Task code differs from the run's. Return "" if there is none."""
    differences = []
    for name in sorted({name for name, _ in digests.items() ^ expected_digests.items()}):
        kind = "missing" if name not in digests else "changed" if name in expected_digests else "extra"
        differences.append(f"{name} is {kind}")
    if len(differences) > MAX_NAMED_FILES:
        differences[MAX_NAMED_FILES:] = [f"and {len(differences) - MAX_NAMED_FILES} more"]
    return f"{CODE_MISMATCH}: {', '.join(differences)}" if differences else ""


def describe_data_difference(digests: Mapping[str, bytes], expected_digests: Mapping[str, bytes]) -> str:
    """Like `describe_code_difference`, without the files that either host has written.

    A host that has found a cache does not read the files from which the other host has built it.
    """
    items = *digests.items(), *expected_digests.items()
    ignored_names = {name for name, digest in items if digest in (UNCOMPARED_DIGEST, CACHED_DIGEST)}
    for writer, reader in ((digests, expected_digests), (expected_digests, digests)):
        if any(writer[name] == UNCOMPARED_DIGEST != reader[name] for name in writer.keys() & reader.keys()):
            ignored_names |= writer.keys() - reader.keys()
    return describe_code_difference(
        {name: digest for name, digest in digests.items() if name not in ignored_names},
        {name: digest for name, digest in expected_digests.items() if name not in ignored_names},
    )


def remove_comments(source: bytes) -> bytes:
    """Return UTF-8 without comments and blank lines, in which every line ends with a line feed."""
    with contextlib.suppress(SyntaxError, UnicodeError):  # The import reports it.
        source = importlib.util.decode_source(source).encode()
    return remove_comment_tokens(source.removesuffix(b"\n") + b"\n")


@functools.lru_cache(1024)
def remove_comment_tokens(source: bytes) -> bytes:
    """Remove the comments and the blank lines outside strings, and keep all other bytes."""
    lines = source.decode("latin-1").split("\n")
    # Other characters occur only within tokens, so a replacement of equal length keeps the positions.
    text = source.decode("ascii", "replace").replace("\ufffd", "_")
    string_depth = 0  # From Python 3.12 on, the fields of an f-string have their own tokens.
    try:
        for token in tokenize.generate_tokens(io.StringIO(text).readline):
            token_name = tokenize.tok_name[token.type]
            string_depth += token_name.endswith("STRING_START") - token_name.endswith("STRING_END")
            if token_name in ("COMMENT", "NL", "NEWLINE") and not string_depth:
                row, column = token.start
                lines[row - 1] = lines[row - 1][:column].rstrip(" \t") or "\0"
    except (tokenize.TokenError, SyntaxError):
        return source
    return "\n".join(line for line in lines if line != "\0").encode("latin-1")


def hash_file(path: Path) -> bytes:
    """Return no bytes unless `path` is a readable, regular file."""
    with contextlib.suppress(OSError):
        if path.is_file():
            with path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
    return b""
