"""Lists and copies the calls whose results a `functools.lru_cache` function holds.

Only CPython's garbage collector exposes the cache, with the keys of `functools._make_key`.
"""

import functools
import gc
from typing import Any


def list_cached_results(function: Any) -> dict[object, object]:
    """Return the results by cache key. Unlike a call, this does not change the order of eviction."""
    referents = gc.get_referents(function)
    cache = _get_cache(function, referents)
    if function.cache_parameters()["maxsize"] is None:
        return dict(cache)
    link_types = set(map(type, cache.values()))
    items = [x for x in referents[1:] if type(x) is not type or x not in link_types][: 2 * len(cache)]
    return dict(zip(items[::2], items[1::2], strict=True))


def _get_cache(function: Any, referents: list[Any]) -> dict[Any, object]:
    """A bounded cache's keys and results precede its dictionary, and the wrapper's attributes follow it."""
    return [item for item in referents if type(item) is dict and item is not vars(function)][-1]


def list_cached_calls(function: Any) -> dict[object, functools.partial[object]]:
    """Return, by cache key, the call of `function` that returns that entry."""
    referents = gc.get_referents(function)
    cache = _get_cache(function, referents)
    keyword_marker = [item for item in referents if type(item) is object][-1]
    is_typed, calls = function.cache_parameters()["typed"], {}
    for key in cache:
        items = list(key) if type(key) is tuple else [key]
        marker_indices = (index for index, item in enumerate(items) if item is keyword_marker)
        positional_count = next(marker_indices, len(items) // (1 + is_typed))
        pairs = items[positional_count + 1 :]
        if is_typed:  # The type of each argument follows the keyword pairs.
            pairs = pairs[: max(0, len(pairs) - positional_count) // 3 * 2]
        keywords = dict(zip(pairs[::2], pairs[1::2], strict=True))
        calls[key] = functools.partial(function, *items[:positional_count], **keywords)
    return calls


def copy_cache(function: Any) -> Any:
    """Return an independent cache with the results of `function`. The wrapped function is not called."""
    results, pending_results = list_cached_results(function), list[object]()

    @functools.wraps(function.__wrapped__)
    def call_function(*args: Any, **kwargs: Any) -> object:
        return pending_results.pop() if pending_results else function.__wrapped__(*args, **kwargs)

    copy: Any = functools.lru_cache(**function.cache_parameters())(call_function)
    for key, call in list_cached_calls(function).items():
        pending_results[:] = [results[key]]
        copy(*call.args, **call.keywords)
    pending_results.clear()
    copy.__wrapped__ = function.__wrapped__
    return copy
