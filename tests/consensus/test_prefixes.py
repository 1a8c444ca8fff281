"""Blobs whose first bytes are replicated before their entry is proposed."""

from dataclasses import replace
from random import Random

import pytest

from gpsl.consensus.messages import BlobChunk
from gpsl.storage.blobs import BLOB_DIRECTORY, load_blob
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

PREFIX, OTHER_PREFIX, SUFFIX = (Random(seed).randbytes(size) for seed, size in enumerate((1000, 1000, 30)))


def start_cluster(replica_count=3):
    cluster = Scenario(replica_count, limits=replace(SMALL_LIMITS, chunk_bytes=100, stage_bytes=200))
    return cluster, cluster.nodes[0].process.application


def read_staged_files(node):
    names = [name for name in node.file_system.list_directory(BLOB_DIRECTORY) if name.startswith("staged")]
    return [node.file_system.read(f"{BLOB_DIRECTORY}/{name}") for name in names]


def commit_blob(cluster, application, prefix_id):
    (digest,) = application.propose(b"entry", [PREFIX + SUFFIX], prefix_id=prefix_id)
    cluster.wait_until(lambda: cluster.get_payloads(0))
    cluster.wait_for_payloads([b"entry"])
    for node in cluster.nodes:
        assert load_blob(node.file_system, digest) == PREFIX + SUFFIX
        assert not read_staged_files(node)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_prefix_is_on_every_disk_before_the_proposal_and_is_not_sent_again(replica_count):
    cluster, application = start_cluster(replica_count)
    application.replicate_prefix(b"id", PREFIX[:400])
    application.replicate_prefix(b"id", PREFIX)
    cluster.run_for(0.5)
    assert [read_staged_files(node) for node in cluster.nodes] == [[PREFIX]] * replica_count
    chunks = []
    cluster.drop_messages(lambda _, __, message: isinstance(message, BlobChunk) and chunks.append(message))
    commit_blob(cluster, application, b"id")
    assert [chunk.data for chunk in chunks] == [SUFFIX] * (replica_count - 1)


def test_followers_that_hold_only_an_abandoned_prefix_of_the_same_length_get_the_whole_blob():
    cluster, application = start_cluster()
    application.replicate_prefix(b"abandoned", OTHER_PREFIX)
    cluster.run_for(0.5)
    cluster.drop_messages(lambda _, __, message: isinstance(message, BlobChunk) and not message.digest)
    application.replicate_prefix(b"id", PREFIX)
    commit_blob(cluster, application, b"id")


def test_prefix_of_a_former_leader_is_deleted():
    cluster, application = start_cluster()
    application.replicate_prefix(b"id", PREFIX)
    cluster.run_for(0.5)
    cluster.drop_messages(lambda sender_id, receiver_id, _: 0 in (sender_id, receiver_id))
    cluster.run_for(6)
    assert not any(map(read_staged_files, cluster.nodes))
