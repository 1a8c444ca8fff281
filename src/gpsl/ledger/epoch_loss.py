"""What an epoch lacks of the samples that its run's clients are known to hold."""

from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from gpsl.deciles import DECILE_COUNT, assign_size_deciles


class EpochLoss(msgspec.Struct, frozen=True):
    epoch: int
    registered_by_size_decile: list[int]
    """The clients' holdings, smallest clients first."""
    dropped_by_size_decile: list[int]
    unknown_client_count: int
    """The absent clients that never reported a sample count. The other fields omit their samples."""

    @classmethod
    def from_counts(
        cls,
        epoch: int,
        max_sample_counts: NDArray[np.int64],
        dropped: NDArray[np.int64],
        unknown_client_count: int,
    ) -> Self:
        """`max_sample_counts` and `dropped` are indexed by client."""
        deciles = assign_size_deciles(max_sample_counts)
        registered_sums, dropped_sums = (
            [int(counts[deciles == decile].sum()) for decile in range(DECILE_COUNT)]
            for counts in (max_sample_counts, dropped)
        )
        return cls(epoch, registered_sums, dropped_sums, unknown_client_count)

    @property
    def dropped_samples(self) -> int:
        return sum(self.dropped_by_size_decile)

    @property
    def is_complete(self) -> bool:
        return not (self.dropped_samples or self.unknown_client_count)

    def __str__(self) -> str:
        registered = sum(self.registered_by_size_decile)
        text = (
            f"epoch index {self.epoch} lacks {self.dropped_samples:,} of {registered:,} registered samples "
            f"({_format_share(self.dropped_samples, registered)})"
        )
        if self.unknown_client_count:
            text += f", and those of {self.unknown_client_count:,} clients of unknown size"
        counts = zip(self.dropped_by_size_decile, self.registered_by_size_decile, strict=True)
        shares = ", ".join(
            f"{decile}: {_format_share(dropped, total)}"
            for decile, (dropped, total) in enumerate(counts, 1)
            if dropped
        )
        return text + (shares and f"; by client size decile (1 is the smallest): {shares}")


def _format_share(count: int, total: int) -> str:
    return f"{100 * count / max(total, 1):.3g}%"
