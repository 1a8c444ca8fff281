"""Decides how many bytes the row store may keep on its disk, without I/O.

Rules:
- The store leaves a *reserve* of free space for the log and the model states. A full disk is a smaller store.
- If other files have taken half of the reserve, the gateways refuse writes, and the store deletes rows.
- After an error, the disk takes no rows until `RETRY_INTERVAL_S` has passed and a test write has succeeded.
"""

import logging
import sys

from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.messages import store_messages as local

logger = logging.getLogger(__name__)

RESERVED_BYTES = 2 * 2**30
RESERVED_STATE_COUNT, RESERVED_GROUPED_STATE_COUNT = 16, 4
"""With grouped commits, a replica holds the committed state, the next one, and two that await deletion."""
RETRY_INTERVAL_S = 30.0
MEASUREMENT_INTERVAL_S = 2.0
MIN_SPARE_BYTES = 2**26
"""With less free space beyond the reserve, the disk is reported as full."""


class DiskMonitor:
    def __init__(self, environment: Environment) -> None:
        self.error = ""
        self.limit_bytes = sys.maxsize
        """The size at which the store would reach the reserve."""
        self._environment = environment
        self._reserved_bytes = 0
        self._is_full = self._is_measuring = False
        self._retry_time = self._measurement_time = 0.0

    @property
    def problem(self) -> str:
        """Why the disk takes no further rows. Empty if it does."""
        return (
            self.error or self._is_full * f"its last {self._reserved_bytes:,} bytes are reserved for the log"
        )

    @property
    def capacity_bytes(self) -> int:
        """`limit_bytes`, or 0 before the first measurement and after an error."""
        return 0 if self.error or self.limit_bytes == sys.maxsize else self.limit_bytes

    def reserve_space(self, state_bytes: int, has_grouped_commits: bool) -> None:
        state_count = RESERVED_GROUPED_STATE_COUNT if has_grouped_commits else RESERVED_STATE_COUNT
        self._reserved_bytes = RESERVED_BYTES + state_count * state_bytes
        broadcast_command(self._environment, local.ReserveDiskSpace(self._reserved_bytes // 2))

    def report_error(self, detail: str) -> None:
        if not self.error:
            logger.warning("the disk of --prefetch-dir takes no rows for now: %s", detail)
        self.error, self._retry_time = detail, self._environment.get_time() + RETRY_INTERVAL_S

    def handle_tick(self) -> None:
        now = self._environment.get_time()
        if not self._is_measuring and now >= self._measurement_time and self._reserved_bytes:
            self._is_measuring, self._measurement_time = True, now + MEASUREMENT_INTERVAL_S
            tests_write = bool(self.error) and now >= self._retry_time
            self._environment.send_to_gateway(0, local.MeasureDisk(tests_write))

    def handle_gateway_restart(self) -> None:
        self._is_measuring = False

    def handle_measurement(self, event: local.DiskMeasured, written_bytes: int) -> int:
        """Return how many of the store's `written_bytes` must be deleted."""
        self._is_measuring = False
        if event.error:
            self.report_error(event.error)
            return 0
        if event.has_written and self._environment.get_time() >= self._retry_time:
            self.error = ""
        spare_bytes = event.free_bytes - self._reserved_bytes
        self.limit_bytes, self._is_full = max(0, written_bytes + spare_bytes), spare_bytes < MIN_SPARE_BYTES
        return min(written_bytes, -spare_bytes) if event.free_bytes < self._reserved_bytes // 2 else 0
