"""A client refuses a leader that contradicts its chain or its configuration."""

import asyncio
import errno
import hashlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.client.connection import runner
from gpsl.client.connection.chain import ClientChain
from gpsl.client.connection.protocol import ClientProtocol
from gpsl.errors import ConfigurationError
from gpsl.ledger.chain import ChainError, read_link
from gpsl.ledger.commands import Allocation
from gpsl.model.task import ClientContext
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.tls import Credentials
from tests.consensus.replica_sets import build_set
from tests.ledger.chains import RUN_ID, MemorySegments, build_chain, get_weights

LEADER = 0
MASKING_KEY = MaskingKey(bytes(32), b"")
SEEN_LINK_COUNT = 3
EMPTY = memoryview(b"")


class Client:
    """A `ClientProtocol` that has seen `SEEN_LINK_COUNT` links, and its recording environment."""

    def __init__(self, leader_link_count=5):
        self.sent_messages, self.jobs, self.failures = [], [], []
        self.history = build_chain(SEEN_LINK_COUNT)
        self.worker = Mock(
            fingerprint=bytes(32), chain=ClientChain(RUN_ID, MemorySegments(chain=self.history))
        )
        self.protocol = ClientProtocol("0", self, Mock(own_key=MASKING_KEY))
        self.receive_message(wire.Announcement(1, RUN_ID, RunSettings(), 0, leader_link_count))

    def receive_message(self, message):
        self.protocol.handle_message(LEADER, message)

    def send(self, replica, message):
        self.sent_messages.append(message)

    def get_time(self):
        return 0.0

    def schedule_job(self, priority, job):
        self.jobs.append(job)

    def open_worker(self, announcement):
        return self.worker

    def get_task_files(self):
        return {}

    def report_failure(self, error):
        self.failures.append(error)

    def assert_leader_refused(self, cause):
        """The leader learns the cause, the chain is unchanged, and even a valid request is ignored."""
        self.receive_message(build_forward_request(0, get_weights(0)))
        (failure,) = self.failures
        assert isinstance(failure, ChainError) and cause in str(failure)
        assert self.sent_messages[-1] == wire.Problem(str(failure))
        assert self.history.content == build_chain(SEEN_LINK_COUNT).content
        assert not self.jobs


def build_forward_request(version, weights, weights_digest=None):
    spec = wire.WindowSpec(1, version, version, version, weights_digest or hashlib.sha256(weights).digest())
    return wire.ForwardRequest(spec, weights, None, None, EMPTY, EMPTY)


def build_row_request(version, weights):
    digest = hashlib.sha256(weights).digest()
    return wire.RowRequest(1, version, digest, weights, Allocation(0, 1, b""), 0, 1, 1, 0)


def build_validation_request(version, weights):
    return wire.ValidationRequest(1, version, weights, 0, 1)


def build_chain_update(first_index, fork_index=None):
    return wire.ChainUpdate(first_index, build_chain(5, fork_index).read_links(first_index, 5))


@pytest.mark.parametrize(
    "build_request", [build_forward_request, build_row_request, build_validation_request]
)
@pytest.mark.parametrize("first_index", [SEEN_LINK_COUNT - 1, SEEN_LINK_COUNT])
def test_leader_that_extends_the_chain_is_served(first_index, build_request):
    client = Client()
    client.receive_message(build_chain_update(first_index))
    client.receive_message(build_request(4, get_weights(4)))
    chain_hash = read_link(client.history, SEEN_LINK_COUNT - 1).chain_hash
    assert client.sent_messages == [
        wire.Join(1, RUN_ID, bytes(32), SEEN_LINK_COUNT, chain_hash, MASKING_KEY, 0)
    ]
    assert client.history.content == build_chain(5).content
    assert len(client.jobs) == 1 and not client.failures


