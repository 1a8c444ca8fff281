"""One half of the model with its optimizer and scheduler, and its part of a state."""

import contextlib
import copy
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Set
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from gpsl.errors import DivergenceError, TaskError
from gpsl.model.loading import (
    convert_task_errors,
    get_trainable_parameters,
)
from gpsl.model.state.codec import Snapshot
from gpsl.model.state.module_state import load_model_state, save_model_state
from gpsl.model.state.plain_values import is_plain_data, try_encode
from gpsl.model.state.stored_aliases import renumber_optimizer_state
from gpsl.model.state.stored_order import apply_stored_order
from gpsl.model.task import Task
from gpsl.model.tensors import get_state_tensors
from gpsl.replica.trainer.optimizers.checks import (
    advance_scheduler,
    check_optimizer,
    check_scheduler,
    is_plain_optimizer,
    load_omitted_state,
    load_optimizer_state,
    preserve_shared_dicts,
    run_custom_zero_grad,
    save_omitted_state,
)
from gpsl.replica.trainer.optimizers.parameter_groups import (
    Gradients,
    GroupIndices,
    add_unfrozen_parameters,
    arrange_groups,
    build_unfrozen_groups,
    find_group_indices,
    list_group_names,
    list_optimized_tensors,
    remove_parameters,
)
from gpsl.replica.trainer.optimizers.scheduled_keys import find_scheduled_keys, replan_groups
from gpsl.replica.trainer.optimizers.scheduler_codec import list_base_rates, load_scheduler, save_scheduler
from gpsl.replica.trainer.optimizers.scheduler_watch import SchedulerWatch, has_assigned_rate
from gpsl.replica.trainer.state.averaging import MovingAverage, is_schedule_free, read_optimizer_average
from gpsl.replica.trainer.state.finiteness import are_finite
from gpsl.replica.trainer.state.parameter_hooks import ParameterHooks
from gpsl.replica.trainer.step.client_rates import (
    ScheduledWindow,
    can_advance_before_update,
    copy_options,
    has_task_code,
    replace_options,
)

OptimizerBuilder = Callable[[Iterable[torch.nn.Parameter]], torch.optim.Optimizer]


