"""A client with a real certificate and a faulty connection costs time only, and the status names it."""

import contextlib

import msgspec
import numpy as np
import pytest

from gpsl.client.connection.runner import Dialer
from gpsl.client.passes.engine import ClientEngine
from gpsl.protocol import client_messages as wire
from gpsl.transport.connection import Connection
from gpsl.transport.framing import HEADER, encode_frames
from tests.end_to_end.cluster import SAMPLE_COUNTS, assert_same_result

CLIENT = 1
CONFIG = {"is_random": True, "optimizer": "adamw"}
TRAINING = {"max_steps": 12}


class FaultyDialer(Dialer):
    """While `fault` is set, it chooses the bytes to write for each reply."""

    fault = None

    def create_connection(self, replica, on_message, on_close):
        decoder = msgspec.msgpack.Decoder(wire.GatewayMessage)
        self.connection = FaultyConnection(decoder, on_message, on_close)
        self.connection.dialer = self
        return self.connection


class FaultyConnection(Connection):
    is_dead = False

    def send(self, message):
        if self.is_dead or not self.is_open or self.transport.is_closing():
            return
        if self.dialer.fault and isinstance(message, wire.ForwardReply | wire.BackwardReply):
            self.transport.write(self.dialer.fault(self, message))
        else:
            super().send(message)


def replace_field(name, transform):
    def corrupt_reply(connection, reply):
        if hasattr(reply, name):
            reply = msgspec.structs.replace(reply, **{name: transform(getattr(reply, name))})
        return encode_frames(reply)

    return corrupt_reply


def set_last_value(value):
    return lambda data: bytes(data[:-4]) + np.float32(value).tobytes()


def stop_reading(connection, reply):
    connection.transport.pause_reading()
    return b""


INVALID_REPLIES = {
    "nan_activations": (replace_field("activations", set_last_value("nan")), "activations contain NaN"),
    "short_activations": (replace_field("activations", lambda data: data[4:]), "activations have the wrong"),
    "long_labels": (replace_field("labels", lambda data: bytes(data) * 2), "labels have the wrong shape"),
    "empty_gradient": (replace_field("gradient", lambda data: b""), "gradients have the wrong shape"),
    "corrupt_gradient": (
        replace_field("gradient", lambda data: bytes([data[0] ^ 1]) + bytes(data[1:])),
        "gradients fail their checksum",
    ),
    "corrupt_checksum": (replace_field("gradient", set_last_value("inf")), "gradients fail their checksum"),
    "other_weights": (
        replace_field(
            "request_key", lambda request_key: msgspec.structs.replace(request_key, weights_digest=bytes(32))
        ),
        "other positions or weights",
    ),
    "oversized_frame": (lambda *_: HEADER.pack(2**31), "exceeds the limit"),
    "malformed_frame": (lambda *_: HEADER.pack(1) + b"\xc1", "malformed frame"),
    "deeply_nested_frame": (
        lambda *_: HEADER.pack(50_012) + b"\x92\xa9Heartbeat" + b"\x91" * 50_000 + b"\x00",
        "malformed frame",
    ),
}
MISSING_REPLIES = {
    "never_answers": lambda *_: b"",
    "never_sends_gradients": lambda _, reply: encode_frames(reply) * isinstance(reply, wire.ForwardReply),
    "never_reads": stop_reading,
}


@contextlib.contextmanager
def replace_client(cluster):
    """Run `CLIENT` in this process, and yield its dialer."""
    directory, dialer = cluster.directory, FaultyDialer()
    cluster.act_on_clients("kill", [CLIENT])
    with cluster.run_client_here(
        CLIENT, directory.get_client_state(CLIENT), directory.records / str(CLIENT), dialer
    ):
        yield dialer


@pytest.fixture(scope="module")
def expected(shared_cluster):
    return shared_cluster.train(CONFIG, **TRAINING)


@pytest.fixture
def dialer(cluster):
    with replace_client(cluster) as dialer:
        yield dialer


