"""The commands that seal and commit windows."""

from gpsl.ledger.commands.base import BaseCommand
from gpsl.settings import WindowSchedule


class CommitWindow(BaseCommand, frozen=True, tag="CommitWindow"):
    window: int
    attempt: int
    step_count: int
    samples_digest: bytes
    """SHA-256 of the window's clients (uint16) followed by its positions (uint32), in slot order."""
    weights_digest: bytes
    state_digest: bytes
    mean_loss: float
    requested_at: float
    """The Unix time of the window's first forward request in this attempt."""
    schedule: WindowSchedule | None = None
    """Replaces the schedule for the windows that are not planned yet. None leaves it unchanged."""
    planned_steps: int = 0
    """The last step of the planned windows. Up to it, the slots of this window's substitutes are holes."""
    max_substitute_rounds: int | None = 64
    """`gpsl.sampling.substitution.MAX_ROUNDS`. `decode_record` sets None, for no limit, before format 5."""
    row_checksum: int | None = None
    """`compute_row_checksum` of the rows as the row store returned them. None if it did not supply them."""
    skips_void_slots: bool = False
    """Set for a window without a backward phase. Before format 6, such a window had substitutes too."""
    evaluated_step: int | None = None
    """The checkpoint under evaluation, which may become the best, or 0. None before format 7, in which only
    early stopping kept its best checkpoint from `keep_checkpoints`."""
    state_parts: tuple[bytes, ...] = ()
    """The distinct blobs that the blob `state_digest` refers to. The entry adds a reference to each."""
    first_checksum_offset: int = 0
    """The offset that `row_checksum` gives to the window's first row."""
    logged_values: dict[str, float] = {}
    """By name, the mean of what `Task.log_value` has received in these steps."""


class RescaleGradients(BaseCommand, frozen=True, tag="RescaleGradients"):
    """Sets the fixed-point units of the weight gradients, because the next window's sum was out of range.

    A client that leaves before that window commits voids it, since the window's samples then differ.
    """

    exponents: tuple[int, ...]


class SealWindow(BaseCommand, frozen=True, tag="SealWindow"):
    """Fixes the rows and the inputs of the first unsealed window, before its gradient sum can be read."""

    window_index: int
    attempt: int
    step_count: int
    input_checksum: bytes
    """Of its activations and labels."""
    gradient_checksum: bytes
    """Of its last step's activation gradients, followed by that of the earlier ones."""


class UnsealWindows(BaseCommand, frozen=True, tag="UnsealWindows"):
    """No replica has read the sums of the windows from `first_window` on, and none can any more."""

    first_window: int


class DiscardSealedWindows(BaseCommand, frozen=True, tag="DiscardSealedWindows"):
    """Drops the samples of sealed windows, so that no later sum of this epoch contains one of them."""

    step: int
    positions: dict[int, list[int]]
    """By client. Their slots are holes."""
    kept_window_count: int = 0
    """This many of the oldest stay sealed."""

    @property
    def sample_count(self) -> int:
        return sum(map(len, self.positions.values()))
