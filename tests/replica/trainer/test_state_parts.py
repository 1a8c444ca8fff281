import functools
import gc
import hashlib
import random
import weakref

import pytest
import torch

from gpsl.model.state.codec import decode_state, encode_tree
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer import state_parts
from gpsl.replica.trainer.state.finiteness import MIN_PARALLEL_ELEMENTS, are_finite
from gpsl.replica.trainer.state_parts import PartStore, StoredSnapshot
from gpsl.storage.blobs import BLOB_DIRECTORY, MissingBlobError, read_blob, store_packed_blobs
from gpsl.storage.files import LocalFileSystem
from gpsl.transport.shared_buffer import StateWithParts
from tests.replica.trainer.test_trainer import DIGEST, SplitRun


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    sizes = {"MAX_INLINE_BYTES": 200, "MIN_PART_BYTES": 4000, "MAX_SLICE_BYTES": 1000, "MIN_SLICE_BYTES": 32}
    for name, size in sizes.items():
        monkeypatch.setattr(state_parts, name, size)


class Replica:
    """Holds only the blobs of the last committed state, in the memory that the trainer has handed over."""

    def __init__(self):
        self.blobs, self.read_digests, self.store = {}, [], PartStore(self.read_blob)

    def read_blob(self, digest):
        self.read_digests.append(digest)
        if digest not in self.blobs:
            raise MissingBlobError("the blob is missing")
        return bytes(self.blobs[digest])

    def take_snapshot(self, trees):
        snapshot = StoredSnapshot(self.store)
        for name, tree in trees.items():
            snapshot.add_tree(name, tree)
        return snapshot

    def commit_snapshot(self, snapshot):
        """Return the new bytes of its parts."""
        index, parts = snapshot.finish_state()()
        self.blobs = {digest: content or self.blobs[digest] for digest, content in [index, *parts]}
        assert all(hashlib.sha256(content).digest() == digest for digest, content in self.blobs.items())
        self.digest, self.state = index.digest, StateWithParts(index.content, self.blobs)
        return sum(len(content or b"") for _, content in parts)

    def commit_trees(self, trees):
        return self.commit_snapshot(self.take_snapshot(trees))


def draw_value(generator):
    size = generator.choice([0, 2, 30, 250, 700, 3000])
    return generator.choice(
        [
            torch.zeros(size),
            torch.randn(size),
            torch.randn(size, 3).t(),
            torch.randn(size).bfloat16(),
            torch.randn(size, dtype=torch.complex64),
            torch.randn(size, 2).relu().to_sparse(),
            torch.randn(size).numpy(),
            generator.randbytes(generator.choice([10, 70_000])),
        ]
    )


@pytest.mark.parametrize("seed", range(8))
def test_each_committed_state_has_the_values_at_its_snapshot(seed):
    generator, replica, pending = random.Random(seed), Replica(), []
    torch.manual_seed(seed)
    trees = {name: [draw_value(generator) for _ in range(8)] for name in "ab"}
    for _ in range(40):
        values = trees[generator.choice("ab")]
        value = values[index := generator.randrange(len(values))]
        if generator.random() < 0.3:
            values[index : index + generator.randrange(2)] = [draw_value(generator)]
        elif torch.is_tensor(value) and value.numel() and not value.is_sparse:
            value.data[tuple(generator.randrange(size) for size in value.shape)] += 1
        saved = trees if generator.random() < 0.8 else {"a": trees["a"]}
        pending.append((replica.take_snapshot(saved), encode_tree(saved)))
        while pending and generator.random() < 0.6:
            snapshot, expected = pending.pop(0)
            replica.commit_snapshot(snapshot)
            assert encode_tree(decode_state(replica.store.read_state(replica.digest))) == expected
            assert encode_tree(decode_state(replica.state)) == expected
            if generator.random() < 0.2:
                replica.store = generator.choice([replica.store, PartStore(replica.read_blob)])
                assert encode_tree(decode_state(replica.store.load_state(replica.digest))) == expected
                pending.clear()


@pytest.mark.parametrize("is_declared", [True, False])
def test_unchanged_tensors_between_changing_ones_are_not_sent_again(is_declared):
    model = {str(index): torch.randn(10 if index % 2 else 600) for index in range(40)}
    trees = {"server": {"model": model, "frozen_names": list(model)[::2] * is_declared}}
    replica, byte_counts = Replica(), []
    for step in range(5):
        byte_counts.append(replica.commit_trees(trees))
        for tensor in list(model.values())[1::2]:
            tensor.data.add_(1)
        if step == 2:
            replica.store = PartStore(replica.read_blob)
            replica.store.load_state(replica.digest)
    assert byte_counts == [48_800, 800 if is_declared else 48_800, 800, 800, 800]


