"""Refuses a result of `functools.cache` that a failover would change, such as a copy of trained weights.

A new leader's caches are empty, which is harmless if the functions return the same results again. So a state
has a checksum of each result that a step has cached, and the new leader compares its own before it commits.
"""

import functools
import hashlib
import zlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.errors import TaskError
from gpsl.model.checks.access_paths import iterate_code_objects
from gpsl.model.checks.cached_calls import list_cached_results
from gpsl.model.checks.code_patterns import is_result_unread
from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.object_kinds import is_user_module
from gpsl.model.state.addresses import list_addresses
from gpsl.model.state.attributes import try_encode
from gpsl.model.state.namespaces import is_plain_data

MAX_RESULT_COUNT = 128
"""Of one function. A larger cache is listed only once, because a listing would slow every step."""
MAX_WATCHED_ARRAY_BYTES = 2**16
"""Of one result. A NumPy array has no version counter, so each save reads its content."""
TREE_KEY = "cached_results"
_PROCESS_NAMES = frozenset({"time", "time_ns", "monotonic", "perf_counter", "getpid", "fileno"})
"""A function that calls one of these serves a log, and has another result in each process."""
_ARGUMENT_TYPES = (int, float, str, bytes, type(None), type, torch.dtype, torch.device, np.generic)

_Array = torch.Tensor | np.ndarray
_Checksums = dict[str, bytes]
"""By a description of the arguments."""


class _HashedResult(NamedTuple):
    key: object
    call: str
    checksum: bytes
    numbers: list[object]


class _Cache:
    def __init__(self, function: Any) -> None:
        self.function = function
        self.initial_keys = set(list_cached_results(function))
        """Every process has these, from the Task's constructor and model builders."""
        self.statistics: object = None
        self.was_large = False
        """Whether it had more than `MAX_RESULT_COUNT` results at the last save."""
        self.results: dict[object, tuple[object, str | None]] = {}
        """By key, each result of the last save, with its key in `checksums` if it has one."""
        self.checksums: _Checksums = {}
        self.versions: dict[object, list[tuple[_Array, int]]] = {}
        """By key, the arrays of each hashed result, with their versions at that time."""

    def discard_changed_hashes(self) -> bool:
        """Mark each result that a step has changed in place as unhashed. Return whether there was one."""
        keys = [key for key, pairs in self.versions.items() if any(_read_version(x) != v for x, v in pairs)]
        for key in keys:
            self.results[key] = self.results[key][0], None
            del self.versions[key]
        return bool(keys)


