"""Moves a window's activations to the trainer's device and their gradients back, one step at a time."""

import contextlib
import functools
import warnings
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence

import torch

from gpsl.ledger.layout import Layout, RowType
from gpsl.model.quantization import dequantize_rows, quantize_rows
from gpsl.model.tensors import get_torch_dtype


class RowSource(ABC):
    """Steps must be read and written in order. A step's gradients are written after its rows were read."""

    allocates_batches = False
    """Whether `read_activations` returns a new tensor in the server model's input format."""
    successor: "RowSource | None" = None
    """The next window's rows, if they may be read during this window's last step."""

    @abstractmethod
    def read_activations(self, step: int) -> torch.Tensor:
        """Return the step's rows on the device."""

    @abstractmethod
    def write_gradients(self, step: int, rows: torch.Tensor) -> None:
        """The window's gradients are complete when the call for its last step returns."""

    def overlap_pass(self, step: int) -> contextlib.AbstractContextManager[None]:
        """The block is the step's forward and backward pass."""
        return contextlib.nullcontext()

    def prefetch_activations(self, step: int) -> None:  # noqa: B027
        """Called while the device computes the step before `step`, and before that step's update."""


class RowTransfers(RowSource):
    """Rows in the wire format. A step's tensor may share the memory of `activations`."""

    def __init__(
        self,
        layout: Layout,
        batch_size: int,
        device: torch.device,
        activations: memoryview,
        gradients: memoryview | None,
    ) -> None:
        self._activation_type, self._gradient_type = layout.activation, layout.activation_gradient
        self._device = device
        self._sources: Sequence[torch.Tensor] = _view_rows(activations, self._activation_type).split(
            batch_size
        )
        self._destinations = _view_rows(gradients, self._gradient_type).split(batch_size) if gradients else ()

    def read_activations(self, step: int) -> torch.Tensor:
        return self._decode_rows(self._upload_rows(step))

    def write_gradients(self, step: int, rows: torch.Tensor) -> None:
        self._download_rows(step, self._encode_rows(rows))

    def _decode_rows(self, rows: torch.Tensor) -> torch.Tensor:
        return dequantize_rows(rows, self._activation_type) if self._activation_type.is_quantized else rows

    def _encode_rows(self, rows: torch.Tensor) -> torch.Tensor:
        return quantize_rows(rows, self._gradient_type) if self._gradient_type.is_quantized else rows

    def _upload_rows(self, step: int) -> torch.Tensor:
        return self._sources[step].to(self._device)

    def _download_rows(self, step: int, rows: torch.Tensor) -> None:
        self._destinations[step].copy_(rows)


class CudaRowTransfers(RowTransfers):
    """While the GPU computes a step, the next step's rows arrive and the previous step's gradients leave.

    They pass through pinned memory, on streams of their own.
    """

    _upload: tuple[torch.Tensor, torch.cuda.Event] | None = None
    _download: tuple[int, torch.Tensor, torch.cuda.Event] | None = None

    @contextlib.contextmanager
    def overlap_pass(self, step: int) -> Iterator[None]:
        yield
        if self.successor and step == len(self._sources) - 1:
            self.successor.prefetch_activations(0)

    def prefetch_activations(self, step: int) -> None:
        stream, _ = _get_copy_streams(self._device)
        with torch.cuda.stream(stream):
            rows = self._sources[step].pin_memory().to(self._device, non_blocking=True)
        self._upload = rows, stream.record_event()

    def _upload_rows(self, step: int) -> torch.Tensor:
        if self._upload is None:
            self.prefetch_activations(step)
        assert self._upload
        (rows, is_uploaded), self._upload = self._upload, None
        torch.cuda.current_stream().wait_event(is_uploaded)
        rows.record_stream(torch.cuda.current_stream())
        return rows

    def _download_rows(self, step: int, rows: torch.Tensor) -> None:
        _, stream = _get_copy_streams(self._device)
        rows = rows.to(self._destinations[step].dtype).contiguous()
        rows.record_stream(stream)
        stream.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(stream):
            download = step, rows.to("cpu", non_blocking=True), stream.record_event()
        self._finish_download()
        self._download = download
        if step == len(self._destinations) - 1:
            self._finish_download()

    def _finish_download(self) -> None:
        if self._download:
            step, pinned_rows, is_downloaded = self._download
            is_downloaded.synchronize()
            self._destinations[step].copy_(pinned_rows)


@functools.cache
def _get_copy_streams(device: torch.device) -> tuple[torch.cuda.Stream, torch.cuda.Stream]:
    """Return the streams for uploads and downloads. PyTorch caches device memory for each stream."""
    return torch.cuda.Stream(device), torch.cuda.Stream(device)


def _view_rows(data: memoryview, row_type: RowType) -> torch.Tensor:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns of a read-only buffer.
        rows = torch.frombuffer(data, dtype=torch.uint8).view(-1, row_type.row_bytes)
    if row_type.is_quantized:
        return rows
    return rows.view(get_torch_dtype(row_type.dtype)).view(-1, *row_type.shape)
