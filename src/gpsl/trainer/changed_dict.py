"""Detects that code reads a changed entry of a dict, also by a computed key."""

from collections.abc import Iterator
from typing import Any

from gpsl.errors import TaskError
from gpsl.model.attributes import try_encode


class ChangedDict(dict[Any, Any]):
    """A shallow copy of `current` that raises `error` for any read whose result differs in `initial`."""

    def __init__(self, current: dict[Any, Any], initial: dict[Any, Any], error: TaskError) -> None:
        super().__init__(current)
        self._error, self._toggled_keys = error, current.keys() ^ initial.keys()
        self._changed_keys = self._toggled_keys | {
            key
            for key in current.keys() & initial.keys()
            if try_encode(current[key]) != try_encode(initial[key])
        }

    def copy_unchecked(self) -> dict[Any, Any]:
        return dict(super().items())

    def _check_read(self, is_changed: object) -> None:
        if is_changed:
            raise self._error

    def __getitem__(self, key: Any) -> Any:
        self._check_read(key in self._changed_keys)
        return super().__getitem__(key)

    def get(self, key: Any, default: Any = None, /) -> Any:
        return self[key] if key in self else default

    def __contains__(self, key: object) -> bool:
        self._check_read(key in self._toggled_keys)
        return super().__contains__(key)

    def __iter__(self) -> Iterator[Any]:
        """With this override, `dict(self)` and `**self` use `keys` and `__getitem__`."""
        self._check_read(self._toggled_keys)
        return super().__iter__()

    def __len__(self) -> int:
        return len(self.keys())

    def keys(self) -> Any:
        self._check_read(self._toggled_keys)
        return super().keys()

    def values(self) -> Any:
        self._check_read(self._changed_keys)
        return super().values()

    def items(self) -> Any:
        self._check_read(self._changed_keys)
        return super().items()
