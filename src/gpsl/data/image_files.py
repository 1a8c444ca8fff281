"""Loads an image file in a decoder process, and distinguishes a bad file from an error of the host."""

import errno
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gpsl.data.decoder_process import DecoderPool
from gpsl.errors import GpslError

PATH_ERROR_NUMBERS = errno.ENOENT, errno.EACCES, errno.EISDIR, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG

_decoder_pool = DecoderPool()


class UnreadableImageError(GpslError):
    """An image file is missing, corrupt or unsupported."""


def load_image(path: Path, height: int, width: int, is_reduced: int = False) -> NDArray[np.float32]:
    """Return the image at `path` as a (height, width) array from 0 (black) to 1 (white).

    An error of the host, such as an I/O error or a lack of memory, raises OSError: the file may be intact.
    """
    try:
        return _decoder_pool.load_image(path, height, width, is_reduced)
    except ValueError as error:
        raise UnreadableImageError(f"cannot load {path}: {error}") from error
    except OSError as error:
        if error.errno not in PATH_ERROR_NUMBERS:
            raise
        raise UnreadableImageError(f"cannot load {path}: {error.strerror}") from error
