"""Every loss of samples is an outage, or is counted, reported and guarded, on real processes."""

import json

import pytest

from gpsl.client.connection.runner import Dialer
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes
from gpsl.protocol import operator_messages as api
from tests.audit.recorded_run import get_verdict
from tests.end_to_end.cluster import CLIENT_COUNT, SAMPLE_COUNTS, Cluster, assert_same_result
from tests.training import tasks

TIMEOUT_S = 2
SHORT_TIMEOUT = {"departure_timeout_s": TIMEOUT_S}
LONG_TIMEOUT = {"departure_timeout_s": 12, "max_drop_fraction": 1}
MOUNT_INDICES = list(range(170, 240))
"""17% of the pool, at client 0."""


class JsonFile:
    def __init__(self, path):
        self.path = path
        self.write_content({})

    def write_content(self, content):
        staged_path = self.path.with_suffix(".new")
        staged_path.write_text(json.dumps(content))
        staged_path.replace(self.path)


@pytest.fixture
def storage(tmp_path):
    return JsonFile(tmp_path / "storage.json")


@pytest.fixture
def overrides(tmp_path):
    return JsonFile(tmp_path / "overrides.json")


@pytest.fixture
def task(storage, overrides):
    return {"storage_path": str(storage.path), "overrides_path": str(overrides.path)}


@pytest.fixture(scope="module")
def expected(shared_cluster):
    """The undisturbed run of two epochs."""
    return shared_cluster.train(epochs=2)


def list_dropped_counts(result):
    return [loss.dropped_samples for loss in result.audit.epoch_losses]


@pytest.mark.parametrize("client", [0, pytest.param(5, marks=pytest.mark.slow)], ids=["largest", "smallest"])
def test_run_waits_for_a_client_that_is_offline_at_the_start(expected, cluster, client):
    cluster.act_on_clients("kill", [client])
    cluster.clock.allow_timeouts(no_contact=[client])
    cluster.start_run(epochs=2, cluster=SHORT_TIMEOUT)
    status = cluster.wait_for_block()
    assert "no sample count is known for 1 of the clients" in status.leader.blocked_reason
    assert (status.run.committed_steps, status.leader.timed_out_clients) == (0, [str(client)])
    cluster.clock.allow_timeouts()
    cluster.act_on_clients("start", [client])
    assert_same_result(cluster.finish_run(), expected)


def train_first_epoch_without_largest_client(cluster):
    """Return the `EpochLoss` of both epochs, on which status and the audit agree."""
    cluster.act_on_clients("kill", [0])
    cluster.clock.allow_timeouts(no_contact=[0])
    cluster.start_run(cluster=SHORT_TIMEOUT)
    assert cluster.accept_loss() == api.GuardedLoss(["0"])
    cluster.finish_run()  # A client that started earlier would enter the first epoch.
    cluster.clock.allow_timeouts()
    cluster.act_on_clients("start", [0])
    cluster.wait_until(lambda status: status.leader.connected_clients == CLIENT_COUNT)
    cluster.call_leader(api.ContinueRun(b"request", epochs=2))
    result = cluster.finish_run()
    assert result.list_indices(1, 0) == list(range(SAMPLE_COUNTS[0]))
    return result.audit.epoch_losses


@pytest.mark.slow
def test_client_that_the_operator_started_without_is_reported_and_enters_the_next_epoch(expected, cluster):
    losses = train_first_epoch_without_largest_client(cluster)
    assert [loss.dropped_samples for loss in losses] == [len(expected.list_indices(0, 0)), 0]
    assert not any(loss.unknown_client_count for loss in losses)


@pytest.mark.slow
def test_absent_client_that_never_reported_its_size_is_reported_as_unknown(tmp_path):
    with Cluster(tmp_path, replica_count=1, has_clock=True) as cluster:
        losses = train_first_epoch_without_largest_client(cluster)
    assert [(loss.unknown_client_count, loss.is_complete) for loss in losses] == [(1, False), (0, True)]
    assert "1 clients of unknown size" in str(losses[0])


