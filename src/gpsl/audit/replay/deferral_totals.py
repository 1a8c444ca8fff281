"""Adds up each client's deferrals in one epoch, as fractions of the samples that remained when they began."""

MAX_TOTAL_FRACTION = 0.2


class DeferralTotals:
    def __init__(self) -> None:
        self.kept_rows = 0
        """The rows that the returns so far have kept."""
        self._totals: dict[int, float] = {}
        self._starts: dict[int, tuple[int, int]] = {}

    def begin_deferral(self, client: int, first_row: int, pool_size: int) -> None:
        """A deferral in progress continues."""
        self._starts.setdefault(client, (first_row, max(pool_size, 1)))

    def add_fraction(self, client: int, fraction: float) -> None:
        self._totals[client] = self._totals.get(client, 0.0) + fraction

    def get_total(self, client: int, stop_row: int) -> float:
        first_row, pool_size = self._starts.get(client, (stop_row, 1))
        return self._totals.get(client, 0.0) + (stop_row - first_row) / pool_size

    def end_deferral(self, client: int, stop_row: int) -> None:
        self._totals[client] = self.get_total(client, stop_row)
        self._starts.pop(client, None)
