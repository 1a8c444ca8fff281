"""Collects the values of `Task.log_value` until their window has trained."""

import torch

from gpsl.errors import TaskError
from gpsl.ledger.logged_values import MAX_LOGGED_NAME_COUNT, MAX_LOGGED_NAME_LENGTH, ValueSums


class ValueLog:
    def __init__(self) -> None:
        self._is_recording = False
        """Only the instance that trains records values. The others only check them."""
        self._values: dict[str, list[torch.Tensor | float]] = {}

    def start_recording(self) -> None:
        """Discard the values of the steps that have not committed."""
        self._is_recording, self._values = True, {}

    def add_value(self, name: str, value: torch.Tensor | float) -> None:
        if name not in self._values:
            self._check_name(name)
            self._values[name] = []
        try:
            # Reading a tensor would wait for its device.
            number = value.detach().reshape(()).clone() if isinstance(value, torch.Tensor) else float(value)
        except (RuntimeError, TypeError, ValueError):
            raise TaskError(f"log_value({name!r}) needs a number, or a tensor with one element") from None
        if self._is_recording:
            self._values[name].append(number)

    def take_sums(self) -> ValueSums:
        """Return each name's sum and count since the last call."""
        sums = {
            name: (sum(map(float, values)), len(values)) for name, values in self._values.items() if values
        }
        for values in self._values.values():
            values.clear()
        return sums

    def _check_name(self, name: str) -> None:
        if not (isinstance(name, str) and name.isprintable() and 0 < len(name) <= MAX_LOGGED_NAME_LENGTH):
            raise TaskError(f"log_value needs a name of 1 to {MAX_LOGGED_NAME_LENGTH} printable characters")
        if len(self._values) >= MAX_LOGGED_NAME_COUNT:
            raise TaskError(f"log_value({name!r}) exceeds the limit of {MAX_LOGGED_NAME_COUNT} names")
