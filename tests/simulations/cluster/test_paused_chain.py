"""At a pause, every client gets the last links. Only with them can it refuse a history that lacks them."""

import pytest

from gpsl.client.connection.chain import ClientChain
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster.simulation import Simulation
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_outages import run_with_event

CHECK_DELAY_S = 0.3


@pytest.mark.parametrize("pause_step", [None, 40])
def test_clients_have_the_last_link_of_a_paused_run_before_any_heartbeat(monkeypatch, pause_step):
    missing_counts = []

    def check_chains(faults, was_paused=False):
        run = faults._cluster.get_leader().process.application.coordinator.state.run
        if not was_paused:
            faults._scheduler.schedule(CHECK_DELAY_S, check_chains, faults, run.is_paused)
            return
        assert run.is_paused and run.step_count and run.settings.cluster.departure_timeout_s == 120
        for client in faults._simulation.clients:
            missing_counts.append(
                run.link_count - ClientChain(run.run_id, client.chains[run.run_id]).link_count
            )
        faults._simulation.operator.submit_request(api.ResumeRun())

    def pause_run(faults, _):
        faults._simulation.operator.submit_request(api.ChangeSettings({"departure_timeout_s": 120.0}))
        faults._simulation.operator.submit_request(api.PauseRun(pause_step))
        faults._scheduler.schedule(CHECK_DELAY_S, check_chains, faults)

    monkeypatch.setattr(Simulation, "_handle_status", lambda *_: None)  # It would resume the run.
    run_with_event(pause_run, max_steps=60)
    assert missing_counts == [0] * 4
