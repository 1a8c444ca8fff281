"""Tests whether a counter, an average or a log affects a pass, by replacing it with an unknown value."""

import contextlib
import functools
import json
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn

MAX_CONDITION_COUNT = 5
"""In one pass. Each combination of their outcomes takes a pass."""
_STATISTIC_NAMES = ("mean", "median", "std", "var", "min", "max", "sum", "percentile", "quantile")
_LOG_MODULE_PREFIXES = ("tensorboardX.", "torch.utils.tensorboard.")


class Conditions:
    """The outcomes of one pass's conditions on unknown values. Successive passes take every combination."""

    def __init__(self) -> None:
        self.outcomes: list[bool] = []
        self.count = 0

    def take_outcome(self) -> bool:
        self.count += 1
        if self.count > MAX_CONDITION_COUNT:
            raise TypeError(f"the pass has more than {MAX_CONDITION_COUNT} conditions on changing values")
        if self.count > len(self.outcomes):
            self.outcomes.append(False)
        return self.outcomes[self.count - 1]

    def select_next_combination(self) -> bool:
        """Return False after the last one."""
        self.count = 0
        while self.outcomes:
            if not self.outcomes.pop():
                self.outcomes.append(True)
                return True
        return False


class WriteOnlyValue:
    """Accepts updates, formatting and conditions. Arithmetic yields this object, and any other use raises."""

    def __init__(self, conditions: Conditions) -> None:
        self._conditions, self.is_read = conditions, False

    def _update(self, *_: object, **__: object) -> Any:
        return self

    def _compare(self, *_: object) -> Any:
        self.is_read = True
        return self

    def _ignore(self, *_: object) -> None:
        pass

    def _refuse(self, *_: object) -> NoReturn:
        self.is_read = True
        raise TypeError("the value is read")

    __add__ = __sub__ = __mul__ = __truediv__ = __floordiv__ = __mod__ = __pow__ = _update
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __rpow__ = __neg__ = __abs__ = __round__ = _update
    __getitem__ = add_ = copy_ = detach = item = lerp_ = mul_ = sub_ = _update
    __setitem__ = __delitem__ = add = append = clear = extend = _ignore
    pop = popleft = _update
    __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = _compare
    __contains__ = __iter__ = __len__ = __next__ = _refuse

    def __array_function__(self, function: Any, _: object, arguments: Any, options: dict[str, Any]) -> Any:
        """A statistic of NumPy is unknown too. Other functions convert this object as they do by default."""
        if function.__name__ in _STATISTIC_NAMES and "out" not in options:
            return self
        return function._implementation(*arguments, **options)

    def __bool__(self) -> bool:
        self.is_read = True
        return self._conditions.take_outcome()

    def __int__(self) -> int:
        """A log writer converts its step number, and returns nothing to the pass."""
        if not sys._getframe(1).f_globals.get("__name__", "").startswith(_LOG_MODULE_PREFIXES):
            self._refuse()
        return 0

    def __hash__(self) -> int:
        self._refuse()

    def __format__(self, _: str) -> str:
        return repr(self)

    def __repr__(self) -> str:
        return "<model check>"


@contextlib.contextmanager
def shadow_conversions(namespaces: Iterable[dict[str, Any]]) -> Iterator[None]:
    """In the code with these globals, let `len` or `int` of a `WriteOnlyValue` be that value.

    The built-in functions must return a number. In any code, JSON formats such a value as `repr` does.
    """

    def convert(function: Callable[..., object], *arguments: object, **options: object) -> object:
        is_unknown = arguments and type(arguments[0]) is WriteOnlyValue
        return arguments[0] if is_unknown else function(*arguments, **options)

    def encode_object(encoder: json.JSONEncoder, value: object) -> object:
        return repr(value) if type(value) is WriteOnlyValue else encode_default(encoder, value)

    encode_default = json.JSONEncoder.default
    with contextlib.ExitStack() as stack:
        json.JSONEncoder.default = encode_object  # type: ignore[method-assign, assignment]
        stack.callback(setattr, json.JSONEncoder, "default", encode_default)
        for namespace in namespaces:
            for function in (
                x for x in (len, sum, min, max, sorted, int, float) if x.__name__ not in namespace
            ):
                namespace[function.__name__] = functools.partial(convert, function)
                stack.callback(namespace.pop, function.__name__, None)
        yield
