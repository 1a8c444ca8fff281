"""`gpsl`, in which the run's steps decide when the changes of the timetable occur.

The run pauses at each of `PAUSE_STEPS`. The next off period starts in that pause, and the run resumes while
the period lasts. The periods after the last pause never start.
"""

import asyncio
from types import SimpleNamespace

from gpsl.cli.main import main
from gpsl.simulation import faults, launcher

PAUSE_STEPS = [10, 30]
OFF_DURATION_S = 2


class SteppedInjector(faults.FaultInjector):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._pause_steps = list(PAUSE_STEPS)
        faults.asyncio = SimpleNamespace(**vars(asyncio) | {"sleep": self._wait_for_change})

    def get_pause_step(self):
        return next(iter(self._pause_steps), None)

    async def _wait_for_change(self, delay_s):
        if self.off_clients == {0}:  # The period at the start precedes every step.
            await asyncio.sleep(delay_s)
        elif self.off_clients:
            del self._pause_steps[0]
            await self.resume_run()
            await asyncio.sleep(OFF_DURATION_S)
        elif self._pause_steps:
            await self._cluster.operator.wait_for_step(self._pause_steps[0])
        else:
            await asyncio.Event().wait()


if __name__ == "__main__":
    launcher.FaultInjector = SteppedInjector
    main()