def test_standby_and_leader_read_only_the_parts_that_they_lack():
    model, replica = {"frozen": torch.randn(5000), "trained": torch.randn(500)}, Replica()
    trees, standby = {"server": {"model": model, "frozen_names": ["frozen"]}}, PartStore(replica.read_blob)
    read_counts = []
    for _ in range(2):
        model["trained"] += 1
        replica.commit_trees(trees)
        replica.read_digests.clear()
        list(standby.preload_state(replica.digest))
        read_counts.append(len(replica.read_digests))
    assert read_counts == [1 + 5 + 1, 1 + 1]
    model["trained"] += 1
    replica.take_snapshot(trees)
    replica.read_digests.clear()
    for store in (standby, replica.store):
        assert encode_tree(decode_state(store.load_state(replica.digest))) == encode_tree(
            decode_state(replica.state)
        )
    assert replica.read_digests == [replica.digest] * 2


@pytest.mark.parametrize("weight_count", [100, 1000, 1100])
def test_evaluation_reads_a_part_that_ends_with_optimizer_state(weight_count):
    model, replica = {"weight": torch.randn(weight_count)}, Replica()
    replica.commit_trees({"server": {"model": model, "optimizer": {"state": {0: torch.randn(3000)}}}})
    state = PartStore(replica.read_blob).read_state(replica.digest)
    expected = {"server": {"model": model, "optimizer": {"state": {}}}}
    assert encode_tree(decode_state(state)) == encode_tree(expected)
    assert len(state.parts) == -(-weight_count // 1000)


def test_missing_part_ends_a_preload_silently_and_fails_a_load():
    replica = Replica()
    replica.commit_trees({"server": torch.randn(5000)})
    replica.blobs.popitem()
    list((standby := PartStore(replica.read_blob)).preload_state(replica.digest))
    with pytest.raises(MissingBlobError):
        standby.load_state(replica.digest)


@pytest.mark.parametrize("is_complete", [True, False])
def test_preload_frees_the_previous_parts_without_a_garbage_collection(tmp_path, is_complete):
    replica, standby = Replica(), PartStore(functools.partial(read_blob, tmp_path))
    (tmp_path / BLOB_DIRECTORY).mkdir()
    gc.disable()
    try:
        references = []
        for pack_number in range(2):
            replica.commit_trees({"server": torch.randn(5000)})
            blobs = list(replica.blobs.items())[: None if is_complete else -1]
            store_packed_blobs(
                LocalFileSystem(tmp_path), pack_number, {x: [bytes(y)] for x, y in blobs}, None
            )
            list(standby.preload_state(replica.digest))
            references.append([weakref.ref(part) for part in standby._preloaded_parts.values()])
        assert [{reference() is None for reference in x} for x in references] == [{True}, {False}]
    finally:
        gc.enable()


def test_training_from_parts_equals_undisturbed_training():
    def fail_over(run):
        assert isinstance(run.state, StateWithParts)
        run.replace_trainer()
        if run.completed_steps % 2:
            assert not run.send_request(messages.PreloadState(DIGEST))
        run.restore_state()

    runs = [SplitRun({"optimizer": "adamw"}, ema_decay=0.9) for _ in range(2)]
    runs[0].train_windows()
    runs[1].train_windows(before_window=fail_over)
    assert encode_tree(decode_state(runs[0].state)) == encode_tree(decode_state(runs[1].state))
    trees, evaluated = (
        decode_state(runs[0].state),
        decode_state(PartStore(runs[0].read_blob).read_state(DIGEST)),
    )
    assert all(trees[name]["optimizer"]["state"] for name in ("client", "server"))
    trees["client"]["optimizer"]["state"] = trees["server"]["optimizer"]["state"] = {}
    assert encode_tree(evaluated) == encode_tree(trees)
    assert runs[0].early_parts and {digest for digest, _ in runs[0].early_parts} <= runs[0].state.parts.keys()


@pytest.mark.parametrize("value", [torch.nan, torch.inf, -torch.inf, 3e38])
@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last])
def test_finiteness_of_large_tensors(value, memory_format):
    tensor = torch.zeros(3, 2, MIN_PARALLEL_ELEMENTS, 4).to(memory_format=memory_format)[1:]
    tensor[-1, -1, -2:, -1] = value
    assert are_finite([None, torch.ones(3), torch.nn.Parameter(tensor)]) == (value == 3e38)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs a GPU")
def test_download_from_a_gpu_has_the_values_before_the_next_steps(monkeypatch):
    monkeypatch.undo()
    tensors = [torch.randn(size, device="cuda") for size in (0, 3, 5000, 2**24, 2**25 + 1)]
    tensors += [tensors[2].bfloat16(), tensors[2] > 0, tensors[2].view(50, 100).t(), torch.tensor(1.0)]
    replica, expected = Replica(), [encode_tree({"server": tensors})]
    snapshots = [replica.take_snapshot({"server": tensors})]
    for step in range(3):
        torch._foreach_add_([tensors[1], tensors[4], tensors[-1]], 1)
        expected.append(encode_tree({"server": tensors}))
        snapshots.append(replica.take_snapshot({"server": tensors}))
        tensors[4].fill_(step)
    for snapshot, content in zip(snapshots, expected, strict=True):
        replica.commit_snapshot(snapshot)
        assert encode_tree(decode_state(replica.state)) == content
    assert are_finite(tensors)
    for tensor in tensors[1:6]:
        tensor[-1] = torch.nan
        assert not are_finite(tensors)
        tensor[-1] = 0
