"""What a sample list's digest hides, and with what a client can still resolve it."""

import msgspec
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import TensorDataset

from gpsl.client.datasets.manifest import Manifest
from gpsl.client.datasets.manifest_store import ManifestStore
from gpsl.client.datasets.sample_list import compute_list_digest, read_sample_ids
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, write_clinic
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker

IDS = [f"{number:06}" for number in range(200)]


def test_digest_confirms_no_guessed_id_without_the_salt(tmp_path):
    ids = [row[0] for row in write_clinic(tmp_path, 1, 1, seed=0)]
    digest = commit_allocation(start_worker(tmp_path, salt=b"secret")).digest
    assert digest == compute_list_digest(ids, b"secret")
    assert digest not in (compute_list_digest(ids, b""), compute_list_digest(ids, b"guess"))
    assert digest[:9] == compute_list_digest(["other"], b"secret")[:9]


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


def commit_ids(directory, salt, has_hashes):
    """Without `has_hashes`, the allocation has the content probes of 0.6.0."""
    store, manifest = ManifestStore(directory, b"run", salt, False), Manifest(len(IDS), IDS)
    allocation = store.build_allocation(0, manifest, b"first input")
    store.save_manifest(allocation, manifest)
    return allocation if has_hashes else replace(allocation, content_probes=bytes(8))


def find_ids(directory, allocation, current_ids):
    store = ManifestStore(directory, b"run", b"current", False)
    manifest = store.find_manifest(
        allocation, Manifest(len(current_ids), sorted(current_ids)), lambda: b"first input"
    )
    return manifest and manifest.ids


@pytest.mark.parametrize("has_hashes", [False, True])
@pytest.mark.parametrize("committed_salt", [b"", b"current", b"replaced"])
def test_saved_list_resolves_an_extended_dataset(tmp_path, committed_salt, has_hashes):
    allocation = commit_ids(tmp_path, committed_salt, has_hashes)
    assert find_ids(tmp_path, allocation, ["new", *IDS]) == IDS
    path = tmp_path / "sample-lists" / allocation.digest.hex()
    path.write_bytes(path.read_bytes().replace(b"000007", b"000070"))
    assert read_sample_ids(path.parent, allocation.digest) is None


@pytest.mark.parametrize("has_hashes", [False, True])
@pytest.mark.parametrize("committed_salt", [b"", b"current", b"replaced"])
def test_empty_disk_resolves_only_an_unchanged_dataset(tmp_path, committed_salt, has_hashes):
    allocation = commit_ids(tmp_path / "lost", committed_salt, has_hashes)
    for ids in (["new", *IDS], ["new", *IDS[1:]]):
        assert find_ids(tmp_path, allocation, ids) is None
    assert find_ids(tmp_path, allocation, IDS[::-1]) == IDS
    assert find_ids(tmp_path, allocation, ["new", *IDS]) == IDS