def test_full_disk_at_the_chain_is_an_outage_that_the_next_session_ends(monkeypatch):
    client = Client()
    client.reconnect = lambda _: client.receive_message(client.protocol.announcement)
    with monkeypatch.context() as patch:
        patch.setattr(client.history, "write_links", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        client.receive_message(build_chain_update(SEEN_LINK_COUNT))
        client.receive_message(build_forward_request(4, get_weights(4)))
    _, problem = client.sent_messages
    assert problem.is_outage and not client.jobs
    client.protocol.handle_heartbeat_timer()
    client.receive_message(build_chain_update(SEEN_LINK_COUNT))
    client.receive_message(build_forward_request(4, get_weights(4)))
    assert len(client.jobs) == len(client.failures) == 1


def test_leader_with_a_shorter_chain_is_not_joined():
    client = Client(leader_link_count=SEEN_LINK_COUNT - 1)
    client.assert_leader_refused("has 2 commits; this client saw 3")
    assert len(client.sent_messages) == 1


@pytest.mark.parametrize(
    ("first_index", "fork_index", "cause"),
    [
        (2, 2, "does not continue"),
        (3, 2, "do not extend"),
        (3, 0, "do not extend"),
        (4, None, "not continue"),
    ],
    ids=["other_last_link", "fork_at_the_last_link", "fork_at_the_first_link", "gap"],
)
def test_links_that_do_not_extend_the_chain_are_refused(first_index, fork_index, cause):
    client = Client()
    client.receive_message(build_chain_update(first_index, fork_index))
    client.assert_leader_refused(cause)


@pytest.mark.parametrize(
    "build_request", [build_forward_request, build_row_request, build_validation_request]
)
@pytest.mark.parametrize(
    ("version", "weights"),
    [(2, memoryview(b"foreign")), (2, get_weights(1)), (3, get_weights(3))],
    ids=["foreign", "other_version", "uncommitted"],
)
def test_weights_outside_the_chain_are_refused(build_request, version, weights):
    client = Client()
    client.receive_message(build_request(version, weights))
    client.assert_leader_refused(f"version {version} are not the committed ones")


def test_committed_weights_under_another_digest_are_refused():
    client = Client()
    client.receive_message(build_forward_request(2, get_weights(2), bytes(32)))
    client.assert_leader_refused("do not match their digest")


def test_run_of_another_task_is_refused_before_the_task_is_imported(monkeypatch, tmp_path):
    monkeypatch.setattr(runner, "build_client_context", Mock())
    monkeypatch.setattr(runner, "KeyAgreement", Mock())
    credentials = Credentials.from_directory(tmp_path)
    credentials.ca_path.touch()
    config = runner.ClientConfig(
        ClientContext("0"), credentials, build_set(""), "clinic:Task", tmp_path, tmp_path
    )
    resources, send, failures = Mock(), Mock(), []

    async def announce_run():
        client = runner.ClientRunner(config, resources, on_failure=failures.append)
        client.send = send
        settings = RunSettings(TrainingSettings(task="other:Task"))
        client.protocol.handle_message(LEADER, wire.Announcement(1, RUN_ID, settings, 0, 1))
        client.stop()

    asyncio.run(announce_run())
    (failure,) = failures
    assert isinstance(failure, ConfigurationError)
    assert "'other:Task'" in str(failure) and "'clinic:Task'" in str(failure)
    send.assert_called_once_with(LEADER, wire.Problem(str(failure)))
    resources.get_engine.assert_not_called()


def test_refused_process_tells_the_next_leader():
    client = Client()
    assert client.sent_messages[-1].refusal_age_s is None
    client.get_time = Mock(side_effect=[10.0, 13.0])
    client.receive_message(wire.Refusal("any text", error_codes.SECOND_PROCESS))
    client.receive_message(wire.Announcement(2, RUN_ID, RunSettings(), 0, 5))
    assert client.sent_messages[-1].refusal_age_s == 3.0


@pytest.mark.parametrize("is_session_ended", [False, True])
def test_row_request_outlasts_an_attempt_but_not_its_session(is_session_ended):
    def upload_rows(request, link_count):
        yield wire.RowPart(request.request_id, 0, request.weights, EMPTY, EMPTY, None)
        return wire.RowFailure(request.request_id)

    client, request = Client(), build_row_request(2, get_weights(2))
    client.worker.upload_rows = upload_rows
    client.receive_message(request)
    client.receive_message(replace(request, request_id=2, weights=EMPTY))
    client.receive_message(build_forward_request(2, get_weights(2)))
    if is_session_ended:
        client.receive_message(client.protocol.announcement)
    client.sent_messages.clear()
    list(client.jobs[1])
    expected = [wire.RowPart(2, 0, get_weights(2), EMPTY, EMPTY, None), wire.RowFailure(2)]
    assert client.sent_messages == ([] if is_session_ended else expected)


def test_only_the_last_waiting_inventory_request_of_each_epoch_is_answered():
    client = Client()
    client.worker.take_inventory = lambda request: wire.Inventory(request.request_id, 0, b"", (), None)
    for request_id, epoch in enumerate([1, 0, 1, 1]):
        client.receive_message(wire.InventoryRequest(request_id, epoch, None, []))
    for job in client.jobs:
        list(job)
    assert [message.request_id for message in client.sent_messages[1:]] == [1, 3]