@pytest.mark.slow
@pytest.mark.usefixtures("expected")  # In that run, client 0 reports its sample count.
def test_client_that_the_operator_started_without_enters_the_running_epoch(cluster):
    cluster.act_on_clients("kill", [0])
    cluster.clock.allow_timeouts(no_contact=[0])
    cluster.start_run(epochs=2, cluster=SHORT_TIMEOUT, pause_step=4, is_awaited=False)
    assert cluster.accept_loss() == api.GuardedLoss(["0"])
    assert cluster.wait_for_pause().run.dropped_samples == SAMPLE_COUNTS[0]
    cluster.clock.allow_timeouts()
    cluster.act_on_clients("start", [0])
    cluster.wait_until(lambda status: not status.run.departures)
    cluster.resume_run()
    result = cluster.finish_run()
    (admission,) = result.list_commands(commands.AdmitClient)
    used_count = len(admission.offsets) // 4
    missed_count = SAMPLE_COUNTS[0] - used_count
    assert result.list_commands(commands.DropMissedSamples) == [
        commands.DropMissedSamples(client=0, step=4, sample_count=missed_count)
    ]
    assert list_dropped_counts(result) == [missed_count, 0]
    assert not any(loss.unknown_client_count for loss in result.audit.epoch_losses)
    for client, sample_count in enumerate(SAMPLE_COUNTS):
        assert len(result.list_indices(0, client)) == (sample_count if client else used_count)
        assert result.list_indices(1, client) == list(range(sample_count))


def test_client_without_samples_is_named(cluster):
    status = cluster.start_run({"sample_counts": [0, *SAMPLE_COUNTS[1:]]}, pause_step=2, max_steps=4)
    assert status.run.empty_clients == ["0"]
    cluster.resume_run()
    assert (
        "no training sample was ever reported by '0'" in get_verdict(cluster.finish_run().audit, "P4").details
    )


@pytest.mark.slow
def test_client_whose_timeout_was_accepted_returns_by_itself(cluster):
    sample_counts = [1200, 100, 300, 0, 0, 0]
    cluster.clock.allow_timeouts()
    cluster.start_run({"sample_counts": sample_counts}, pause_step=10, window_steps=10, cluster=SHORT_TIMEOUT)
    cluster.act_on_clients("kill", [1])
    cluster.clock.allow_timeouts(no_contact=[1])
    cluster.call_leader(api.PauseRun(20))
    assert cluster.accept_loss() == api.GuardedLoss(["1"])
    assert cluster.wait_for_pause().run.dropped_samples > 0
    cluster.clock.allow_timeouts()
    cluster.act_on_clients("start", [1])
    cluster.wait_until(lambda status: not status.run.departures)
    cluster.resume_run()
    assert list_dropped_counts(cluster.finish_run()) == [0]


@pytest.mark.slow
def test_client_whose_outage_outlasted_the_timeout_returns_by_itself(cluster, task, storage):
    task |= {"sample_counts": [1200, 60, 300, 0, 0, 0]}
    cluster.clock.allow_timeouts()
    cluster.start_run(task, pause_step=10, window_steps=10, cluster=SHORT_TIMEOUT)
    storage.write_content({"1": ["missing", list(range(60))]})
    cluster.clock.allow_timeouts(no_progress=[1])
    assert [d.reason for d in cluster.resume_run(20).run.departures] == ["no_progress"]
    cluster.clock.allow_timeouts()
    storage.write_content({})
    cluster.wait_until(lambda status: not status.run.departures)
    cluster.resume_run()
    assert list_dropped_counts(cluster.finish_run()) == [0]


@pytest.mark.parametrize(
    ("error", "indices"),
    [
        ("missing", MOUNT_INDICES),
        pytest.param("missing", list(range(100, 110)), marks=pytest.mark.slow),
        pytest.param("no_memory", [3, 100, 200], marks=pytest.mark.slow),
    ],
    ids=["large mount", "small mount", "no memory"],
)
def test_outage_drops_no_sample(expected, cluster, task, storage, error, indices):
    cluster.start_run(task, pause_step=4, epochs=2, cluster=LONG_TIMEOUT)
    storage.write_content({"0": [error, indices]})
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.leader.client_problems or status.run.dropped_samples)
    assert status.leader.outage_clients == ["0"] and "private" not in status.leader.client_problems["0"]
    storage.write_content({})
    assert_same_result(cluster.finish_run(), expected)


