"""What a sample list's digest hides, and with what a client can still resolve it."""

import msgspec
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import TensorDataset

from gpsl.client.datasets.sample_list import SampleList, SampleListChangedError, read_sample_ids
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, write_clinic
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker

IDS = [f"{number:06}" for number in range(200)]


def build_list(ids, salt):
    return SampleList.from_dataset(len(ids), ids, salt)


def test_digest_confirms_no_guessed_id_without_the_salt(tmp_path):
    ids = [row[0] for row in write_clinic(tmp_path, 1, 1, seed=0)]
    digest = commit_allocation(start_worker(tmp_path, salt=b"secret")).digest
    assert digest == build_list(ids, b"secret").digest
    assert digest not in (build_list(ids, b"").digest, build_list(ids, b"guess").digest)
    assert digest[:9] == build_list(["other"], b"secret").digest[:9]


def test_no_message_holds_an_exact_input_value(tmp_path):
    write_clinic(tmp_path, 1, 1, seed=0)
    image, label = load_images(tmp_path, "labels.csv")[0]
    image[0, 0, 0] = value = 8675309.0
    worker = start_worker(
        tmp_path, load_dataset=lambda _: TensorDataset(image[None], torch.as_tensor(label)[None])
    )
    inventory = worker.take_inventory(wire.InventoryRequest(0, 0, None, []))
    allocation = replace(commit_allocation(worker), max_input_magnitude=100.0)
    report = finish_job(worker.run_forward(create_work(allocation, [0])))
    assert isinstance(report, wire.InputOutlier) and inventory.input_magnitude == 8.7e6
    assert msgspec.msgpack.encode(value) not in msgspec.msgpack.encode([inventory, report])


@pytest.mark.parametrize("committed_salt", [b"", b"current", b"replaced"])
def test_saved_list_resolves_an_extended_dataset(tmp_path, committed_salt):
    (committed := build_list(IDS, committed_salt)).save(tmp_path)
    current = build_list(["new", *IDS], b"current")
    assert current.resolve_digest(committed.digest, len(IDS), tmp_path).ids == IDS
    path = tmp_path / committed.digest.hex()
    path.write_bytes(path.read_bytes().replace(b"000007", b"000070"))
    assert read_sample_ids(tmp_path, committed.digest) is None


@pytest.mark.parametrize("committed_salt", [b"", b"current", b"replaced"])
def test_empty_disk_resolves_only_an_unchanged_dataset(tmp_path, committed_salt):
    digest = build_list(IDS, committed_salt).digest
    for ids in (["new", *IDS], ["new", *IDS[1:]]):
        with pytest.raises(SampleListChangedError):
            build_list(ids, b"current").resolve_digest(digest, len(IDS), tmp_path)
    assert build_list(IDS[::-1], b"current").resolve_digest(digest, len(IDS), tmp_path).ids == IDS
