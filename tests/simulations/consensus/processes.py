"""One of the processes of a replica, which a fault can stop while the others keep running."""


class Subprocess:
    def __init__(self, parent, scheduler):
        """`parent` is the whole replica. Its pauses and its end apply to this process too."""
        self.is_killed = False
        self._parent = parent
        self._scheduler = scheduler
        self._stopped_at = None
        self._pending_calls = []

    @property
    def is_stopped(self):
        return self._stopped_at is not None

    def get_cpu_time(self):
        return self._stopped_at if self.is_stopped else self._scheduler.now

    def stop(self):
        self._stopped_at = self.get_cpu_time()

    def resume(self):
        self._parent.run_event(self._run_pending_calls, ())

    def call(self, callback, *arguments):
        if self.is_stopped:
            self._pending_calls.append((callback, arguments))
        elif not self.is_killed:
            callback(*arguments)

    def run_event(self, callback, arguments):
        self._parent.run_event(self.call, (callback, *arguments))

    def schedule(self, delay, callback, *arguments):
        self._parent.schedule(delay, self.call, callback, *arguments)

    def _run_pending_calls(self):
        calls, self._pending_calls, self._stopped_at = self._pending_calls, [], None
        for callback, arguments in calls:
            self.call(callback, *arguments)