class CachedResults:
    def __init__(self, task: object, halves: Sequence[torch.nn.Module], step_code: CodeSearch) -> None:
        self._task, self._halves = task, halves
        functions = [x for x in step_code.objects.values() if _is_user_cache(x, type(task))]
        functions = [x for x in functions if not is_result_unread(_list_names(x, step_code), step_code.codes)]
        self._caches = {
            f"{i} {_get_name(x)}": _Cache(x) for i, x in enumerate(sorted(functions, key=_get_name))
        }
        self._has_clearing_code = "cache_clear" in step_code.list_all_uses()

    def begin_attempt(self, tree: dict[str, Any]) -> None:
        """Empty each cache that has a result of a discarded step, or of another instance."""
        for name, cache in self._caches.items():
            cache.checksums = dict(tree.get(TREE_KEY, {}).get(name, {}))
            cache.statistics, cache.results, cache.versions, cache.was_large = None, {}, {}, False
            results = self._list_late_results(cache)
            if any(cache.checksums.get(x.call) != x.checksum for x in self._hash_results(results)):
                cache.function.cache_clear()
            else:
                cache.results = {key: (x, None) for key, x in results.items()}

    def save_checksums(self) -> dict[str, Any]:
        """Return the entry of a tree. Raise `TaskError` if a result differs from an earlier leader's."""
        for cache in self._caches.values():
            statistics = cache.function.cache_info()
            is_changed = cache.discard_changed_hashes() or cache.statistics != statistics[1:]
            is_large = statistics.currsize > MAX_RESULT_COUNT
            if (is_changed or self._has_clearing_code) and not (is_large and cache.was_large):
                self._update_checksums(cache)
            cache.statistics, cache.was_large = statistics[1:], is_large
        checksums = {name: cache.checksums for name, cache in self._caches.items() if cache.checksums}
        return {TREE_KEY: checksums} if checksums else {}

    def _update_checksums(self, cache: _Cache) -> None:
        previous, results = cache.results, self._list_late_results(cache)
        results = dict(sorted(results.items(), key=lambda item: item[0] not in previous)[:MAX_RESULT_COUNT])
        kept = {key: entry for key, entry in previous.items() if results.get(key, cache) is entry[0]}
        for key in previous.keys() - kept.keys():
            cache.checksums.pop(previous[key][1] or "", None)
        cache.versions = {key: pairs for key, pairs in cache.versions.items() if key in kept}
        cache.results = {key: kept.get(key, (result, None)) for key, result in results.items()}
        unhashed = {key: result for key, (result, call) in cache.results.items() if call is None}
        is_stable = not self._has_clearing_code
        cache.results |= {key: (x, "") for key, x in unhashed.items() if is_stable or key in kept}
        for key, call, checksum, numbers in self._hash_results(unhashed):
            if cache.checksums.get(call, checksum) != checksum and key not in kept:
                raise TaskError(
                    f"the cached function {_get_name(cache.function)} has another result than before a "
                    "failover, which empties its cache; keep that result in an attribute, as "
                    "functools.cached_property does"
                )
            if is_stable or key in kept:  # A result that each step discards is no state.
                cache.results[key] = unhashed[key], call
                cache.checksums[call] = checksum
                cache.versions[key] = [(x, _read_version(x)) for x in _select_watched_arrays(numbers)]

    def _list_late_results(self, cache: _Cache) -> dict[object, object]:
        results = list_cached_results(cache.function).items()
        return {key: result for key, result in results if key not in cache.initial_keys}

    def _hash_results(self, results: dict[object, object]) -> Iterator[_HashedResult]:
        """Yield an item for each result that has numbers of its own."""
        if not results:
            return
        get_names = functools.cache(
            lambda: {x: n for n, x in list_addresses(self._task, self._halves).items()}
        )
        for key, result in results.items():
            arguments = [
                repr(x)
                if isinstance(x, _ARGUMENT_TYPES)
                else ""
                if type(x) is object
                else get_names().get(id(x))
                for x in tree_leaves(key)
            ]
            numbers = [] if None in arguments else self._list_numbers(result)
            if numbers and (content := try_encode(numbers)):
                yield _HashedResult(key, str(arguments), hashlib.sha256(content).digest()[:16], numbers)

    def _list_numbers(self, result: object) -> list[object]:
        """Omit the model's own tensors, which a restore covers, and a list of numbers, which may be a log."""
        if isinstance(result, torch.nn.Module):
            result = result.state_dict()
        elif is_user_module(type(result).__module__, type(self._task)) and hasattr(result, "__dict__"):  # type: ignore[arg-type]
            result = vars(result)
        leaves = [x for x in tree_leaves(result) if is_plain_data(x)]
        if isinstance(result, int | float | np.number | tuple) and not any(map(torch.is_tensor, leaves)):
            return leaves
        if not (arrays := [x for x in leaves if isinstance(x, torch.Tensor | np.ndarray)]):
            return []
        tensors = (x for half in self._halves for x in (*half.parameters(), *half.buffers()))
        storages = {x.untyped_storage() for x in tensors if is_plain_data(x)}
        return [x for x in arrays if not (torch.is_tensor(x) and x.untyped_storage() in storages)]


def _select_watched_arrays(numbers: list[object]) -> list[_Array]:
    tensors = [x for x in numbers if isinstance(x, torch.Tensor) and not x.is_inference()]
    arrays = [x for x in numbers if isinstance(x, np.ndarray)]
    return [*tensors, *(arrays if sum(x.nbytes for x in arrays) <= MAX_WATCHED_ARRAY_BYTES else ())]


def _read_version(array: _Array) -> int:
    """Return a number that an in-place change of `array` changes."""
    return array._version if isinstance(array, torch.Tensor) else zlib.crc32(array.tobytes())


def _is_user_cache(value: Any, task_class: type) -> bool:
    if type(value) is not functools._lru_cache_wrapper or not is_user_module(value.__module__, task_class):
        return False
    codes = iterate_code_objects(getattr(value.__wrapped__, "__code__", None))
    return not any(_PROCESS_NAMES.intersection(code.co_names) for code in codes)


def _list_names(function: object, step_code: CodeSearch) -> set[str]:
    namespaces = step_code.namespaces.values()
    return {name for x in namespaces for name, value in list(x.values.items()) if value is function}


def _get_name(function: object) -> str:
    return getattr(function, "__qualname__", "")
