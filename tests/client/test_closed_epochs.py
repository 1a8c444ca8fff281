"""A client releases the datasets of closed epochs, also if it gets no forward request."""

import gc
import platform
import subprocess
import sys
import weakref
from pathlib import Path

import pytest
import torch
from torch.utils.data import TensorDataset

from gpsl import heap
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import IMAGE_SIZE
from tests.client.test_worker import start_worker

EPOCH_COUNT = 12


@pytest.mark.parametrize("lead_epochs", [1, 4])
def test_only_the_last_epoch_keeps_its_dataset_and_only_the_open_ones_their_manifests(tmp_path, lead_epochs):
    references = {}

    def load_dataset(client):
        inputs = torch.ones(4, 1, IMAGE_SIZE, IMAGE_SIZE)
        references.setdefault(client.epoch, []).append(weakref.ref(inputs))
        return TensorDataset(inputs, torch.zeros(4, dtype=torch.int64))

    worker = start_worker(tmp_path, EPOCH_COUNT, load_dataset=load_dataset)
    for epoch in range(EPOCH_COUNT):
        context = wire.SplitContext(epoch=max(0, epoch - lead_epochs))
        worker.take_inventory(wire.InventoryRequest(epoch, epoch, None, [], context, head_candidate_count=1))
    gc.collect()
    kept_epochs = [epoch for epoch, inputs in references.items() if any(ref() is not None for ref in inputs)]
    assert kept_epochs == [EPOCH_COUNT - 1]
    assert list(worker._epochs.data_by_epoch) == list(range(context.epoch - 1, EPOCH_COUNT))


def check_dataset_memory(directory):
    """`retain_freed_memory` cannot be undone, so this needs its own process."""

    def is_in_heap(tensor):
        lines = [line for line in Path("/proc/self/maps").read_text().splitlines() if line.endswith("[heap]")]
        ranges = [[int(address, 16) for address in line.split()[0].split("-")] for line in lines]
        return any(start <= tensor.data_ptr() < stop for start, stop in ranges)

    def load_dataset(_):
        datasets.append(torch.empty(8 * heap.MIN_MAPPED_BYTES, dtype=torch.uint8))
        return TensorDataset(torch.ones(4, 1, IMAGE_SIZE, IMAGE_SIZE), torch.zeros(4, dtype=torch.int64))

    datasets = []
    heap.retain_freed_memory()
    worker = start_worker(Path(directory), 1, load_dataset=load_dataset)
    worker.take_inventory(wire.InventoryRequest(0, 0, None, [], wire.SplitContext(), head_candidate_count=1))
    assert datasets and not any(map(is_in_heap, datasets))
    assert is_in_heap(torch.empty_like(datasets[0]))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has these options")
def test_large_tensors_of_a_dataset_are_outside_the_retained_heap(tmp_path):
    code = f"import {__name__} as module; module.check_dataset_memory({str(tmp_path)!r})"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)
