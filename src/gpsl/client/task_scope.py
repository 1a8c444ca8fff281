"""Runs a client's Task as a script would: without a running event loop, in a working directory of its own.

The Task runs on the thread of the client's event loop, which is blocked meanwhile. Hiding that loop lets the
Task call `asyncio.run`, and costs no thread switch. See journal/decisions/process-lifetime.md.
"""

import asyncio
import contextlib
import inspect
from collections.abc import Callable, Generator
from types import GeneratorType, MethodType
from typing import Any, TypeVar

T = TypeVar("T")


def call_with_running_loop(loop: asyncio.AbstractEventLoop | None, function: Callable[[], T]) -> T:
    """Call `function` while `asyncio.get_running_loop` returns `loop`, or raises if that is None."""
    previous_loop = asyncio._get_running_loop()
    asyncio._set_running_loop(loop)
    try:
        return function()
    finally:
        asyncio._set_running_loop(previous_loop)


def call_task_code(scope: contextlib.AbstractContextManager[None], function: Callable[[], T]) -> T:
    with scope:
        return call_with_running_loop(None, function)


class TaskScopeProxy:
    """Applies `call_task_code` to each method of `target`, and to each step of a returned generator."""

    def __init__(self, target: object, scope: contextlib.AbstractContextManager[None]) -> None:
        self._target = target
        self._scope = scope

    def __getattr__(self, name: str) -> Any:
        if not isinstance(attribute := getattr(self._target, name), MethodType):
            return attribute

        def call_method(*arguments: Any, **options: Any) -> Any:
            result = call_task_code(self._scope, lambda: attribute(*arguments, **options))
            return self._iterate_steps(result) if isinstance(result, GeneratorType) else result

        def create_generator(*arguments: Any, **options: Any) -> Any:
            return self._iterate_steps(attribute(*arguments, **options))

        wrapper = create_generator if inspect.isgeneratorfunction(attribute) else call_method
        setattr(self, name, wrapper)  # Later lookups skip `__getattr__`.
        return wrapper

    def _iterate_steps(self, steps: Generator[None, None, T]) -> Generator[None, None, T]:
        with contextlib.closing(steps):
            try:
                while True:
                    yield call_task_code(self._scope, steps.__next__)
            except StopIteration as stop:
                result: T = stop.value
                return result
