"""Refuses a client half in which one pass affects a later one. Each client takes other passes.

A cache of frozen weights or of constants passes, and so does a counter or a log that no pass reads.
"""

import contextlib
import functools
import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.client.checks.operator_trace import Location, OperatorTrace
from gpsl.client.checks.partition_check import has_other_outputs
from gpsl.client.checks.probe_model import ProbeModel
from gpsl.client.checks.write_only_value import Conditions, WriteOnlyValue, shadow_conversions
from gpsl.client.passes.row_selection import select_rows
from gpsl.errors import TaskError
from gpsl.model.object_kinds import is_module_namespace
from gpsl.model.randomness import sample_generators
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.state.mutable_state import MISSING, Change, MappingHolder, MutableState, has_equal_elements
from gpsl.model.task import Task

_ADVICE = "but each client takes other passes; move that layer to the server model"


def check_first_pass(probe: ProbeModel, weights: memoryview, later_weights: memoryview, pair: Any) -> None:
    """A pass must be that of a new module, after one with other samples and other trainable weights."""
    first, second = (select_rows(pair, 2, [row, row]) for row in (0, 1))
    runners: list[Callable[[memoryview, Any], Sequence[torch.Tensor]]] = []
    with contextlib.suppress(Exception):  # The step that uses such a sample reports it.
        row_gradients = probe.draw_row_gradients(later_weights, second)
        runners.append(functools.partial(probe.compute_values, row_gradients=row_gradients))
    if type(probe.model.task).load_validation_dataset is not Task.load_validation_dataset:
        runners.append(lambda *arguments: [probe.model.run_evaluation_pass(*arguments)])
    for run_pass in runners:
        try:
            probe.reset_state()
            expected = run_pass(later_weights, second)
            probe.reset_state()
            state = probe.record_state()
            run_pass(weights, first)
        except Exception:
            continue
        paths = sorted({change.path for change in state.list_changes()})
        if _has_other_values(functools.partial(run_pass, later_weights, second), expected):
            raise TaskError(
                f"the client model keeps state in {', '.join(paths[:3]) or 'an attribute'} that depends on "
                f"the samples or the trainable weights of an earlier pass, {_ADVICE}, or compute it in every "
                "pass"
            )


def has_random_cache(probe: ProbeModel, weights: memoryview, inputs: Any) -> bool:
    """Return whether the first pass draws random numbers that later passes use."""
    outputs = []
    try:
        for key in ((0, 0, 0), (1, 1, 0)):
            probe.reset_state()
            with torch.no_grad():
                probe.model.run_pass(weights, inputs, key)
                outputs.append(probe.model.run_pass(weights, inputs).clone())
    except Exception:  # Training reports it.
        return False
    return not has_equal_elements(*outputs)


def check_repeated_changes(probe: ProbeModel, weights: memoryview, inputs: Any) -> None:
    """No pass may depend on a value that every pass changes, even if it has no effect yet."""
    probe.reset_state()
    try:
        row_gradients = probe.draw_row_gradients(weights, inputs)
        probe.compute_values(weights, inputs, row_gradients)
        # The code around a cut may count for the server half. `check_split_model` covers it.
        state = probe.record_state(part.cut for part in list_model_parts(probe.model.module).values())
        expected = probe.compute_values(weights, inputs, row_gradients)
    except Exception:  # Training reports it.
        return
    conditions = Conditions()
    if not (changes := _replace_changing_values(state, conditions)):
        return

    def run_pass(namespaces: Iterable[dict[str, Any]] = ()) -> Sequence[torch.Tensor]:
        with shadow_conversions(namespaces):
            values = probe.compute_values(weights, inputs, row_gradients)
        if conditions.count:
            probe.model.check_weights(weights)
        return values

    is_read = _depends_on_values(state, changes, conditions, run_pass, expected)
    state.undo_changes()
    if is_read:  # The shadows come second, because they break a use of `int` or `float` as a type.
        conditions.outcomes.clear()
        user_globals = [holder.owner for holder in state.holders if is_module_namespace(holder.owner)]
        run_shadowed_pass = functools.partial(run_pass, user_globals)
        is_read = _depends_on_values(state, changes, conditions, run_shadowed_pass, expected)
        state.undo_changes()
    if is_read:
        paths = sorted({x.path for x in changes if x.after.is_read} or {x.path for x in changes})
        raise TaskError(
            f"the client model keeps state in an attribute: each pass changes and reads "
            f"{', '.join(paths[:3])}, {_ADVICE}"
        )


