"""The samples of a run that takes every inventory before its first step, and skips unreadable samples."""

import itertools
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from scipy.stats import chisquare

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState, digest_samples
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol.client_messages import Inventory
from gpsl.replica.coordinator.epoch.blocks import propose_block
from gpsl.replica.coordinator.epoch.recorded_round import RecordedRound, list_head_indices
from gpsl.replica.coordinator.epoch.recorder import InventoryRecorder
from gpsl.sampling import build_sample_order, iterate_batches
from gpsl.sampling.boundary import list_head_candidates, list_tail_candidates
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.model import LAYOUT


class FrozenRun:
    """The proposer and the sessions of an `InventoryRecorder`. Its clients answer only in the constructor."""

    def __init__(self, sample_counts, batch_size, seed, epochs=2):
        training = TrainingSettings(batch_size, epochs, seed, max_prefetch_bytes=1)
        self.run = RunState(b"run", RunSettings(training), 1, None, None, b"run")
        self.proposed = SimpleNamespace(run=self.run, clients=sample_counts)
        self.sample_counts, self.batch_size, self.seed, self.requests = sample_counts, batch_size, seed, []
        self.ids = itertools.count(1)
        self.recorder = InventoryRecorder(self, self)
        self.propose(commands.InitializeRun(b"", LAYOUT, PipelineSettings(), 1, 0, bytes(32), b""))
        self.propose(commands.OpenEpoch(0, [commands.Allocation(0, n, b"") for n in sample_counts], b""))
        for _ in range(epochs):
            self.recorder.request_next_inventories(range(len(sample_counts)), lambda client, epoch: True)
            while self.requests:
                client, request = self.requests.pop()
                assert self.recorder.record_inventory(client, self.build_reply(client, request))

    def __contains__(self, client):
        return True

    def send_request(self, client, request, reply_bytes):
        self.requests.append((client, request))

    def propose(self, command):
        apply_run_command(self.run, command, b"")

    def build_reply(self, client, request):
        count, seed = self.sample_counts[client], self.seed
        tail = list_tail_candidates(count, seed, request.epoch - 1, client, request.tail_candidate_count)
        head = list_head_candidates(count, seed, request.epoch, client, request.head_candidate_count, tail)
        return Inventory(
            request.request_id, count, b"", (), LAYOUT, tail_candidates=tuple(tail), head_candidates=head
        )

    def iterate_steps(self, unreadable_samples=()):
        """Yield the epoch, the client and the index of each sample of each committed step."""
        run, clients = self.run, list(range(len(self.sample_counts)))
        while not run.is_finished:
            if not run.epoch.sampler.sequence.is_fully_drawn:
                propose_block(self)
            tail_count = min(run.get_remaining_samples(), self.batch_size)
            selection = run.select_next_samples(tail_count)
            if tail_count < self.batch_size and not run.pending_epoch:
                inventory = RecordedRound(self.recorder, 0, run, selection, clients, self, 0.0)
                assert not (inventory.get_awaited_clients() or self.requests)
                self.propose(inventory.build_opening(len(clients)))
                continue
            selection, samples = run.select_boundary_samples() if run.pending_epoch else selection, []
            for client, position in zip(
                selection.clients.tolist(), selection.positions.tolist(), strict=True
            ):
                is_head = len(samples) >= tail_count
                a = (run.pending_epoch if is_head else run.epoch).allocations[client]
                order = build_sample_order(
                    a.sample_count, self.seed, a.epoch, client, a.head_count, a.excluded
                )
                if (client, order[position]) in unreadable_samples:
                    self.propose(
                        commands.VoidOpening(client, "", list_head_indices(run, client, [position]))
                        if is_head
                        else commands.DropSamples(client, run.step_count, [position], "", True)
                    )
                    break
                samples.append((a.epoch, client, int(order[position])))
            else:
                digests = digest_samples(selection), bytes(32), b""
                self.propose(
                    commands.CommitWindow(run.window_count, 1, 1, *digests, 0, 0, skips_void_slots=True)
                )
                yield samples


@pytest.mark.parametrize(("sample_counts", "batch_size"), [([2, 1, 4], 5), ([700, 3, 90, 0, 41], 64)])
def test_early_inventories_give_the_batches_of_an_always_online_run(sample_counts, batch_size):
    for seed in range(10):
        expected = [
            list(zip(batch.epochs.tolist(), batch.clients.tolist(), batch.indices.tolist(), strict=True))
            for batch in iterate_batches(sample_counts, batch_size, 3, seed)
        ]
        assert list(FrozenRun(sample_counts, batch_size, seed, epochs=3).iterate_steps()) == expected


def test_every_order_of_the_readable_samples_is_equally_likely_in_each_epoch():
    """Four readable samples in steps of three: epoch 1 begins with a head, and ends with a tail."""
    readable_samples, orders = [(0, 0), (0, 2), (1, 1), (2, 0)], [Counter(), Counter()]
    for seed in range(1200):
        steps = list(FrozenRun([3, 2, 1], 3, seed).iterate_steps({(0, 1), (1, 0)}))
        assert all(len({sample[1:] for sample in step}) == 3 for step in steps)
        for epoch, counts in enumerate(orders):
            counts[tuple(sample[1:] for step in steps for sample in step if sample[0] == epoch)] += 1
    for counts in orders:
        assert counts.keys() == set(itertools.permutations(readable_samples))
        assert chisquare(list(counts.values())).pvalue > 0.001


@pytest.mark.parametrize(
    "changes",
    [
        {"tail_candidates": (0,)},
        {"tail_candidates": (0, 0, 1)},
        {"tail_candidates": (0, 1, 3)},
        {"head_candidates": ((0, 3),)},
        {"head_candidates": ((0, 1), (2, 1))},
        {"excluded": (1,)},
    ],
    ids=str,
)
def test_inventory_with_invalid_candidates_is_not_recorded(changes):
    run = FrozenRun([3], 2, seed=1)
    run.recorder.request_inventory(0, 1)
    reply = run.build_reply(*run.requests.pop())
    assert not run.recorder.record_inventory(0, replace(reply, **changes))
    assert run.recorder.record_inventory(0, reply)
