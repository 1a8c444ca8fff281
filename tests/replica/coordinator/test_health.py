"""The trainer's progress deadline, and its exit after an I/O error."""

from unittest.mock import Mock

from gpsl.processes import start_child
from gpsl.replica.coordinator.health.processes import HealthMonitor
from gpsl.replica.messages.trainer_messages import TrainerConfig, TrainerHeartbeat
from gpsl.replica.trainer.progress import ProgressTracker
from gpsl.transport.framing import HEADER


def measure_time_to_restart(health, environment, longest_s):
    started_at = environment.get_time()
    while not health.needs_worker_restart:
        environment.get_time.return_value += 0.5
        health.consensus.message_count += 1
        health.handle_trainer_reply(TrainerHeartbeat("ServerStep", 7, longest_s))
        health.check_processes()
    assert "ServerStep exceeds its deadline" in health.problem
    health.handle_worker_restart()
    return environment.get_time() - started_at


def test_deadline_follows_earlier_operations_and_doubles_after_a_miss():
    environment = Mock(gateway_count=0, get_time=Mock(return_value=0.0), read_cpu_time=lambda _: 0.0)
    health = HealthMonitor(environment)
    times = [measure_time_to_restart(health, environment, longest_s) for longest_s in (0.01, 24, None)]
    assert times == [60 + 6, 2 * 240 + 6, 4 * 600 + 6]


def test_first_operations_of_a_name_give_no_duration():
    progress, durations = ProgressTracker(), []
    for name in [*["ServerStep"] * 4, "Restore"]:
        progress.begin_operation(name)
        durations.append(progress.build_heartbeat().longest_s)
    assert [duration is not None for duration in durations] == [False, False, False, True, False]


def test_trainer_logs_an_unreadable_request_and_fails(tmp_path):
    with (tmp_path / "log").open("wb") as log_file:
        trainer = start_child(
            "trainer",
            "gpsl.replica.trainer.process:serve_trainer",
            TrainerConfig("cpu", str(tmp_path), -1),
            (),
            log_file,
        )
    with trainer.socket:
        trainer.socket.sendall(HEADER.pack(1) + b"\xc1")
        assert trainer.process.wait() == 1
    assert "the trainer cannot read a request" in (tmp_path / "log").read_text()