@pytest.mark.parametrize(("fault", "problem"), INVALID_REPLIES.values(), ids=INVALID_REPLIES)
def test_invalid_reply_is_named_and_never_used(expected, cluster, dialer, fault, problem):
    term = cluster.start_run(CONFIG, pause_step=4, **TRAINING).term
    dialer.fault = fault
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.leader.client_problems or status.term != term)
    assert status.term == term, "the replica restarted"
    assert list(status.leader.client_problems) == [str(CLIENT)]
    assert problem in status.leader.client_problems[str(CLIENT)]
    assert status.run.committed_steps == 4
    dialer.fault = None
    assert_same_result(cluster.finish_run(), expected)


def test_infinite_gradient_is_named_and_never_used(expected, cluster, dialer, monkeypatch):
    cluster.start_run(CONFIG, pause_step=4, **TRAINING)
    run_backward = ClientEngine.run_backward
    monkeypatch.setattr(ClientEngine, "run_backward", lambda *arguments: run_backward(*arguments) + np.inf)
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.leader.client_problems)
    assert list(status.leader.client_problems) == [str(CLIENT)]
    assert "gradients contain NaN or inf" in status.leader.client_problems[str(CLIENT)]
    assert status.run.committed_steps == 4
    monkeypatch.undo()
    assert_same_result(cluster.finish_run(), expected)


def add_wrong_mask(gradient):
    """Change one value, and keep the reply's own checksum valid."""
    words = np.frombuffer(gradient, np.uint64).copy()
    words[:1] += 2**40
    words[-1:] -= 2**40
    return words.tobytes()


def test_masks_that_do_not_cancel_pause_the_run(expected, cluster, dialer):
    cluster.start_run(CONFIG, pause_step=4, **TRAINING)
    dialer.fault = replace_field("gradient", add_wrong_mask)
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.run.error)
    assert "do not add up" in status.run.error and status.run.committed_steps == 4
    dialer.fault = None
    cluster.resume_run()
    assert_same_result(cluster.finish_run(), expected)


def test_duplicated_replies_count_once(expected, cluster, dialer):
    dialer.fault = lambda _, reply: encode_frames(reply, reply)
    assert_same_result(cluster.train(CONFIG, **TRAINING), expected)


def test_silently_dead_connection_is_replaced_before_the_timeout(expected, cluster, dialer):
    cluster.start_run(
        CONFIG, pause_step=4, cluster={"departure_timeout_s": 9, "max_drop_fraction": 1}, **TRAINING
    )
    dead_connection = dialer.connection
    dead_connection.is_dead = True
    dead_connection.transport.pause_reading()
    dead_connection.abort = lambda: dead_connection.on_close(None)  # The gateway sees no reset.
    cluster.resume_run()
    cluster.wait_until(lambda status: [awaited.client for awaited in status.leader.awaited] == [str(CLIENT)])
    assert_same_result(cluster.finish_run(), expected)
    dead_connection.transport.abort()


@pytest.mark.parametrize(
    "fault",
    [
        pytest.param(fault, id=name, marks=[pytest.mark.slow] * (name != "never_reads"))
        for name, fault in (MISSING_REPLIES | {"always_nan": INVALID_REPLIES["nan_activations"][0]}).items()
    ],
)
def test_client_that_makes_no_progress_is_named_and_departs(cluster, dialer, fault):
    cluster.clock.allow_timeouts()
    cluster.start_run(pause_step=4, cluster={"departure_timeout_s": 3, "max_drop_fraction": 0.2})
    dialer.fault = fault
    cluster.resume_run()
    cluster.wait_until(lambda status: [awaited.client for awaited in status.leader.awaited] == [str(CLIENT)])
    cluster.clock.allow_timeouts(no_progress=[CLIENT])
    result = cluster.finish_run()
    departures = result.list_departures()
    assert {(d.client, d.reason, d.step) for d in departures[:1]} == {(CLIENT, "no_progress", 4)}
    assert {d.client for d in departures} == {CLIENT} and len(departures) <= 2
    assert not any(client == CLIENT for step in result.steps[4:] for _, client, _ in step)
    assert len(result.list_indices(0, CLIENT)) + result.audit.dropped_samples == SAMPLE_COUNTS[CLIENT]
