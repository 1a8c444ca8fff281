"""What the server-side steps of a window pass to the client-side update."""

from typing import NamedTuple

from gpsl.ledger.logged_values import ValueSums
from gpsl.replica.trainer.stale_update.loss_curvature import LossCurvature


class WindowPosition(NamedTuple):
    completed_steps: int
    """The number of steps before the window."""
    step_count: int
    delay_windows: int
    """The number of updates that its client-side weights lack."""

    @property
    def is_exact(self) -> bool:
        return self.step_count == 1 and self.delay_windows == 0


class TrainedWindow(NamedTuple):
    """A window whose server-side steps have run."""

    number: int
    position: WindowPosition
    mean_loss: float
    loss_curvature: LossCurvature = LossCurvature()
    has_activation_gradient: bool = True
    """If False, the clients have received zeros, where the unsplit model has no gradients."""
    value_sums: ValueSums = {}  # noqa: RUF012
    """What `Task.log_value` has received."""
