"""Copies many tensors from a device to the host in a few transfers, while the device continues."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import torch

MAX_TRANSFER_BYTES = 2**27
"""PyTorch rounds the size of pinned memory up to a power of 2. A larger tensor is a transfer of its own."""


def begin_download(tensors: Sequence[torch.Tensor]) -> Callable[[], list[torch.Tensor]]:
    """Return a function that waits for flat copies of the present values. Any thread may call it."""
    copies: dict[int, torch.Tensor] = {}
    events = {}
    with torch.no_grad():
        for indices in _group_tensors(tensors):
            # The next steps may change the tensors, but not this copy.
            packed = torch.cat([tensors[index].reshape(-1) for index in indices])
            if packed.is_cuda:
                host, stream = (
                    torch.empty_like(packed, device="cpu", pin_memory=True),
                    _get_stream(packed.device),
                )
                stream.wait_stream(torch.cuda.current_stream(packed.device))
                with torch.cuda.stream(stream):
                    host.copy_(packed, non_blocking=True)
                packed.record_stream(stream)
                events[packed.device] = stream.record_event(torch.cuda.Event(blocking=True))
            else:
                host = packed.cpu()
            copies.update(zip(indices, host.split([tensors[i].numel() for i in indices]), strict=True))

    def finish_download() -> list[torch.Tensor]:
        for event in events.values():
            event.synchronize()
        return [copies[index] for index in range(len(tensors))]

    return finish_download


def _group_tensors(tensors: Sequence[torch.Tensor]) -> Iterator[list[int]]:
    """Yield the indices of each transfer."""
    kinds = defaultdict(list)
    for index, tensor in enumerate(tensors):
        kinds[tensor.device, tensor.dtype].append(index)
    for indices in kinds.values():
        group: list[int] = []
        byte_count = 0
        for index in indices:
            if group and byte_count + tensors[index].nbytes > MAX_TRANSFER_BYTES:
                yield group
                group, byte_count = [], 0
            group.append(index)
            byte_count += tensors[index].nbytes
        yield group


@functools.cache
def _get_stream(device: torch.device) -> torch.cuda.Stream:
    return torch.cuda.Stream(device)
