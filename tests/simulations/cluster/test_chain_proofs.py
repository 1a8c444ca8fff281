"""Random faults with blocks so short that clients skip links, fetch them and discard them in every run."""

from collections import Counter
from unittest.mock import patch

import pytest

from gpsl.client.connection import chain as client_chain
from gpsl.client.connection.chain import ClientChain
from gpsl.client.connection.protocol import ClientProtocol
from gpsl.ledger import chain
from gpsl.ledger.merkle import MerkleTree
from gpsl.replica.gateway.chain_feed import ChainFeed
from tests.simulations.cluster.client import ClientProcess
from tests.simulations.cluster.planted_bugs import assert_detection
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.simulation import run_seed

SEED_COUNT = 30


def run_with_short_blocks(seed):
    def check_failure(_, error):
        # A deposed leader may announce fewer commits than a client has seen.
        is_refusal = isinstance(error, chain.ChainError) and not str(error).startswith("replica")
        require(not is_refusal, f"a client refuses a correct leader: {error}")

    with (
        patch.multiple(chain, LINKS_PER_BLOCK=1 + seed % 3, RETAINED_BLOCKS=seed % 2, PAGE_LINKS=3),
        patch.object(client_chain, "MAX_SEGMENT_BLOCKS", 3),
        patch.object(ClientProcess, "report_failure", check_failure),
    ):
        return run_seed(seed, is_paced=seed % 5 == 4)


def test_random_faults_break_no_promise_while_clients_skip_links():
    coverage = sum((run_with_short_blocks(seed).coverage for seed in range(SEED_COUNT)), Counter())
    assert coverage["consistency proofs"]
    assert coverage["messages with links: HistoryLinks"] and coverage["messages with links: InclusionProof"]


def record_head_as_history(client, _):
    client._storage.replace_segment(client_chain.HISTORY_NAME, client._head.store.prefix, b"")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "name", "replacement", "message"),
    [
        (ClientChain, "_extend_history", record_head_as_history, "P3: the history skips links"),
        (ClientProtocol, "_request_history", lambda *_: None, "_is_result_delivered"),
        (ChainFeed, "take_weights_proof", lambda feed, peer, _: feed.take_updates(peer), "not the committed"),
        (MerkleTree, "compute_root", lambda *_: bytes(32), "proof does not extend"),
    ],
    ids=["head_recorded_as_history", "history_not_fetched", "old_weights_without_proof", "root_of_a_fork"],
)
def test_random_faults_detect_a_planted_bug(owner, name, replacement, message, monkeypatch):
    monkeypatch.setattr(owner, name, replacement)
    assert_detection(run_with_short_blocks, SEED_COUNT, AssertionError, message)