@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.slow
def test_lost_mount_waits_for_its_return_or_the_operator(expected, cluster, task, storage, is_accepted):
    cluster.clock.allow_timeouts()
    cluster.start_run(task, pause_step=4, epochs=2, cluster=SHORT_TIMEOUT)
    storage.write_content({"0": ["missing", MOUNT_INDICES]})
    cluster.clock.allow_timeouts(no_progress=[0])
    cluster.resume_run()
    status = cluster.wait_for_block()
    assert status.leader.guarded_loss == api.GuardedLoss(unreadable_clients=["0"])
    assert status.run.dropped_samples == 0
    cluster.clock.allow_timeouts()
    if is_accepted:
        cluster.accept_loss()
        result = cluster.finish_run()
        assert list_dropped_counts(result)[1] == len(MOUNT_INDICES)
        assert result.list_indices(1, 0) == list(range(MOUNT_INDICES[0]))
    else:
        storage.write_content({})
        assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
def test_shorter_sample_list_holds_the_next_epoch_until_it_is_complete(expected, cluster, task, overrides):
    cluster.clock.allow_timeouts()
    cluster.start_run(task, pause_step=4, epochs=2, cluster=SHORT_TIMEOUT)
    overrides.write_content({"sample_counts": [100, *SAMPLE_COUNTS[1:]]})
    cluster.clock.allow_timeouts(no_progress=[0])
    cluster.resume_run()
    status = cluster.wait_for_block()
    assert (status.run.epoch, status.leader.guarded_loss) == (
        0,
        api.GuardedLoss(missing_sample_counts={"0": 140}),
    )
    cluster.clock.allow_timeouts()
    overrides.write_content({})
    assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
def test_accepted_shortfall_is_reported_in_every_later_epoch(cluster, task, overrides):
    cluster.start_run(task, pause_step=4, epochs=3)
    overrides.write_content({"sample_counts": [100, *SAMPLE_COUNTS[1:]]})
    cluster.resume_run()
    cluster.accept_loss()
    assert list_dropped_counts(cluster.finish_run()) == [0, 140, 140]


@pytest.mark.parametrize(
    ("change", "problem"),
    [
        ({"data_seeds": {"0": 99}}, "differs from the sample list"),
        ({"sample_counts": [100, *SAMPLE_COUNTS[1:]]}, "of its samples are unreadable"),
    ],
    ids=["equal length", "other length"],
)
@pytest.mark.slow
def test_client_that_restarts_with_other_data_is_not_used(
    expected, cluster, task, overrides, change, problem
):
    cluster.clock.allow_timeouts()
    cluster.start_run(task, pause_step=4, epochs=2, cluster=SHORT_TIMEOUT)
    overrides.write_content(change)
    cluster.clock.allow_timeouts(no_progress=[0])
    cluster.act_on_clients("start", [0])
    cluster.resume_run()
    status = cluster.wait_for_block()
    assert problem in status.leader.client_problems["0"]
    assert (status.run.committed_steps, status.run.dropped_samples) == (4, 0)
    cluster.clock.allow_timeouts()
    overrides.write_content({})
    assert_same_result(cluster.finish_run(), expected)


class RefusalCounter(Dialer):
    """Its client dials again after each heartbeat interval of `SHORT_TIMEOUT`, whatever the run's is."""

    refusal_count = 0

    def create_connection(self, replica, on_message, on_close):
        def handle_message(message):
            on_message(message)
            if isinstance(message, wire.Refusal) and message.code == error_codes.SECOND_PROCESS:
                self.refusal_count += 1
                on_message(wire.HeartbeatInterval(wire.get_heartbeat_interval_s(TIMEOUT_S)))

        return super().create_connection(replica, handle_message, on_close)

    def wait_for_refusals(self, cluster):
        expected_count = self.refusal_count + 2 * wire.SILENT_HEARTBEAT_LIMIT
        cluster.poll_until(lambda: self.refusal_count >= expected_count)


def test_second_host_with_a_clients_bundle_is_refused_and_named(expected, cluster, task, overrides, tmp_path):
    """A silent first host loses its session, which tests/replica/gateway/test_gateway.py counts in ticks."""
    cluster.start_run(task, pause_step=4, epochs=2)
    overrides.write_content({"data_seeds": {"0": 99}})
    with cluster.run_client_here(0, tmp_path, tmp_path, dialer := RefusalCounter()):
        dialer.wait_for_refusals(cluster)
        status = cluster.wait_until(lambda status: status.leader.client_problems)
        assert "two processes use its bundle" in status.leader.client_problems["0"]
        cluster.resume_run(40)
        dialer.wait_for_refusals(cluster)
        overrides.write_content({})
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)
    assert not list(tmp_path.glob("*/samples-*"))


