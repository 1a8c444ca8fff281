"""A client that has missed many commits serves after a proof of bounded size, and fetches them in order."""

import hashlib
import itertools
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from gpsl.client.chain_files import ChainFiles
from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME, MAX_SEGMENT_BLOCKS, ClientChain
from gpsl.ledger import chain
from gpsl.ledger.chain import LINK_BYTES, LINKS_PER_BLOCK, MAGIC, ChainError, ChainFile
from gpsl.ledger.merkle import Frontier, MerkleTree
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway import history_queue
from gpsl.replica.gateway.chain_feed import ChainFeed
from tests.ledger.chains import RUN_ID, MemorySegments, build_chain, get_weights
from tests.simulations.consensus.scheduler import Scheduler

LINK_COUNT = 20_000
SEEN_COUNT = 700
SECOND_ATTEMPT_INDEX = 5000
LEADER_CHAIN = build_chain(LINK_COUNT, SECOND_ATTEMPT_INDEX)


def build_feed(store=LEADER_CHAIN, link_count=LINK_COUNT, on_damage=pytest.fail):
    feed = ChainFeed(lambda _: store, on_damage)
    feed.open_run(RUN_ID, b"".join(chain.extract_leaves(0, store.read_links(0, link_count))))
    feed.set_link_count(link_count)
    return feed


def get_digest(version):
    return hashlib.sha256(get_weights(version)).digest()


def build_client(storage=None, link_count=SEEN_COUNT):
    client = ClientChain(RUN_ID, storage or MemorySegments())
    client.append_links(0, LEADER_CHAIN.read_links(0, link_count))
    return client


def open_session(client):
    return Mock(link_count=max(client.link_count - 1, 0), proven_versions=())


def deliver_messages(client, messages):
    for message in messages:
        if isinstance(message, wire.ChainUpdate):
            client.append_links(message.first_index, message.links)
        else:
            client.apply_proof(message)


def join_leader(client, feed):
    assert feed.has_prefix(client.link_count, client.chain_hash)
    deliver_messages(client, feed.take_updates(peer := open_session(client)))
    return peer


def fetch_history(client, feed, peer):
    while (index := client.get_first_skipped_index()) is not None:
        (page,) = feed.read_history(peer, index)
        client.apply_proof(page)


def iterate_alterations(proof):
    """Yield copies of `proof` in which one field has a changed, a missing or a further element."""

    def flip_bit(data, offset):
        return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]

    for name, value in msgspec.structs.asdict(proof).items():
        if isinstance(value, int):
            values = [value + 1, value + LINKS_PER_BLOCK]
        elif isinstance(value, bytes):
            values = [flip_bit(value, 20), flip_bit(value, len(value) - 1), value[:-LINK_BYTES], value + b"0"]
        else:
            values = [[*value[:i], flip_bit(item, 0), *value[i + 1 :]] for i, item in enumerate(value)]
            values += [value[:-1], [*value, bytes(32)]]
        yield from (replace(proof, **{name: altered}) for altered in values)


def test_merkle_tree_has_the_roots_of_rfc_6962_and_proves_every_extension():
    def compute_root(leaves):
        if len(leaves) == 1:
            return hashlib.sha256(b"\0" + leaves[0]).digest()
        split = 1 << (len(leaves) - 1).bit_length() - 1
        return hashlib.sha256(b"\1" + compute_root(leaves[:split]) + compute_root(leaves[split:])).digest()

    leaves, tree = [b"%d" % number for number in range(35)], MerkleTree()
    for leaf in leaves:
        tree.append_leaf(leaf)
    for old_count, new_count in itertools.combinations(range(len(leaves) + 1), 2):
        frontier = Frontier().append_leaves(leaves[:old_count])
        frontier = frontier.append_range(new_count, tree.get_range(old_count, new_count))
        expected = hashlib.sha256(compute_root(leaves[:new_count]) + new_count.to_bytes(8, "little")).digest()
        assert frontier.compute_root() == tree.compute_root(new_count) == expected


@pytest.mark.parametrize("seen_count", [0, 1, 255, 256, 257, 9000, 18_688, 18_689, 18_945, LINK_COUNT])
def test_client_serves_after_six_blocks_at_most_and_then_completes_its_history(tmp_path, seen_count):
    client, feed = build_client(ChainFiles(tmp_path, RUN_ID, False), seen_count), build_feed()
    messages = feed.take_updates(peer := open_session(client))
    assert len(msgspec.msgpack.encode(messages)) < 6 * LINKS_PER_BLOCK * LINK_BYTES
    deliver_messages(client, messages)
    client.check_weights(LINK_COUNT - 1, get_digest(LINK_COUNT - 1))
    fetch_history(client, feed, peer)
    (path,) = tmp_path.iterdir()
    assert (
        path.name == HISTORY_NAME and path.stat().st_size < MAX_SEGMENT_BLOCKS * LINKS_PER_BLOCK * LINK_BYTES
    )
    assert chain.find_first_invalid_link(ChainFile(path), RUN_ID) == LINK_COUNT
    assert chain.find_attempt_starts(ChainFile(path), LINK_COUNT) == ((0, 0), (SECOND_ATTEMPT_INDEX, 1))


