"""Runs whose operator issues random commands at random steps, with and without a row store.

A client adds a tag of its Task's code and limits to each label that it uploads. The trainer removes the tag,
and requires that of its own Task.
"""

import contextlib
import dataclasses
import math
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.messages import trainer_messages
from gpsl.replica.messages.window_buffer import WindowBuffer
from tests.simulations.cluster import model
from tests.simulations.cluster.row_store import build_store_scenario, use_small_frozen_store
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.trainer import HashTrainer
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

BUILD = commands.Build("1.0", "2.0", "x86_64", False, "cpu")
SAMPLE_COUNTS = [24, 16, 12, 8]
LARGE_INPUT_CLIENT = 2
WITHDRAWN_INDICES = 3, 17
OPERATIONS = "add_epoch", "change_code", "lower_input_ratio", "lower_rate", "drop_client", "renew_client"


def compute_tag(training, task_digest):
    return (1 + 8 * int(task_digest) + training.epochs) / 64


@contextlib.contextmanager
def tag_rows(get_task_digest):
    handle_request, init_worker, build_part = (
        HashTrainer.handle_request,
        HashWorker.__init__,
        HashWorker._build_part,
    )

    def handle_tagged_request(trainer, request):
        send = trainer._send
        if isinstance(request, trainer_messages.Prepare):
            trainer.tag = compute_tag(request.settings.training, digest := get_task_digest())
            send(trainer_messages.TrainerStarted(BUILD))
            trainer._send = lambda reply: send(replace(reply, task_digest=digest, former_task_digest=digest))
        elif isinstance(request, trainer_messages.TrainWindow):
            labels = WindowBuffer(trainer._arena, request.span).labels.view("<f4")
            tags = set((labels % 1).ravel().tolist()) - {0.0}
            require(tags <= {trainer.tag}, f"window {request.window} has the rows of another Task")
            labels //= 1
        handle_request(trainer, request)
        trainer._send = send

    def init_tagged_worker(worker, client, announcement):
        init_worker(worker, client, announcement)
        worker.tag = compute_tag(announcement.settings.training, announcement.task_digest)

    def build_tagged_part(worker, request, ranks):
        if isinstance(part := build_part(worker, request, ranks), wire.RowPart):
            part.labels = model.encode_values(*(x + worker.tag for x in model.decode_values(part.labels)))
        return part

    with (
        patch.object(HashTrainer, "handle_request", handle_tagged_request),
        patch.multiple(HashWorker, __init__=init_tagged_worker, _build_part=build_tagged_part),
    ):
        yield


class ScriptedOperator:
    """Pauses the run at each step of `operations`, and calls the method with that step's name."""

    def __init__(self, operations):
        self.task_digest = "0"
        self._resumes_at = None
        self._operations = sorted(operations.items())
        self._handle_other_status = Simulation._handle_status

    def build_injector(self, simulation):
        self._simulation, self._submit_request = simulation, simulation.operator.submit_request
        simulation.clients[LARGE_INPUT_CLIENT].input_magnitude = 30.0
        simulation._start_run = lambda _: self._submit_request(
            api.StartRun(b"run 0", simulation.scenario.runs[0], None, pause_step=self._operations[0][0])
        )
        simulation._handle_status = self._handle_status
        return NoFaultInjector(simulation)

    def add_epoch(self):
        self._continue_run(self._simulation.history.run.get_limits()[0] + 1, None)

    def lower_rate(self):
        self._continue_run(None, 0.5)

    def change_code(self):
        """The replicas load the new code and keep their rows, as after a rolling restart."""
        self.task_digest = digest = str(int(self.task_digest) + 1)
        for node in self._simulation.cluster.nodes:
            coordinator = node.process.application.coordinator
            coordinator.task.invalidate_preparation()
            coordinator.leadership.end_run_leadership()
        self._submit_request(
            api.AcceptBuild(0, replace(BUILD, task_digest=digest, former_task_digest=digest))
        )

    def lower_input_ratio(self):
        self._submit_request(api.ChangeSettings({"max_input_ratio": 5.0}))

    def drop_client(self):
        self._simulation.clients[3].mark_disturbed(math.inf)
        self._submit_request(api.DropClients(["3"]))

    def renew_client(self):
        self._submit_request(api.RegisterClients([("1", 10**6)]))

    def withdraw_samples(self):
        """The run stays paused for one recheck interval."""
        simulation = self._simulation
        simulation.clients[0].unreadable_indices.update(WITHDRAWN_INDICES)
        simulation.scenario.unreadable_samples.extend((0, index) for index in WITHDRAWN_INDICES)
        self._resumes_at += 1.1 * simulation.scenario.departure_timeout

    def _continue_run(self, epochs, learning_rate_factor):
        request_id = b"0:%d" % self._simulation.history.run.continuation_count
        self._submit_request(api.ContinueRun(request_id, epochs, None, learning_rate_factor))

    def _handle_status(self, status):
        if not (status.leader and status.run and status.run.phase == "paused"):
            self._handle_other_status(self._simulation, status)
            return
        now = self._simulation.cluster.scheduler.now
        if self._resumes_at is None:
            self._resumes_at = now
            getattr(self, self._operations.pop(0)[1])()
        if now < self._resumes_at:
            return
        self._resumes_at = None
        self._submit_request(api.PauseRun(self._operations[0][0]) if self._operations else api.ResumeRun())


def run_with_operations(seed, operations, max_prefetch_bytes, is_tracing=False):
    """`operations` maps steps to `OPERATIONS`. Without `max_prefetch_bytes`, no row is uploaded ahead."""
    scenario = build_store_scenario(seed, max_prefetch_bytes, departure_timeout_s=30.0, epochs=3)
    scenario = dataclasses.replace(
        scenario,
        sample_counts=SAMPLE_COUNTS,
        initial_client_count=len(SAMPLE_COUNTS),
        initial_state=None,
        unreadable_samples=list(scenario.unreadable_samples),
        has_validation=True,
        fault_duration=60.0,
    )
    operator = ScriptedOperator(operations)
    with use_small_frozen_store(memory_bytes=0), tag_rows(lambda: operator.task_digest):
        return run_scenario(seed, scenario, operator.build_injector, is_tracing)


def summarize_result(simulation):
    run, entries = simulation.history.run, simulation.cluster.checker.committed_entries
    records = [commands.decode_record(entry.payload) for entry in entries if entry.payload]
    evaluations = [r.command for r in records if isinstance(r.command, commands.RecordEvaluation)]
    kinds = [type(record.command) for record in records]
    held_epochs = [
        kinds[:i].count(commands.OpenEpoch) - 1
        for i, kind in enumerate(kinds)
        if kind is commands.AcceptInputs
    ]
    return (
        list(run.used_samples),
        run.reference.states,
        run.dropped_count,
        evaluations[-1],
        held_epochs[:1],
    )


def compare_operations_without_store(seed, is_tracing=False, has_withdrawal=False):
    random = Random(f"operations with a store {seed}")
    operations = dict(zip(random.sample(range(2, 38, 12), 3), random.sample(OPERATIONS, 3), strict=True))
    operations = {step + random.randrange(4): name for step, name in operations.items()}
    if has_withdrawal:
        operations[random.choice(list(operations)) + 6] = "withdraw_samples"
    expected, actual = (run_with_operations(seed, operations, size, is_tracing) for size in (0, 10**6))
    require(summarize_result(actual) == summarize_result(expected), f"the store changes {operations}")
    return actual