@pytest.fixture
def other_data_here(monkeypatch):
    """A client in this process has other samples than the cluster's."""
    dataset_class = tasks.ClientDataset
    monkeypatch.setattr(tasks, "ClientDataset", lambda client, *rest: dataset_class(client + 100, *rest))


@pytest.mark.slow
@pytest.mark.usefixtures("other_data_here")
def test_second_host_with_other_data_that_got_the_session_gives_way(expected, cluster, tmp_path):
    cluster.start_run(pause_step=4, epochs=2, cluster={"departure_timeout_s": 6, "max_drop_fraction": 1})
    cluster.act_on_clients("kill", [0])
    cluster.wait_until(lambda status: status.leader.connected_clients < CLIENT_COUNT)
    with cluster.run_client_here(0, tmp_path, tmp_path):
        cluster.wait_until(lambda status: status.leader.connected_clients == CLIENT_COUNT)
        cluster.act_on_clients("start", [0])
        cluster.wait_until(lambda status: status.leader.client_problems)
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
@pytest.mark.usefixtures("other_data_here")
def test_first_epoch_waits_while_two_hosts_use_one_bundle(expected, cluster, tmp_path):
    cluster.act_on_clients("kill", [0, 5])
    cluster.start_run(epochs=2, cluster={"departure_timeout_s": 12})
    with cluster.run_client_here(0, tmp_path, tmp_path):
        cluster.wait_until(lambda status: [client.client for client in status.leader.awaited] == ["5"])
        cluster.act_on_clients("start", [0])
        cluster.wait_until(lambda status: status.leader.client_problems)
        cluster.act_on_clients("start", [5])
        assert "client '0': two processes use its bundle" in cluster.wait_for_block().leader.blocked_reason
    assert_same_result(cluster.finish_run(), expected)


def test_run_whose_clients_are_all_dropped_waits_instead_of_finishing(cluster):
    cluster.start_run(pause_step=10)
    cluster.call_leader(api.DropClients([str(client) for client in range(CLIENT_COUNT)]))
    status = cluster.wait_until(lambda status: len(status.run.departures) == CLIENT_COUNT)
    assert status.run.phase == "paused"
    cluster.resume_run()
    status = cluster.wait_for_block()
    assert status.run.phase == "training" and "the pool has 0 samples" in status.leader.blocked_reason


@pytest.mark.parametrize(("variant", "value"), [("dict_inputs", "nan"), ("mlp", "inf")])
def test_non_finite_input_drops_only_its_sample(cluster, variant, value):
    result = cluster.train({"variant": variant, "non_finite": {"1": [7]}, "non_finite_value": value})
    assert not result.list_departures()
    assert result.list_indices(0, 1) == [index for index in range(SAMPLE_COUNTS[1]) if index != 7]


def test_scaled_labels_hold_their_window_until_they_are_fixed(cluster, overrides):
    overrides.write_content({"label_scales": {"4": 1e6}})
    cluster.start_run({"overrides_path": str(overrides.path), "label_scales": {}})
    status = cluster.wait_for_block()
    assert "of '4' exceed max_input_ratio" in status.leader.blocked_reason
    assert list(status.leader.client_problems) == ["4"]
    assert "its labels reach" in status.leader.client_problems["4"]
    overrides.write_content({})
    cluster.act_on_clients("start", [4])
    assert list_dropped_counts(cluster.finish_run()) == [0]


@pytest.mark.parametrize(
    "request_type", [api.DropClients, pytest.param(api.AcceptInputs, marks=pytest.mark.slow)]
)
def test_scaled_inputs_hold_their_window_until_the_operator_decides(cluster, request_type):
    cluster.start_run({"input_scales": {"4": 1e6}}, epochs=2)
    status = cluster.wait_for_block()
    assert "the inputs of '4' exceed max_input_ratio" in status.leader.blocked_reason
    status = cluster.wait_until(lambda status: [client.client for client in status.leader.awaited] == ["4"])
    cluster.call_leader(request_type(["4"]))
    result = cluster.finish_run()
    assert not any(
        client == 4 for step in result.steps[: status.run.committed_steps] for _, client, _ in step
    )
    is_accepted = bool(result.list_commands(commands.AcceptInputs))
    assert list_dropped_counts(result) == [0 if is_accepted else SAMPLE_COUNTS[4]] * 2
