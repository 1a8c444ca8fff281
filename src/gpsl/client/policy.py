"""A clinic's own rules, from `gpsl client --policy FILE`. No run can override them."""

from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta

from gpsl.errors import ConfigurationError
from gpsl.processes import count_usable_cores
from gpsl.settings import PositiveInt, RunSettings, Table, load_toml
from gpsl.training_hours import TrainingHours, check_hours

TaskSource = Literal["local", "approved", "signed"]


class PolicyError(ConfigurationError):
    """The clinic's policy forbids what a run asks for. The leader sees the message."""


class ClientPolicy(Table, frozen=True):
    task_source: TaskSource = "local"
    """Which delivered packages may run: none, those that the clinic has approved, or all signed ones."""
    max_values_per_sample: PositiveInt | None = None
    """The limit on the activation and label values that one sample sends."""
    max_mbit_per_s: Annotated[float, Meta(ge=0.1, le=1e6)] | None = None
    """The limit on the upload, and on the download."""
    training_hours: Annotated[str, Meta(max_length=1000)] = ""
    time_zone: Annotated[str, Meta(max_length=100)] = ""
    allows_row_storage: bool = True
    """Whether replicas may write its samples' activations, outputs and labels to a disk."""
    max_loader_processes: Annotated[int, Meta(ge=0)] = 32
    """The limit on the processes that load slow samples. There is at most one for each usable core."""

    def count_loader_processes(self) -> int:
        return min(self.max_loader_processes, count_usable_cores())

    def parse_hours(self) -> TrainingHours:
        return TrainingHours(self.training_hours, self.time_zone, table="")

    def check_settings(self, settings: RunSettings) -> None:
        """Refuse a run by its settings alone, before any download or load."""
        if row := settings.package and settings.package.row:
            self._check_value_count(row.value_count, row.description)

    def check_row(self, value_count: int, description: object, settings: RunSettings) -> None:
        """Raise `PolicyError` if rows of `value_count` values must not leave the client."""
        self._check_value_count(value_count, str(description))
        row = settings.package and settings.package.row
        if row and value_count > row.value_count:
            raise PolicyError(
                f"each sample would send {description}, but the package declares {row.description}"
            )

    def _check_value_count(self, value_count: int, description: str) -> None:
        if self.max_values_per_sample and value_count > self.max_values_per_sample:
            raise PolicyError(
                f"its policy has max_values_per_sample = {self.max_values_per_sample}, but each sample would "
                f"send {value_count} values: {description}"
            )


def load_policy(path: Path | None) -> ClientPolicy:
    policy = load_toml(path, ClientPolicy) if path else ClientPolicy()
    try:
        if policy.training_hours:
            check_hours(policy.training_hours, policy.time_zone, table="")
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from error
    return policy
