"""Compares Python source without its comments."""

import functools
import io
import tokenize


def has_same_code(source: bytes, other_source: bytes) -> bool:
    first, second = (text.replace(b"\r\n", b"\n") for text in (source, other_source))
    return first == second or remove_comments(first) == remove_comments(second)


@functools.lru_cache(1024)
def remove_comments(source: bytes) -> bytes:
    """Also remove the blank lines outside strings."""
    lines = source.decode("latin-1").split("\n")
    # Other characters occur only within tokens, so a replacement of equal length keeps the positions.
    text = source.decode("ascii", "replace").replace("\ufffd", "_")
    try:
        for token in tokenize.generate_tokens(io.StringIO(text).readline):
            if token.type in (tokenize.COMMENT, tokenize.NL, tokenize.NEWLINE):
                row, column = token.start
                lines[row - 1] = lines[row - 1][:column].rstrip(" \t") or "\0"
    except (tokenize.TokenError, SyntaxError):
        return source
    return "\n".join(line for line in lines if line != "\0").encode("latin-1")
