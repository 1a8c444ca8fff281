"""Runs the checks of a client half on a client's own samples, and on a module that does not train."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

import torch

from gpsl.client.checks.backward_check import check_backward_independence
from gpsl.client.checks.extreme_draws import ExtremeDraws
from gpsl.client.checks.model_check import (
    RunPass,
    build_mixing_error,
    check_gradient_hooks,
    check_repeatability,
    check_sample_independence,
    disable_training_mode,
    has_different_row,
    has_previous_row_gradient,
    replace_elementwise_noise,
    share_first_sample,
)
from gpsl.client.checks.partition_check import check_partitions
from gpsl.client.checks.probe_model import ProbeModel
from gpsl.client.checks.state_check import check_statelessness
from gpsl.client.passes.client_model import ClientModel
from gpsl.client.passes.graph_retention import is_graph_reusable, measure_graph_bytes
from gpsl.client.passes.pass_cache import ChunkKey, count_input_bytes
from gpsl.client.passes.pure_layers import has_only_pure_layers
from gpsl.client.passes.row_selection import has_row_count, select_rows
from gpsl.errors import TaskError
from gpsl.protocol.checksum import compute_checksum

RANDOM_STATE_COUNT = 48
"""A random layer may mix samples only in some passes, and half the permutations of two rows move neither."""
RARE_BRANCH_STATE_COUNT = 12
PERTURBATION_SCALE = 0.3
"""A branch that starts at zero has an effect only after training has changed the weights."""


class ModelChecker:
    def __init__(self, model: ClientModel) -> None:
        self._model, self._module, self._probe = model, model.module, ProbeModel(model)
        self._weights = model.initial_weights
        self._is_pure = has_only_pure_layers(model.module)
        self._pair: Any = None
        """Two collated samples, for the checks on committed weights."""
        self._weights_checksum = b""

    @property
    def duplicates_single_row(self) -> bool:
        return self._model.duplicates_single_row

    def compute_outputs(self, inputs: Any) -> torch.Tensor:
        with self._probe.undo_passes():
            outputs = self._run_probe(inputs)
            return outputs.clone() if isinstance(outputs, torch.Tensor) else outputs

    def check_model(self, inputs: Any, other_inputs: Any, further_pairs: list[Any]) -> None:
        """Refuse a model that split training would change. The batches share the first of two samples."""
        pairs = [pair for pair in (other_inputs, *further_pairs) if has_row_count(pair, 2)]
        self._pair = pair = next(filter(_has_different_samples, pairs), pairs[0] if pairs else None)
        with self._probe.undo_passes():
            if not self._is_pure:
                check_statelessness(self._probe, (self._weights, self._weights), (other_inputs, inputs))
            check_repeatability(self._module, self._run_probe, inputs)
            with self._perturb_weights(other_inputs) as weights:
                self._check_random_states(inputs, other_inputs)
                for further_pair in pairs:
                    self._check_sample_pair(further_pair)
                check_gradient_hooks(self._module)
                run_pass = functools.partial(self._model.run_pass, weights)
                check_backward_independence(run_pass, self._model.parameters, inputs, other_inputs)
            if not self._is_pure:
                later_weights = self._probe.perturb_weights(weights, PERTURBATION_SCALE, 1, True)
                batches = (
                    (other_inputs, inputs) if pair is None else (select_rows(pair, 2, [x, x]) for x in (0, 1))
                )
                check_statelessness(self._probe, (weights, later_weights), tuple(batches))
            if pair is not None:
                check_partitions(self._probe, weights, pair, may_duplicate=True)

    def check_committed_weights(self, weights: memoryview) -> None:
        """Training, or a file of initial weights, may enable a branch that no perturbation has."""
        if self._pair is None or self._is_pure:
            return
        if (checksum := compute_checksum([weights])) != self._weights_checksum:
            with self._probe.undo_passes():
                check_statelessness(self._probe, (weights, weights), (self._pair, self._pair))
                check_partitions(self._probe, weights, self._pair, may_duplicate=False)
            self._weights_checksum = checksum

    def measure_graph_ratio(self, inputs: Any, other_inputs: Any) -> float:
        """Return the bytes of an autograd graph for each input byte, or 0 if no graph should be retained."""
        if self._model.device.type != "cpu" or not self._model.parameters:
            return 0.0  # An accelerator has less memory and more speed.
        run_pass = functools.partial(self._model.run_pass, self._weights, inputs)
        run_other_pass = functools.partial(self._model.run_pass, self._weights, other_inputs, (1, 0, 0))
        # Autograd raises for an overwritten tensor, and for one without a storage. Training reports the rest.
        with self._probe.undo_passes(), contextlib.suppress(Exception), torch.enable_grad():
            input_bytes = count_input_bytes(inputs)
            if input_bytes and is_graph_reusable(self._module, run_pass, run_other_pass):
                return measure_graph_bytes(self._module, run_pass) / input_bytes
        return 0.0

    @contextlib.contextmanager
    def _perturb_weights(self, inputs: Any) -> Iterator[memoryview]:
        """Yield the weights of the block's probes. They stay the initial ones if others fail."""
        self._probe.record_lookups(inputs)
        weights = self._probe.perturb_weights(self._weights, PERTURBATION_SCALE, 0, False)
        self._probe.reset_state()
        with contextlib.suppress(Exception), torch.no_grad():
            if self._model.run_pass(weights, inputs).isfinite().all():
                self._weights = weights
        self._probe.reset_state()
        try:
            yield self._weights
        finally:
            self._weights = self._model.initial_weights

    def _check_random_states(self, inputs: Any, other_inputs: Any) -> None:
        is_random = self._draws_random_numbers(inputs)
        for index in range(RANDOM_STATE_COUNT if is_random else 1):
            run_probe = functools.partial(self._run_probe, key=(0, 0, index))
            self._check_independence(run_probe, inputs, other_inputs)
        if is_random:
            self._check_rare_branches(inputs, other_inputs)

    def _check_independence(self, run_pass: RunPass, inputs: Any, other_inputs: Any) -> None:
        """Check that a sample's output does not depend on the other samples.

        With packed sequences, the other samples decide which random numbers a sample's dropout gets.
        """
        try:
            check_sample_independence(run_pass, inputs, other_inputs)
        except TaskError:
            for is_inverted in (False, True):
                with replace_elementwise_noise(self._module, is_inverted):
                    check_sample_independence(run_pass, inputs, other_inputs)

    def _depends_on_previous_row(self, batches: list[Any]) -> bool:
        """The first sample may shift the second's random numbers, so a random pass needs other evidence."""
        if not has_different_row(self._run_probe, batches, 1):
            return False
        if not any(map(self._draws_random_numbers, batches)):
            return True
        run_pass = functools.partial(self._model.run_pass, self._weights)
        if any(has_previous_row_gradient(run_pass, batch) for batch in batches):
            return True
        with disable_training_mode(self._module.modules()), contextlib.suppress(Exception):
            is_random = any(map(self._draws_random_numbers, batches))
            return not is_random and has_different_row(self._run_probe, batches, 1)
        return False

    def _check_rare_branches(self, inputs: Any, other_inputs: Any) -> None:
        """Refuse a model that mixes samples if a uniform random number is very low or very high."""
        for draws in map(ExtremeDraws, (False, True)):
            for index in range(RARE_BRANCH_STATE_COUNT):
                run_probe = functools.partial(self._run_probe, key=(0, 0, index))
                try:
                    self._check_independence(
                        functools.partial(draws.run_pass, run_probe), inputs, other_inputs
                    )
                except TaskError:
                    raise
                except Exception:  # The step that takes such a branch reports it.
                    break
                if not draws.draw_count:
                    return

    def _check_sample_pair(self, inputs: Any) -> None:
        """Refuse a model in which either of the two samples affects the other, as the longer sequence may."""
        for row in (0, 1) if has_row_count(inputs, 2) else ():
            batches = (select_rows(inputs, 2, [row, other_row]) for other_row in (0, 1))
            try:
                self._check_independence(self._run_probe, *batches)
                if self._depends_on_previous_row([select_rows(inputs, 2, [first, row]) for first in (0, 1)]):
                    raise build_mixing_error()
            except TaskError:
                raise
            except Exception:  # The step that uses such a sample reports it.
                return

    def _run_probe(self, inputs: Any, key: ChunkKey = (0, 0, 0)) -> torch.Tensor:
        with torch.no_grad():
            outputs = self._model.run_pass(self._weights, inputs, key)
        if self._weights is self._model.initial_weights:  # A constraint may apply only to invented weights.
            self._model.check_weights(self._weights)
        return outputs

    def _draws_random_numbers(self, inputs: Any) -> bool:
        return self._probe.draws_random_numbers(lambda: self._run_probe(inputs))


def _has_different_samples(pair: Any) -> bool:
    return not share_first_sample(pair, select_rows(pair, 2, [1, 0]))
