"""A sample that changes between its forward and its backward pass costs an attempt, and nothing else."""

import pytest

from gpsl.client.passes.engine import PassMismatchError
from gpsl.protocol import client_messages as wire
from tests.simulations.cluster import model
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_outages import run_with_event
from tests.simulations.cluster.worker import HashWorker

CHANGED_WINDOW = 12


@pytest.mark.parametrize("has_restarted", [False, True])
def test_backward_pass_on_other_inputs_is_repeated_with_its_forward_pass(monkeypatch, has_restarted):
    """A restarted client lacks the first pass's checksum, so only the leader can compare the two."""
    run_backward, attempts = HashWorker.run_backward, []

    def run_changed_backward(worker, job, gradient_parts):
        reply, spec = (yield from run_backward(worker, job, gradient_parts)), job.request.spec
        if (worker._index, spec.window) == (0, CHANGED_WINDOW):
            attempts.append(spec.attempt)
            if spec.attempt == attempts[0] and has_restarted:
                return wire.BackwardReply(
                    job.request_key, model.encode_values(1.0), wire.PassChecksums(b"new")
                )
            if spec.attempt == attempts[0]:
                raise PassMismatchError("any text")
        return reply

    monkeypatch.setattr(HashWorker, "run_backward", run_changed_backward)
    simulation = run_with_event(lambda *_: None)
    assert len(set(attempts)) > 1 and not simulation.history.run.ever_departed_clients
