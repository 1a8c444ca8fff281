"""Detects silent connections and stopped processes, without I/O."""

MAX_TICK_S = 0.5
"""A longer interval between two checks means that the observer itself was paused or starved of CPU."""
INACTIVITY_TIMEOUT_S = 6.0
SILENCE_TIMEOUT_S = 60.0
RESTART_TIMEOUT_S = 120.0


class SilenceTimer:
    """Measures for how long a counter, such as a connection's received bytes, has kept its value.

    The caller chooses the unit of time and supplies the elapsed time, so it can leave out its own pauses.
    """

    __slots__ = ("_counter", "duration")

    def __init__(self, counter: object = 0) -> None:
        self._counter = counter
        self.duration = 0.0

    def update_counter(self, counter: object, elapsed_time: float = 1.0) -> float:
        """Return the duration of the silence, which is 0 if `counter` has changed since the last call."""
        self.duration = self.duration + elapsed_time if counter == self._counter else 0.0
        self._counter = counter
        return self.duration

    def get_duration(self, counter: object) -> float:
        return self.duration if counter == self._counter else 0.0


class ProcessWatchdog:
    """Watches a process of the same machine that sends a message at least every second.

    A process that is silent but uses CPU time is only busy or starved, so it gets a longer timeout than one
    that is stopped, deadlocked or blocked on a device. Until its first message, only the shorter one applies.
    """

    def __init__(self, name: str) -> None:
        self.name = name
        self.message_count = 0
        self.inactivity = SilenceTimer()
        self.silence = SilenceTimer()

    @property
    def is_hung(self) -> bool:
        return self.silence.duration >= RESTART_TIMEOUT_S

    def update_timers(self, cpu_time: float, elapsed_s: float) -> None:
        elapsed_s = min(elapsed_s, MAX_TICK_S)
        self.inactivity.update_counter((self.message_count, cpu_time), elapsed_s)
        self.silence.update_counter(self.message_count or -cpu_time, elapsed_s)

    def describe_problem(self) -> str:
        if self.inactivity.duration >= INACTIVITY_TIMEOUT_S:
            return f"the {self.name} process has not run for over {INACTIVITY_TIMEOUT_S:g} s"
        if self.silence.duration >= SILENCE_TIMEOUT_S:
            return f"the {self.name} process has not answered for over {SILENCE_TIMEOUT_S:g} s"
        return ""
