"""Refuses a dataset method that changes a value which the Task's server side reads.

A replica has its own instance of the Task and calls no dataset method, so it would train without the change.
"""

import contextlib
import functools
import inspect
from collections.abc import Callable, Iterator
from importlib import import_module

from gpsl.errors import TaskRuleError
from gpsl.model.checks.value_snapshot import ValueSnapshot
from gpsl.model.randomness import save_generators
from gpsl.model.task import Task
from gpsl.model.task_modules import TASK_MODULES
from gpsl.source_code import SERVER_VALUE_CHANGE

CHECKED_LOAD_COUNT = 8
"""The number of sample loads that are checked. A check takes two snapshots, which is too slow for every
step."""
_DATASET_METHODS = ("load_dataset", "load_validation_dataset", "get_sample_ids")
_SERVER_METHODS = [
    name for name, value in vars(Task).items() if callable(value) and name not in _DATASET_METHODS
]
_violations: dict[type, str] = {}
"""By Task class. A later call may assign the same value, so a violation lasts as long as the process."""


class ServerValueGuard:
    def __init__(self, task: Task) -> None:
        self._task = task
        self._module_names = {
            *(file.module_name for file in TASK_MODULES.get_code(task.training_settings.task).files),
            *(cls.__module__ for cls in type(task).__mro__ if cls not in Task.__mro__),
        }
        self._prepared_methods: set[str] = set()
        self._load_count = 0
        self.call_count = 0
        """Of all dataset methods."""

    def fill_shared_caches(self) -> None:
        """Do now what precedes the first call of each dataset method."""
        for method_name in filter(self._is_overridden, _DATASET_METHODS):
            self._fill_shared_caches(method_name)

    def _is_overridden(self, method_name: str) -> bool:
        return getattr(getattr(self._task, method_name), "__func__", None) is not getattr(Task, method_name)

    @contextlib.contextmanager
    def forbid_changes(self, method_name: str) -> Iterator[None]:
        """Raise `TaskRuleError` if the block, which calls the dataset method `method_name`, changes one."""
        self.check_violation()
        self.call_count += 1
        if not self._is_overridden(method_name):
            yield
            return
        self._fill_shared_caches(method_name)
        try:
            with self._record_violation(method_name):
                yield
        finally:
            self.check_violation()

    def watch_sample_load(self) -> contextlib.AbstractContextManager[None]:
        """Check the first loads. `check_violation` raises later, so that no sample counts as unreadable."""
        self._load_count += 1
        if self._load_count > CHECKED_LOAD_COUNT:
            return contextlib.nullcontext()
        return self._record_violation("a dataset's __getitem__ or load_batch")

    @contextlib.contextmanager
    def _record_violation(self, method_name: str) -> Iterator[None]:
        earlier = self._take_snapshot()
        caches = [(cache, getter, set(cache)) for cache, getter in earlier.list_caches()]
        try:
            yield
        finally:
            with contextlib.ExitStack() as stack:
                for cache, getter, keys in caches:
                    entries = {key: cache.pop(key) for key in list(cache) if key not in keys}
                    stack.callback(cache.update, entries)
                    stack.callback(save_generators())
                    if not all(self._is_reproducible(cache, getter, *entry) for entry in entries.items()):
                        cache.update(entries)
                later = self._take_snapshot()
            expressions = later.list_changes(earlier) or [
                later.values[key].expression
                for key, call in later.cached_calls.items()
                if key not in earlier.cached_calls and self._has_changed_result(call)
            ]
            if expressions:
                _violations[type(self._task)] = (
                    f"{method_name} changed {', '.join(expressions)}, {SERVER_VALUE_CHANGE}. The replicas "
                    "never call it, so they would train without that change; set the value in __init__, "
                    "for example from the [task] table"
                )

    def _is_reproducible(
        self, cache: dict[object, object], getter: Callable[..., object], key: object, value: object
    ) -> bool:
        """Return whether `getter` stores `value` in `cache` from `key` alone, as it would on a replica."""
        with contextlib.suppress(Exception):
            getter(*(key if isinstance(key, tuple) else [key]))
            return ValueSnapshot(self._task, [], self._module_names).has_equal_content(cache.pop(key), value)
        return False

    def _has_changed_result(self, call: functools.partial[object]) -> bool:
        """Return whether a new cache entry differs from the result that its function repeatably computes."""
        function = inspect.unwrap(call.func, stop=lambda wrapped: wrapped is not call.func)
        compute_result = functools.partial(function, *call.args, **call.keywords)
        is_equal = ValueSnapshot(self._task, [], self._module_names).has_equal_content
        with contextlib.ExitStack() as stack, contextlib.suppress(Exception):
            stack.callback(save_generators())
            result = compute_result()
            return not is_equal(result, call()) and is_equal(result, compute_result())
        return False

    def check_violation(self) -> None:
        if violation := _violations.get(type(self._task)):
            raise TaskRuleError(violation)

    def _take_snapshot(self) -> ValueSnapshot:
        return ValueSnapshot(self._task, _SERVER_METHODS, self._module_names)

    def _fill_shared_caches(self, method_name: str) -> None:
        """Import the method's modules, and call the getters that both sides use, as a replica does too."""
        if method_name in self._prepared_methods:
            return
        self._prepared_methods.add(method_name)
        restore_generators = save_generators()
        getters = ValueSnapshot(self._task, [method_name], self._module_names, import_module).getters
        for key, getter in self._take_snapshot().getters.items():
            if key in getters:
                with contextlib.suppress(Exception):  # The method reports it.
                    getter()
        restore_generators()