def _depends_on_values(
    state: MutableState,
    changes: list[Change],
    conditions: Conditions,
    run_pass: Callable[[], Sequence[torch.Tensor]],
    expected: Sequence[torch.Tensor],
) -> bool:
    """Run every branch on the values of `changes`. Extend `changes` by what is derived from them."""
    known_keys = {(x.holder, x.key) for x in (*state.list_changes(), *changes)}

    def replace_values() -> None:
        state.undo_changes()
        conditions.count = 0
        for change in changes:
            change.holder.write_value(change.key, change.after)

    def replace_derived_values() -> bool:
        derived = [
            x
            for x in state.list_changes()
            if (x.holder, x.key) not in known_keys
            and (conditions.count or any(type(leaf) is WriteOnlyValue for leaf in tree_leaves(x.after)))
        ]
        if any(not isinstance(x.holder, MappingHolder) or x.before is MISSING for x in derived):
            raise TypeError("a value that cannot be replaced depends on a changing value")
        known_keys.update((x.holder, x.key) for x in derived)
        changes.extend(x._replace(after=WriteOnlyValue(conditions)) for x in derived)
        return bool(derived)

    def trace_pass(inverted_test: Location | None = None) -> tuple[OperatorTrace, object]:
        """Also return the operators and the random state, or None for other values."""
        replace_values()
        with (trace := OperatorTrace(inverted_test)):
            values = run_pass()
        description = trace.list_live_calls(), sample_generators(torch.device("cpu"))
        return trace, description if all(map(has_equal_elements, expected, values)) else None

    with contextlib.suppress(Exception):
        while True:
            replace_values()
            if _has_other_values(run_pass, expected):
                return True
            has_derived_values, has_branches = replace_derived_values(), conditions.count > 0
            traces, tests = [], []
            while has_branches:
                trace, description = trace_pass()
                traces.append(description)
                if description is None or description != traces[0]:
                    return True
                tests.append((list(conditions.outcomes), trace.tests))
                has_derived_values |= replace_derived_values()
                has_branches = conditions.select_next_combination()
            # A test of a tensor that only some branches make may hide an effect. An assertion has none.
            for outcomes, locations in tests:
                for location in locations - set.intersection(*(x for _, x in tests)):
                    conditions.outcomes = list(outcomes)
                    with contextlib.suppress(AssertionError, ValueError, RuntimeError, FloatingPointError):
                        if trace_pass(location)[1] != traces[0]:
                            return True
                        has_derived_values |= replace_derived_values()
            conditions.outcomes = []
            if not has_derived_values:
                return False
    return True


def _has_other_values(
    run_pass: Callable[[], Sequence[torch.Tensor]], expected: Sequence[torch.Tensor]
) -> bool:
    try:
        return any(map(has_other_outputs, expected, run_pass()))
    except Exception:
        return True


def _replace_changing_values(state: MutableState, conditions: Conditions) -> list[Change]:
    """Return changes that replace each iterator and each changed value by a `WriteOnlyValue`."""
    keys, owner_ids = set(), set()
    for change in state.list_changes():
        if not isinstance(holder := change.holder, MappingHolder):
            owner_ids |= set() if _is_equal(change.before, change.after) else {id(holder.owner)}
        elif change.before is MISSING:
            owner_ids |= {id(holder.owner)} if len(holder.read_content()) > len(holder.content) else set()
        elif change.after is not MISSING and not _is_equal(change.before, change.after):
            keys.add((holder, change.key))
    return [
        Change(holder, key, value, WriteOnlyValue(conditions))
        for holder in state.holders
        for key, value in (holder.content.items() if isinstance(holder, MappingHolder) else ())
        if (holder, key) in keys
        or id(value) in owner_ids
        or (issubclass(type(value), Iterator) and not issubclass(type(value), io.IOBase))
    ]


def _is_equal(first: Any, second: Any) -> bool:
    """Compare the numbers in two values. A pass may create any other object anew."""
    leaves, other_leaves = tree_leaves(first), tree_leaves(second)
    return len(leaves) == len(other_leaves) and all(map(_is_equal_leaf, leaves, other_leaves))


def _is_equal_leaf(first: Any, second: Any) -> bool:
    if type(first) is not type(second):
        return False
    if isinstance(first, np.ndarray) or (isinstance(first, torch.Tensor) and first.layout is torch.strided):
        return has_equal_elements(first, second)
    return not isinstance(first, int | float | np.number) or repr(first) == repr(second)