class ModelHalf:
    """One half with its optimizer and scheduler. A half without trainable parameters has neither."""

    def __init__(
        self,
        name: str,
        model: torch.nn.Module,
        task: Task,
        build_optimizer: OptimizerBuilder,
        device: torch.device,
        other_model: torch.nn.Module,
        is_loss_parameter: Callable[[torch.Tensor], bool],
    ) -> None:
        """`other_model` is the other half. `is_loss_parameter` accepts a tensor of the Task outside both."""
        self.name = name
        self.model = model
        self.parameters = get_trainable_parameters(model)
        """The parameters that were trainable at construction."""
        self._all_parameters = list(model.parameters())
        self._initially_frozen = {name: p for name, p in model.named_parameters() if not p.requires_grad}
        self._bounded_buffer_names = {
            name
            for name, buffer in model.named_buffers()
            if buffer.layout is torch.strided
            and buffer.is_floating_point()
            and buffer.numel()
            and not (buffer == torch.inf).any()
        }
        self._parameter_hooks = ParameterHooks(model)
        self._group_indices: GroupIndices = {}
        self._base_rates: list[float] = []
        """The base rates of the saved scheduler, which the Task may have extended to added parameter
        groups."""
        self._stored_keys: list[str] = []
        """The `state_dict` keys of a state that identifies the optimizer's parameters only by index."""
        self.optimizer: torch.optim.Optimizer | None = None
        self.scheduler: torch.optim.lr_scheduler.LRScheduler | None = None
        self.has_plain_optimizer = False
        """Whether the Task built an unmodified Adam, AdamW or SGD."""
        self._scheduler_steps_left = 0
        self.total_steps = 0
        self._rate_factor = 1.0
        self._task = task
        self._build_optimizer = build_optimizer
        self._device = device
        self._other_model, self._is_loss_parameter = other_model, is_loss_parameter
        self.loss_parameters: list[torch.Tensor] = []
        """The tensors outside both halves that the server-side optimizer trains. `TaskState` saves them."""
        self._scheduled_windows: deque[ScheduledWindow] = deque()
        """The windows through which the scheduler has advanced before their updates."""
        self._updated_window: ScheduledWindow | None = None
        """The last such window that has had its update."""
        self.watch_rates: Callable[[str], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
        """Encloses the Task's code that the argument names, which may change a rate of either half."""
        self._scheduler_watch = SchedulerWatch(None, None, {})
        self._has_moving_average = bool(task.training_settings.ema_decay and self.parameters)
        self._average = MovingAverage(task.training_settings.ema_decay)

    def reset_parameters(self, tree: dict[str, Any]) -> None:
        """Call this before building the optimizer that will load `tree`."""
        self._stored_keys = [] if "group_names" in tree else list(tree["model"])
        self._base_rates = list_base_rates(tree["scheduler"], requires_functions=True)
        self._set_frozen_parameters(self._initially_frozen.keys())

    def _set_frozen_parameters(self, names: Set[str]) -> None:
        for name, parameter in self.model.named_parameters():
            parameter.requires_grad = name not in names

    def reset_optimizer(self, total_steps: int | None) -> None:
        """Build a new optimizer, and a scheduler unless `total_steps` is still unknown."""
        self._scheduler_steps_left = (total_steps or 1) - 1
        self.scheduler, self.total_steps = None, total_steps or 0
        self._scheduled_windows, self._updated_window = deque(), None
        if not self.parameters:
            return
        with convert_task_errors(f"building the {self.name}-side optimizer and scheduler"):
            unfrozen_groups = []
            if self._initially_frozen and self.name == "server":
                unfrozen_groups = build_unfrozen_groups(self._build_optimizer, self._all_parameters)
            self.remove_builder_hooks()
            self.optimizer = self.build_checked_optimizer()
            self._group_indices = find_group_indices(self.optimizer, unfrozen_groups, self._all_parameters)
            for rate in self._base_rates[len(self.optimizer.param_groups) :]:
                self.optimizer.param_groups.append(self.optimizer.defaults | {"params": [], "lr": rate})
            if total_steps is not None:
                self.scheduler = self._task.build_scheduler(self.optimizer, total_steps)
            if self.scheduler is not None:
                check_scheduler(self.scheduler)
            self.has_plain_optimizer = is_plain_optimizer(self.optimizer)  # `build_scheduler` may add hooks.
        self._parameter_hooks.record_hooks()

    def remove_builder_hooks(self) -> None:
        self._parameter_hooks.remove_later_hooks()

    def watch_scheduler(self, shared_values: dict[str, object]) -> None:
        """Call this for a new scheduler. `shared_values` are those that it shares with the Task, by path."""
        self._scheduler_watch = SchedulerWatch(self.optimizer, self.scheduler, shared_values)

    @property
    def has_builder_hooks(self) -> bool:
        """Whether the builder of the optimizer or scheduler has registered gradient hooks."""
        return self._parameter_hooks.has_later_hooks

    def apply_builder_hooks(self, gradients: Gradients) -> Gradients:
        self.assign_gradients(gradients)
        self._parameter_hooks.run_later_hooks()
        return {p: p.grad.to(gradient) for p, gradient in gradients.items() if p.grad is not None}

    def assign_gradients(self, gradients: Gradients) -> None:
        for parameter in self.parameters:
            # An optimizer or its hooks may modify a gradient in place, so it gets a copy.
            gradient = gradients.get(parameter)
            parameter.grad = None if gradient is None else torch.empty_like(parameter).copy_(gradient)

    @property
    def has_independent_update(self) -> bool:
        """Whether an update runs none of the Task's code once `schedule_window` has run."""
        return not self.optimizer or (
            not (has_task_code(self.optimizer) or self.has_builder_hooks)
            and can_advance_before_update(self.scheduler)
        )

    def build_checked_optimizer(self) -> torch.optim.Optimizer:
        trainable = set(self.parameters)
        with apply_stored_order(self.model, self._stored_keys):
            optimizer = self._build_optimizer([p for p in self.model.parameters() if p in trainable])
        if isinstance(optimizer, torch.optim.Optimizer):
            self._select_parameters(optimizer)
        check_optimizer(optimizer, self.model, set(self.loss_parameters))
        if is_schedule_free(optimizer):
            if self._task.training_settings.ema_decay:
                raise TaskError(f"{type(optimizer).__name__} averages the weights; remove training.ema_decay")
            optimizer.train()  # type: ignore[attr-defined]
        return optimizer

    def _select_parameters(self, optimizer: torch.optim.Optimizer) -> None:
        """A builder may cover the unsplit model and the loss, as timm's layer decay needs."""
        tensors = dict.fromkeys(list_optimized_tensors(optimizer))
        if tensors.keys().isdisjoint(self.parameters):
            return
        own_tensors, other_tensors = (
            set(self._all_parameters),
            tensors.keys() & self._other_model.parameters(),
        )
        loss_parameters = [
            x
            for x in tensors
            if x not in own_tensors and x not in other_tensors and self._is_loss_parameter(x)
        ]
        if self.name == "server":
            self.loss_parameters = loss_parameters
        remove_parameters(optimizer, other_tensors.union(loss_parameters).difference(self.loss_parameters))
        self._clear_loss_gradients()

    def _clear_loss_gradients(self) -> None:
        for parameter in self.loss_parameters:
            parameter.grad = None

    def clip_gradients(self) -> None:
        """Call this before each step of the optimizer, which also gets any newly unfrozen parameters."""
        if self.name == "client":
            self._parameter_hooks.run_later_hooks()
        if unfrozen := {name: p for name, p in self._initially_frozen.items() if p.grad is not None}:
            add_unfrozen_parameters(self.optimizer, unfrozen, self._group_indices)
        if max_norm := self._task.training_settings.max_gradient_norm:
            torch.nn.utils.clip_grad_norm_([*self._all_parameters, *self.loss_parameters], max_norm)

    def advance_scheduler(self, step_count: int) -> None:
        """Stop at the last planned step's rate. Clients or samples that enter later lengthen a run."""
        with self.track_scheduler():
            for _ in range(min(step_count, self._scheduler_steps_left)):
                self.step_scheduler()

    def track_scheduler(self) -> contextlib.AbstractContextManager[None]:
        """The block calls `step_scheduler`, and no other code of the Task."""
        return self._scheduler_watch.enclose_scheduler_steps()

    def step_scheduler(self) -> None:
        if self._scheduler_steps_left > 0:
            self._scheduler_steps_left -= 1
            if self.scheduler:
                self._scale_rates(1 / self._rate_factor)  # It may derive a rate from the last one.
                advance_scheduler(self.scheduler, self._scheduled_steps)
                self._scale_rates(self._rate_factor)

    def schedule_window(self, step_count: int) -> None:
        """Advance the scheduler through a window now, and keep the results for `apply_window_rates`."""
        if self.optimizer:
            rate_sums, options = self._advance_to_last_step(step_count), copy_options(self.optimizer)
            self.advance_scheduler(1)
            tree = copy.deepcopy(self._save_scheduler())
            self._scheduled_windows.append(
                ScheduledWindow(rate_sums, options, copy_options(self.optimizer), tree)
            )

    @contextlib.contextmanager
    def apply_window_rates(self, step_count: int) -> Iterator[list[float]]:
        """The block is a window's update, with the options of its last step. Yield each group's rate sum."""
        if self.optimizer and self._scheduled_windows:
            self._updated_window = window = self._scheduled_windows.popleft()
            with replace_options(self.optimizer, window.update_options):
                yield window.rate_sums
        else:
            yield self._advance_to_last_step(step_count)
            self.advance_scheduler(1)

    def _advance_to_last_step(self, step_count: int) -> list[float]:
        """Return each parameter group's learning rate, summed over the window's steps."""
        rates = [self.read_rates()]
        with self.track_scheduler() if step_count > 1 else contextlib.nullcontext():
            for _ in range(step_count - 1):
                self.step_scheduler()
                rates.append(self.read_rates())
        return list(map(sum, zip(*rates, strict=True)))

    def read_rates(self) -> list[float]:
        return [float(group["lr"]) for group in self.optimizer.param_groups] if self.optimizer else []

    @property
    def _scheduled_steps(self) -> int:
        return self.total_steps - 1 - self._scheduler_steps_left

    def _scale_rates(self, factor: float) -> None:
        for group in self.optimizer.param_groups if self.optimizer and factor != 1 else ():
            if group.get("lr"):
                group["lr"] = group["lr"] * factor

    def finish_rate_change(self, tree: dict[str, Any], factor_ratio: float) -> None:
        """Call this when the Task's own state is restored too, because it may include the optimizer's."""
        self._scale_rates(factor_ratio)
        self._scheduler_watch.record_rates()
        self._scheduler_watch.has_assigned_rate = has_assigned_rate(tree)
        self.advance_scheduler(tree.get("deferred_steps", 0))

    @contextlib.contextmanager
    def wrap_optimizer_step(self) -> Iterator[None]:
        """The block is the optimizer's step."""
        with self.watch_rates(f"the {self.name}-side optimizer or its hook"):
            yield
        run_custom_zero_grad(self.optimizer)
        self._clear_loss_gradients()

    def update_average(self, step_count: int) -> None:
        """Call this once after each window, which had `step_count` steps."""
        if self._has_moving_average:
            self._average.add_weights(self.model, step_count)

    @property
    def has_average(self) -> bool:
        return self._has_moving_average or is_schedule_free(self.optimizer)

    def read_average(self) -> dict[str, torch.Tensor]:
        """Return the tensors that replace the trained ones in validation and export, if any."""
        if is_schedule_free(self.optimizer):
            return read_optimizer_average(self.optimizer, self.model, self.parameters)
        return (self._average.tensors or get_state_tensors(self.model)) if self._has_moving_average else {}

    def save_state(self, snapshot: Snapshot) -> None:
        """Add this half to `snapshot`. Raise `TaskError` if a weight or an optimizer value is not finite."""
        self._parameter_hooks.check_hooks(self._task if self.name == "server" else None)
        window, optimizer_state = self._updated_window, dict[str, Any](state={})
        if self.optimizer:
            with (
                replace_options(self.optimizer, window.final_options) if window else contextlib.nullcontext()
            ):
                optimizer_state = self.optimizer.state_dict()
        unfrozen = (parameter for parameter in self._initially_frozen.values() if parameter.requires_grad)
        tensors = [
            *self.parameters,
            *self.loss_parameters,
            *unfrozen,
            *tree_leaves(optimizer_state.get("state", optimizer_state)),
        ]
        # An attention mask has negative infinities, and a running minimum starts at positive infinity.
        buffers = list(self.model.named_buffers())
        if not are_finite([*tensors, *(buffer for _, buffer in buffers)]) and (
            not are_finite(tensors)
            or any(
                x.isnan().any() or (name in self._bounded_buffer_names and (x == torch.inf).any())
                for name, x in buffers
            )
        ):
            raise DivergenceError(f"the {self.name}-side weights, buffers or optimizer state are not finite")
        tree = {
            **save_model_state(self.model),
            "optimizer": optimizer_state,
            "omitted_state": save_omitted_state(self.optimizer, self.model, optimizer_state),
            "group_names": list_group_names(self.optimizer, self.model),
            "frozen_names": [name for name, p in self.model.named_parameters() if not p.requires_grad],
            "hook_changes": self._parameter_hooks.list_changes(),
            "total_steps": self.total_steps,
            "average": self.read_average(),
            "average_steps": self._average.step_count,
            **(window.scheduler_tree if window else self._save_scheduler()),
        }
        snapshot.add_tree(self.name, tree)

    def _save_scheduler(self) -> dict[str, Any]:
        return {
            "scheduler": save_scheduler(self.scheduler),
            "scheduler_steps_left": self._scheduler_steps_left,
            "has_assigned_rate": self._scheduler_watch.has_assigned_rate,
        }

    def describe_schedule(self) -> object:
        """Return a value that is equal for two schedulers with equal states and groups."""
        groups = self.optimizer.param_groups if self.optimizer else []
        options = [
            {key: x for key, x in group.items() if key != "params" and is_plain_data(x)} for group in groups
        ]
        return try_encode([options, save_scheduler(self.scheduler)])

    def load_state(self, tree: dict[str, Any], rate_factor: float = 1.0) -> None:
        self._rate_factor = rate_factor
        load_model_state(self.model, tree, self._device)
        if "frozen_names" in tree:
            self._set_frozen_parameters(set(tree["frozen_names"]))
        for parameter in self._initially_frozen.values():
            parameter.grad = None
        self._scheduler_steps_left = tree["scheduler_steps_left"]
        self._average.step_count = tree.get("average_steps", 0)
        self._average.tensors = tree["average"] if self._average.step_count else {}
        if self.optimizer:
            if "group_names" in tree:
                arrange_groups(self.optimizer, self.model, tree["group_names"])
            saved = renumber_optimizer_state(self.model, tree, self._build_optimizer)
            with preserve_shared_dicts(self.optimizer):
                load_optimizer_state(self.optimizer, saved)
            load_omitted_state(self.optimizer, self.model, tree.get("omitted_state", {}))
            if "replanned_groups" in tree:
                replan_groups(self.optimizer.param_groups, *tree["replanned_groups"])
        load_scheduler(self.scheduler, tree["scheduler"])

    @contextlib.contextmanager
    def preserve_replanned_schedule(self, tree: dict[str, Any]) -> Iterator[None]:
        """`Task.load_state_dict` in the block may load the scheduler or optimizer of the previous plan."""
        if self.optimizer is None or "replanned_groups" not in tree:
            yield
            return
        groups = [dict(group) for group in self.optimizer.param_groups]
        scheduler_state = copy.deepcopy(save_scheduler(self.scheduler))
        yield
        for group, values in zip(self.optimizer.param_groups, groups, strict=False):
            group.update(values)
        load_scheduler(self.scheduler, scheduler_state)

    def begin_attempt(self, tree: dict[str, Any]) -> None:
        """Call this when the Task's own state is restored too."""
        self._parameter_hooks.begin_attempt(tree.get("hook_changes", ()))

    def find_scheduled_keys(self, tree: dict[str, Any]) -> set[str]:
        """Return the options that a new scheduler sets. The optimizer must be built again afterwards."""
        self._base_rates = list_base_rates(tree["scheduler"])
        return find_scheduled_keys(self._task, self.optimizer, self.total_steps) if self.optimizer else set()

    def replan_rates(
        self,
        tree: dict[str, Any],
        keys: set[str],
        completed_steps: int,
        rate_factors: tuple[float, float],
        encode_values: Callable[[], object],
    ) -> dict[str, Any]:
        """Return `tree` with the options `keys` of the new scheduler after `completed_steps`.

        `rate_factors` are the new and the saved `--lr-factor`. `encode_values` encodes the Task's attributes.
        """
        if self.optimizer is None:
            return tree
        self._rate_factor, previous_factor = rate_factors
        self._scale_rates(self._rate_factor)
        completed_steps = min(completed_steps, self._scheduler_steps_left)
        has_same_groups = len(tree["optimizer"].get("param_groups", ())) == len(self.optimizer.param_groups)
        deferred_steps, attributes = int(bool(completed_steps and has_same_groups)), encode_values()
        self.advance_scheduler(completed_steps - deferred_steps)
        # The last step follows the restore of the attributes that it reads, unless it would change them.
        if attributes != encode_values():
            self.advance_scheduler(deferred_steps)
            deferred_steps = 0
        values = [{key: group[key] for key in group if key in keys} for group in self.optimizer.param_groups]
        return tree | {
            "replanned_groups": (values, self._rate_factor / previous_factor),
            "has_assigned_rate": False,
            "deferred_steps": deferred_steps,
            "scheduler": None,
            "scheduler_steps_left": self._scheduler_steps_left,
        }
