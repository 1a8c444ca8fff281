"""Open bugs of docs/known-issues.md that the reviews of defects have led to."""

import asyncio
import contextlib
import socket
import sqlite3

import msgspec
import pytest
import torch
from torch import nn

from gpsl import ClientContext
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.worker import ClientWorker
from gpsl.errors import DataError, TaskError
from gpsl.planning.prefetch_timing import estimate_run
from gpsl.planning.timing import Costs
from gpsl.protocol import client_messages as wire
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.simulation.workload import Workload
from gpsl.transport import listening
from tests.cli.harness import LOOPBACK
from tests.client.test_sample_identity import find_borrowed_numbers, finish_run, open_epoch
from tests.model.test_task_data import build_source, read_digests
from tests.planning.test_prefetch_timing import FROZEN
from tests.training.tasks import ConfigurableTask


def mark_open(error_type):
    return pytest.mark.xfail(strict=True, raises=error_type, reason="a known issue")


@mark_open(AssertionError)
def test_idle_connection_at_the_descriptor_limit_does_not_exclude_a_new_one(monkeypatch):
    """The limit has room for one connection, whose peer never sends."""
    accepted_sockets = []

    def allows_connection(_, connection):
        accepted_sockets.append(connection)
        return sum(accepted.fileno() >= 0 for accepted in accepted_sockets) == 1

    class EchoProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.data_received = transport.write
            transports.append(transport)

    async def request_echo():
        listener = socket.create_server((LOOPBACK, 0))
        with contextlib.closing(listening.ConnectionAcceptor(listener, EchoProtocol)):
            for _ in range(2):
                reader, writer = await asyncio.open_connection(*listener.getsockname())
                transports.append(writer)
            try:
                writer.write(b"x")
                with contextlib.suppress(ConnectionError):
                    return await reader.read(1)
            finally:
                for transport in transports:
                    transport.close()

    transports = []
    monkeypatch.setattr(listening.DescriptorReserve, "allows_connection", allows_connection)
    assert asyncio.run(request_echo()) == b"x"


@pytest.mark.parametrize("fraction", [0, pytest.param(0.01, marks=mark_open(AssertionError))])
def test_plan_counts_short_stalls_while_the_store_is_empty(fraction):
    """The uplinks need 512 s for the rows, and carry nothing during a stall."""
    document = {
        "training": {"batch_size": 10, "max_prefetch_bytes": 10_240 * 2**20},
        "population": {"sample_counts": [256] * 40},
        "network": {"bandwidth_mbit_s": 8},
        "stalls": [{"fraction": fraction, "median_ms": 200}],
    }
    costs = Costs(stored_row_bytes=2**20, step_s=0.1, activation_bytes=2 * 10**6)
    actual = estimate_run(msgspec.convert(document, Workload), FROZEN * 1024, costs)
    assert actual.train_s >= 512 / (1 - fraction)


class PaddedMean(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs[:, : inputs.count_nonzero(1).max()].mean(1, keepdim=True))


class PaddedTask(ConfigurableTask):
    def build_client_model(self):
        return PaddedMean(1, 4)

    def load_dataset(self, client):
        lengths = sorted([4, 8] * 100) if self.config["is_sorted"] else [4, 8] * 100
        return [
            ((torch.arange(8.0) + 1 + index) * (torch.arange(8) < length), 0)
            for index, length in enumerate(lengths)
        ]


@pytest.mark.parametrize("is_sorted", [False, pytest.param(True, marks=mark_open(pytest.fail.Exception))])
def test_mean_over_padding_is_refused_wherever_the_lengths_differ(tmp_path, is_sorted):
    training = TrainingSettings(task=f"{__name__}:PaddedTask")
    settings = RunSettings(training, task={"is_sorted": is_sorted})
    engine, announcement = (
        ClientEngine(settings, torch.device("cpu")),
        wire.Announcement(1, bytes(16), settings, 0, 0),
    )
    worker = ClientWorker(
        engine, announcement, ClientContext("North", 0, tmp_path), tmp_path, tmp_path / "records", b""
    )
    with pytest.raises(TaskError, match="depends on the other samples"):
        open_epoch(worker, 0)


@mark_open(DataError)
def test_continuation_accepts_wholly_replaced_data_without_ids(tmp_path):
    allocation, _ = finish_run(tmp_path)
    assert not find_borrowed_numbers(tmp_path, allocation, range(200, 300))


@pytest.mark.parametrize(
    "statement",
    [
        "exec((HERE / 'labels.txt').read_text())",
        pytest.param(
            "import sqlite3; sqlite3.connect(HERE / 'labels.db').execute('select * from labels')",
            marks=mark_open(AssertionError),
        ),
    ],
    ids=["exec", "native code"],
)
def test_proof_covers_a_label_table(tmp_path, statement):
    digests = []
    for label in range(2):
        (directory := tmp_path / str(label)).mkdir()
        with contextlib.closing(sqlite3.connect(directory / "labels.db")) as database:
            database.execute(f"create table labels as select {label}")
        digests.append(
            read_digests(directory, build_source(module=statement) | {"labels.txt": f"LABEL = {label}"})
        )
    assert digests[0] != digests[1]
