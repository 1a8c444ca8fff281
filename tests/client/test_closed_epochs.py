"""A client releases the datasets of closed epochs, also if it gets no forward request."""

import gc
import weakref

import pytest
import torch
from torch.utils.data import TensorDataset

from gpsl.protocol import client_messages as wire
from tests.cli.image_task import IMAGE_SIZE
from tests.client.test_worker import start_worker

EPOCH_COUNT = 12


@pytest.mark.parametrize("lead_epochs", [1, 4])
def test_only_the_epochs_from_the_one_before_the_current_one_keep_their_datasets(tmp_path, lead_epochs):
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
    assert kept_epochs == list(range(context.epoch - 1, EPOCH_COUNT))
