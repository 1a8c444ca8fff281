"""Shows a simulation's progress: a live line on a terminal, and a line every few seconds elsewhere."""

import logging
import time
from datetime import timedelta
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.text import Text

from gpsl.protocol.operator_messages import ReplicaStatus
from gpsl.schedule.eta import estimate_remaining_s, estimate_successor_s

logger = logging.getLogger(__name__)

LINE_INTERVAL_S = 5.0


def format_rate(steps_per_second: float) -> str:
    """Keep two significant digits of a low rate."""
    return f"{steps_per_second:,.1f} steps/s" if steps_per_second >= 1 else f"{steps_per_second:.2g} steps/s"


def describe_speed(status: ReplicaStatus) -> list[str]:
    """Return the step rate and the ETA, or nothing while the leader has not measured a round."""
    run, speed = status.run, status.leader and status.leader.speed
    if not (run and run.pipeline and run.phase == "training" and speed):
        return []
    if run.schedule and not run.schedule.trains_client:  # Stored rows have no rounds whose length changes.
        remaining_s = max(0, speed.length.total_steps - run.committed_steps) / speed.steps_per_second
    else:
        remaining_s = estimate_remaining_s(speed, run.pipeline, run.committed_steps)
    eta = _format_seconds(remaining_s)
    if run.schedule and run.schedule.awaits_verdict:
        eta += f" (+ {_format_seconds(estimate_successor_s(speed, run.pipeline))} if the trial fails)"
    return [format_rate(speed.steps_per_second), f"ETA {eta}"]


def _format_seconds(seconds: float) -> str:
    return str(timedelta(seconds=round(min(seconds, timedelta.max.days * 86_400))))


class ProgressDisplay(logging.Handler):
    """Shows a live progress line, and prints the simulation's log records above it."""

    def __init__(self) -> None:
        super().__init__(logging.INFO)
        self._console = Console(highlight=False, markup=False, soft_wrap=True)
        self._live = Live(console=self._console, transient=True, auto_refresh=False)
        self._printed_at = time.monotonic()
        self._is_blocked = False
        self._run_id = ""
        self._events: set[str] = set()

    def __enter__(self) -> Self:
        logging.getLogger("gpsl").addHandler(self)
        logging.getLogger("gpsl").setLevel(logging.INFO)
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()
        logging.getLogger("gpsl").removeHandler(self)

    def emit(self, record: logging.LogRecord) -> None:
        self._console.print(record.getMessage())

    def show_status(self, status: ReplicaStatus | None) -> None:
        if status and (run := status.run) and run.run_id != self._run_id:
            self._run_id = run.run_id
            if run.predecessor:
                logger.warning("%s; a new run starts at step 1, without a trial", run.predecessor)
        line, now = self._format_line(status), time.monotonic()
        if status:
            self._report_events(status)
        if self._console.is_terminal:
            self._live.update(Text(line), refresh=True)
        elif now > self._printed_at + LINE_INTERVAL_S:
            self._printed_at = now
            self._console.print(line)

    def _report_events(self, status: ReplicaStatus) -> None:
        events = []
        if run := status.run:
            if run.schedule and run.schedule.reason:
                events.append(f"schedule: {run.schedule.reason}")
            events += [
                f"client {d.client} departed after step {d.step} ({d.reason}); "
                f"{d.dropped_samples} samples dropped"
                for d in run.departures
            ]
            events += [
                f"client {name} has unreadable samples; they are dropped" for name in run.unreadable_samples
            ]
            events += [f"client {name} {description}" for name, description in run.validation_skips.items()]
        if leader := status.leader:
            events += [
                f"client {name} cannot serve: {problem}" for name, problem in leader.client_problems.items()
            ]
            if leader.blocked_reason and not self._is_blocked:
                logger.warning("%s", leader.blocked_reason)
            self._is_blocked = bool(leader.blocked_reason)
        for event in events:
            if event not in self._events:
                self._events.add(event)
                logger.warning("%s", event)

    def _format_line(self, status: ReplicaStatus | None) -> str:
        if status is None or status.run is None:
            return "waiting for a leader"
        run = status.run
        parts = [f"step {run.committed_steps:,}/{run.total_steps:,}" if run.total_steps else "starting"]
        if run.pipeline and run.schedule and run.total_steps and run.mean_loss is not None:
            parts += [
                f"loss {run.mean_loss:.4f}",
                f"{run.schedule.window_steps} x {run.schedule.pipeline_depth}",
            ]
            parts += describe_speed(status)
        if (leader := status.leader) and leader.awaited:
            others = f" and {leader.awaited_count - 1} more" if leader.awaited_count > 1 else ""
            parts.append(
                f"waiting {leader.awaited[0].waiting_s:.1f} s for client {leader.awaited[0].client}{others}"
            )
        elif leader and leader.is_evaluating:
            parts.append("evaluating")
        return " | ".join(parts)
