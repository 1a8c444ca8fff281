"""Watches the other processes of this replica, without I/O."""

import logging

from gpsl.errors import GpslError
from gpsl.protocol.client_messages import get_heartbeat_interval_s
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.messages.trainer_messages import TrainerHeartbeat, TrainerReply
from gpsl.transport.silence import MAX_TICK_S, ProcessWatchdog, SilenceTimer

logger = logging.getLogger(__name__)

SUSPICION_TIMEOUT_S = 2.0
MIN_GATEWAY_SILENCE_S = 0.5
"""Longer than a round of `ReachabilityMonitor`, in which every gateway answers."""
MIN_OPERATION_DEADLINE_S = 60.0
FIRST_OPERATION_DEADLINE_S = 600.0
OPERATION_DEADLINE_FACTOR = 10
"""Times the longest earlier operation of the same name."""
RESTART_DELAY_S = 5.0
"""The delay before a restart after a missed deadline or a device error, in which the leadership moves."""


class HealthMonitor:
    def __init__(self, environment: Environment) -> None:
        self.problem = ""
        """Why this replica should not lead; empty if all its processes work."""
        self.storage_problem = ""
        self.consensus = ProcessWatchdog("consensus")
        self.trainer: ProcessWatchdog
        self.gateways: list[ProcessWatchdog]
        self._environment = environment
        self._checked_at = environment.get_time()
        self._deadline_scale = 1
        self._heartbeat: TrainerHeartbeat | None
        self._device_problem: str
        self._device_failed_at = 0.0
        self._reset_workers()

    @property
    def trainer_busy_s(self) -> float:
        """For how long the trainer has been in its current operation."""
        return self._operation_timer.duration

    @property
    def hung_operation(self) -> str:
        """The trainer's operation if it has missed a doubled deadline or `FIRST_OPERATION_DEADLINE_S`."""
        deadline_s = self._get_deadline_s() if self._deadline_scale > 1 else FIRST_OPERATION_DEADLINE_S
        is_hung = self.trainer_busy_s > min(deadline_s, FIRST_OPERATION_DEADLINE_S)
        return self._heartbeat.operation if self._heartbeat and is_hung else ""

    @property
    def is_consensus_suspected(self) -> bool:
        return self.consensus.inactivity.duration >= SUSPICION_TIMEOUT_S

    @property
    def is_consensus_silent(self) -> bool:
        """If so, the replica may have lost the leadership without learning of it."""
        return self.consensus.silence.duration >= SUSPICION_TIMEOUT_S

    @property
    def has_device_error(self) -> bool:
        return bool(self._device_problem)

    @property
    def needs_worker_restart(self) -> bool:
        """Whether the caller must replace the trainer and the gateways."""
        if self._device_problem and self._checked_at > self._device_failed_at + RESTART_DELAY_S:
            return True
        is_overdue = self.trainer_busy_s > self._get_deadline_s() + RESTART_DELAY_S
        return is_overdue or any(watchdog.is_hung for watchdog in (self.trainer, *self.gateways))

    def is_gateway_suspected(self, departure_timeout_s: float) -> bool:
        """Return whether a gateway may fail to report its clients' contact, even if it uses CPU time."""
        interval_s = get_heartbeat_interval_s(departure_timeout_s)
        timeout_s = min(max(interval_s, MIN_GATEWAY_SILENCE_S), SUSPICION_TIMEOUT_S)
        return any(gateway.silence.duration >= timeout_s for gateway in self.gateways)

    def handle_trainer_reply(self, reply: TrainerReply) -> None:
        self.trainer.message_count += 1
        self._heartbeat = reply if isinstance(reply, TrainerHeartbeat) and reply.operation else None

    def handle_device_error(self, detail: str) -> None:
        """Record that the trainer's device has failed. Only a new process gets a new CUDA context."""
        if not self._device_problem:
            self.handle_trainer_loss(f"the trainer's device failed: {detail}")

    def handle_trainer_loss(self, problem: str) -> None:
        """Hand the leadership over, and then replace the workers."""
        self._device_problem, self._device_failed_at = problem, self._environment.get_time()

    def handle_worker_restart(self) -> None:
        if self.trainer_busy_s > self._get_deadline_s():
            self._deadline_scale *= 2  # An operation that is only slow completes in some later attempt.
        self._reset_workers()

    def check_processes(self) -> None:
        """Update `problem`. Raise `GpslError` if only a restart of the whole replica helps."""
        now = self._environment.get_time()
        elapsed_s, self._checked_at = min(now - self._checked_at, MAX_TICK_S), now
        watchdogs = [self.consensus, self.trainer, *self.gateways]
        for watchdog in watchdogs:
            watchdog.update_timers(self._environment.read_cpu_time(watchdog.name), elapsed_s)
        heartbeat = self._heartbeat
        self._operation_timer.update_counter(
            heartbeat and heartbeat.operation_count, elapsed_s if heartbeat else 0
        )
        problems = [*(watchdog.describe_problem() for watchdog in watchdogs), self._device_problem]
        problem = next(filter(None, problems), self.storage_problem)
        if not problem and heartbeat and self.trainer_busy_s > (deadline_s := self._get_deadline_s()):
            problem = (
                f"the trainer's operation {heartbeat.operation} exceeds its deadline of {deadline_s:.0f} s"
            )
        if problem and problem != self.problem:
            logger.error("%s", problem)
        self.problem = problem
        if self.consensus.is_hung:
            raise GpslError("the consensus process hangs; the replica exits, so that it can be restarted")

    def _reset_workers(self) -> None:
        self.trainer = ProcessWatchdog("trainer")
        self.gateways = [
            ProcessWatchdog(f"gateway-{index}") for index in range(self._environment.gateway_count)
        ]
        self._heartbeat = None
        self._device_problem = ""
        self._operation_timer = SilenceTimer()

    def _get_deadline_s(self) -> float:
        if self._heartbeat is None or (longest_s := self._heartbeat.longest_s) is None:
            return self._deadline_scale * FIRST_OPERATION_DEADLINE_S
        return self._deadline_scale * max(MIN_OPERATION_DEADLINE_S, OPERATION_DEADLINE_FACTOR * longest_s)