def test_second_absence_and_restarts_continue_from_the_head_and_the_history(tmp_path):
    storage = ChainFiles(tmp_path, RUN_ID, is_synced=True)
    client, feed = build_client(storage), build_feed(link_count=10_000)
    deliver_messages(client, feed.read_history(join_leader(client, feed), client.get_first_skipped_index()))
    client = ClientChain(RUN_ID, storage)
    assert (client.link_count, client.get_first_skipped_index()) == (10_000, 5 * LINKS_PER_BLOCK)
    assert not build_feed(build_chain(LINK_COUNT, 9999)).has_prefix(client.link_count, client.chain_hash)
    feed.set_link_count(LINK_COUNT)
    fetch_history(client, feed, join_leader(client, feed))
    assert ClientChain(RUN_ID, storage).chain_hash == LEADER_CHAIN.content[-32:]


@pytest.mark.parametrize("fork_index", [0, SEEN_COUNT - 1])
def test_proof_of_a_fork_is_refused_even_after_the_clients_own_links(fork_index):
    client, fork = build_client(), build_feed(build_chain(LINK_COUNT, fork_index))
    assert not fork.has_prefix(client.link_count, client.chain_hash)
    deliver_messages(client, build_feed().take_updates(open_session(client))[:1])
    with pytest.raises(ChainError, match="proof does not extend"):
        deliver_messages(client, fork.take_updates(open_session(client))[1:])


@pytest.mark.parametrize("proof_index", [1, 3, 4], ids=["consistency", "inclusion", "history"])
def test_each_altered_proof_is_refused_and_changes_no_file(tmp_path, proof_index):
    client, feed = build_client(ChainFiles(tmp_path, RUN_ID, False)), build_feed()
    messages = feed.take_weights_proof(peer := open_session(client), 3000)
    messages += feed.read_history(peer, 3 * LINKS_PER_BLOCK)
    deliver_messages(client, messages[:proof_index])
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for altered in iterate_alterations(messages[proof_index]):
        with pytest.raises(ChainError):
            client.apply_proof(altered)
    assert contents == {path: path.read_bytes() for path in tmp_path.iterdir()}
    deliver_messages(client, messages[proof_index:])


def test_history_of_a_fork_is_refused_although_it_extends_the_clients_own():
    client = build_client()
    peer, fork = join_leader(client, build_feed()), build_feed(build_chain(LINK_COUNT, 1000))
    with pytest.raises(ChainError, match="is not among"):
        deliver_messages(client, fork.read_history(peer, client.get_first_skipped_index()))


@pytest.mark.parametrize("version", [0, 3000, 9999])
def test_proven_weights_stay_valid_after_their_link_is_discarded(version):
    client, feed = build_client(), build_feed(link_count=10_000)
    deliver_messages(client, feed.take_weights_proof(peer := open_session(client), version))
    feed.set_link_count(LINK_COUNT)
    deliver_messages(client, feed.take_updates(peer))
    client.check_weights(version, get_digest(version))
    for other_version, digest_version in [(version, 1), (version + 1, version + 1), (LINK_COUNT, LINK_COUNT)]:
        with pytest.raises(ChainError, match="not the committed ones"):
            client.check_weights(other_version, get_digest(digest_version))


@pytest.mark.parametrize("is_consistent", [False, True], ids=["corrupt", "other_history"])
def test_gateway_reports_damaged_old_links_instead_of_sending_them(is_consistent):
    store, details = build_chain(4000), []
    feed = build_feed(store, 4000, details.append)
    if is_consistent:
        store.content = build_chain(4000, 300).content
    else:
        store.content[300 * LINK_BYTES] ^= 1
    assert feed.read_history(Mock(link_count=4000), 256) == []
    assert ("block 1 differs" if is_consistent else "link 300 is corrupt") in details[0]


def test_whole_chain_of_format_1_is_compacted(tmp_path):
    (path := tmp_path / HISTORY_NAME).write_bytes(MAGIC + LEADER_CHAIN.content)
    client = ClientChain(RUN_ID, ChainFiles(tmp_path, RUN_ID, False))
    assert (client.link_count, client.get_first_skipped_index()) == (LINK_COUNT, None)
    assert path.stat().st_size < 5 * LINKS_PER_BLOCK * LINK_BYTES


@pytest.mark.parametrize("name", [HISTORY_NAME, HEAD_NAME])
@pytest.mark.parametrize("offset", [0, len(MAGIC) + 20, -500], ids=["magic", "prefix", "link"])
def test_damaged_file_of_a_client_is_fetched_again(tmp_path, name, offset):
    storage, feed = ChainFiles(tmp_path, RUN_ID, False), build_feed()
    join_leader(build_client(storage, 9000), feed)
    content = bytearray((tmp_path / name).read_bytes())
    content[offset] ^= 1
    (tmp_path / name).write_bytes(content)
    client = ClientChain(RUN_ID, storage)
    fetch_history(client, feed, join_leader(client, feed))
    assert chain.find_first_invalid_link(ChainFile(tmp_path / HISTORY_NAME), RUN_ID) == LINK_COUNT


@pytest.mark.parametrize(("client_count", "expected_page_count"), [(1, 4), (100, 100)])
def test_history_takes_a_fifth_of_a_clients_link_and_a_fixed_rate_of_a_gateway(
    client_count, expected_page_count
):
    scheduler, page_s, page_counts = Scheduler(), 0.05, [0] * client_count
    queue = history_queue.HistoryQueue(
        build_feed(), history_queue.Timers(lambda: scheduler.now, scheduler.schedule)
    )

    def connect_client(index):
        def receive_page(_):
            page_counts[index] += 1
            scheduler.schedule(page_s, queue.add_request, peer, 0)

        peer = Mock(link_count=LINK_COUNT, channel=Mock(send=receive_page, get_unsent_bytes=lambda: 0))
        queue.add_request(peer, 0)

    for index in range(client_count):
        connect_client(index)
    scheduler.run_for(1.005)
    assert page_counts == [expected_page_count // client_count] * client_count
