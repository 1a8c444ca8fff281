"""One half of the model with its optimizer and scheduler, and its part of a state."""

import contextlib
import copy
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from gpsl.errors import DivergenceError, TaskError
from gpsl.model.checks.hidden_state import Queries
from gpsl.model.loading import (
    convert_task_errors,
    get_trainable_parameters,
)
from gpsl.model.object_kinds import register_saved_objects
from gpsl.model.state.alias_table import (
    Alias,
)
from gpsl.model.state.attributes import AttributeStore, try_encode
from gpsl.model.state.codec import Snapshot
from gpsl.model.state.module_state import load_model_state, save_model_state
from gpsl.model.state.namespaces import Namespaces, is_plain_data, list_model_namespaces, list_namespaces
from gpsl.model.state.stored_aliases import renumber_optimizer_state
from gpsl.model.state.stored_order import apply_stored_order
from gpsl.model.task import Task
from gpsl.model.tensors import get_state_tensors
from gpsl.replica.trainer.optimizers.checks import (
    check_optimizer,
    check_scheduler,
    is_plain_optimizer,
    load_omitted_state,
    load_optimizer_state,
    preserve_shared_dicts,
    run_custom_zero_grad,
    save_omitted_state,
)
from gpsl.replica.trainer.optimizers.own_rate_changes import OwnRateChanges, decode_changes
from gpsl.replica.trainer.optimizers.parameter_groups import (
    Gradients,
    GroupIndices,
    add_unfrozen_parameters,
    arrange_groups,
    build_unfrozen_groups,
    find_group_indices,
    list_group_names,
)
from gpsl.replica.trainer.optimizers.scheduled_keys import find_scheduled_keys, replan_groups
from gpsl.replica.trainer.optimizers.scheduler_aliases import SchedulerAliases
from gpsl.replica.trainer.optimizers.scheduler_codec import SchedulerCodec
from gpsl.replica.trainer.optimizers.scheduler_state import (
    add_helper_functions,
    list_base_rates,
    list_scheduler_functions,
    list_scheduler_namespaces,
)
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
        halves: Sequence[torch.nn.Module],
        queries: Queries,
    ) -> None:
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
        self._total_steps = 0
        self._rate_factor = 1.0
        self._task = task
        self._build_optimizer = build_optimizer
        self._device = device
        self._halves = halves
        self._queries = queries
        self._other_stores: list[AttributeStore] = []
        self._scheduler_codec: SchedulerCodec | None = None
        self._scheduler_aliases = SchedulerAliases(None, set())
        self._scheduled_windows: deque[ScheduledWindow] = deque()
        """The windows through which the scheduler has advanced before their updates."""
        self._updated_window: ScheduledWindow | None = None
        """The last such window that has had its update."""
        self.watch_rates: Callable[[str], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
        """Encloses the Task's code that the argument names, which may change a rate of either half."""
        self.own_changes = OwnRateChanges(None, None)
        tensors = list_state_tensors(halves)
        self.model_attributes = AttributeStore(
            "attributes", lambda: list_model_namespaces(model, task), task, tensors, device, queries
        )
        self.other_attributes = AttributeStore(
            "other_attributes", self._list_other_namespaces, task, tensors, device, queries
        )
        self.scheduler_attributes: AttributeStore | None = None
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
        self.scheduler, self._total_steps = None, total_steps or 0
        self._scheduled_windows, self._updated_window = deque(), None
        if not self.parameters:
            return
        with convert_task_errors(f"building the {self.name}-side optimizer and scheduler"):
            unfrozen_groups = []
            if self._initially_frozen and self.name == "server":
                unfrozen_groups = build_unfrozen_groups(self._build_optimizer, self._all_parameters)
            self._parameter_hooks.remove_later_hooks()
            self.optimizer = self.build_checked_optimizer()
            self._group_indices = find_group_indices(self.optimizer, unfrozen_groups, self._all_parameters)
            for rate in self._base_rates[len(self.optimizer.param_groups) :]:
                self.optimizer.param_groups.append(self.optimizer.defaults | {"params": [], "lr": rate})
            if total_steps is not None:
                self.scheduler = self._task.build_scheduler(self.optimizer, total_steps)
            if self.scheduler is not None:
                check_scheduler(self.scheduler)
            self.has_plain_optimizer = is_plain_optimizer(self.optimizer)  # `build_scheduler` may add hooks.
        register_saved_objects(self.optimizer, self.scheduler)
        self._parameter_hooks.record_hooks()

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

    def watch_scheduler(self, other_stores: Iterable[AttributeStore]) -> None:
        """Call this for a new scheduler. Its `state_dict` omits the state of its functions."""
        self.scheduler_attributes, self._other_stores = None, list(other_stores)
        shared_ids = {i for store in self._other_stores for i in store.list_mutable_ids()}
        self._scheduler_codec = (
            SchedulerCodec(self.scheduler, self._task, shared_ids) if self.scheduler else None
        )
        self.own_changes = OwnRateChanges(self.optimizer, self.scheduler)
        self._scheduler_aliases = SchedulerAliases(self.scheduler, shared_ids)
        functions = list_scheduler_functions(self.scheduler)
        if self._scheduler_codec:
            add_helper_functions(functions, self._scheduler_codec.list_unshared_objects())
        if functions:
            self.scheduler_attributes = AttributeStore(
                "scheduler_attributes",
                lambda: list_scheduler_namespaces(functions, self._task, self._halves, shared_ids),
                self._task,
                list_state_tensors(self._halves),
                self._device,
                self._queries,
            )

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
        check_optimizer(optimizer, self.model)
        if is_schedule_free(optimizer):
            if self._task.training_settings.ema_decay:
                raise TaskError(f"{type(optimizer).__name__} averages the weights; remove training.ema_decay")
            optimizer.train()  # type: ignore[attr-defined]
        return optimizer

    def clip_gradients(self) -> None:
        """Call this before each step of the optimizer, which also gets any newly unfrozen parameters."""
        if self.name == "client":
            self._parameter_hooks.run_later_hooks()
        if unfrozen := {name: p for name, p in self._initially_frozen.items() if p.grad is not None}:
            add_unfrozen_parameters(self.optimizer, unfrozen, self._group_indices)
        if max_norm := self._task.training_settings.max_gradient_norm:
            torch.nn.utils.clip_grad_norm_(self._all_parameters, max_norm)

    def advance_scheduler(self, step_count: int) -> None:
        """Stop at the last planned step's rate. Clients or samples that enter later lengthen a run."""
        with self.track_scheduler():
            for _ in range(min(step_count, self._scheduler_steps_left)):
                self.step_scheduler()

    @contextlib.contextmanager
    def track_scheduler(self) -> Iterator[None]:
        """The block calls `step_scheduler`, and no other code of the Task."""
        self.own_changes.record_assignments()
        with self._scheduler_aliases.refuse_changes():
            yield
        self.own_changes.record_rates(self._scheduled_steps)

    def step_scheduler(self) -> None:
        if self._scheduler_steps_left > 0:
            self._scheduler_steps_left -= 1
            if self.scheduler:
                self._scale_rates(1 / self._rate_factor)  # It may derive a rate from the last one.
                self.scheduler.step()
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
        return self._total_steps - 1 - self._scheduler_steps_left

    def _scale_rates(self, factor: float) -> None:
        for group in self.optimizer.param_groups if self.optimizer and factor != 1 else ():
            if group.get("lr"):
                group["lr"] = group["lr"] * factor

    def finish_rate_change(self, tree: dict[str, Any], factor_ratio: float) -> None:
        """Call this when the Task's own state is restored too, because it may include the optimizer's."""
        self._scale_rates(factor_ratio)
        self.own_changes.record_rates(self._scheduled_steps)
        self.advance_scheduler(tree.get("deferred_steps", 0))

    @contextlib.contextmanager
    def wrap_optimizer_step(self) -> Iterator[None]:
        """The block is the optimizer's step."""
        with self.watch_rates(f"the {self.name}-side optimizer or its hook"):
            yield
        run_custom_zero_grad(self.optimizer)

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

    def save_state(
        self,
        snapshot: Snapshot,
        aliases: list[list[Alias]] | None = None,
        extend_tree: Callable[[dict[str, Any]], dict[str, Any]] = lambda tree: {},
    ) -> None:
        """Add this half to `snapshot`. Raise `TaskError` if a weight or an optimizer value is not finite."""
        self._parameter_hooks.check_hooks(self._task if self.name == "server" else None)
        window, optimizer_state = self._updated_window, dict[str, Any](state={})
        if self.optimizer:
            with (
                replace_options(self.optimizer, window.final_options) if window else contextlib.nullcontext()
            ):
                optimizer_state = self.optimizer.state_dict()
        unfrozen = (parameter for parameter in self._initially_frozen.values() if parameter.requires_grad)
        tensors = [*self.parameters, *unfrozen, *tree_leaves(optimizer_state.get("state", optimizer_state))]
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
            "total_steps": self._total_steps,
            "average": self.read_average(),
            "average_steps": self._average.step_count,
            **self.model_attributes.save_attributes(),
            **self.other_attributes.save_attributes(),
            **(window.scheduler_tree if window else self._save_scheduler()),
        }
        snapshot.add_tree(self.name, tree | {"aliases": aliases} | extend_tree(tree))

    def _save_scheduler(self) -> dict[str, Any]:
        return {
            "scheduler": self._scheduler_codec.save_state() if self._scheduler_codec else None,
            "scheduler_aliases": self._scheduler_aliases.save_aliases(),
            "rate_changes": self.own_changes.changes,
            "scheduler_steps_left": self._scheduler_steps_left,
            **(self.scheduler_attributes.save_attributes() if self.scheduler_attributes else {}),
        }

    def describe_schedule(self) -> object:
        """Return a value that is equal for two schedulers with equal states, functions' values and groups."""
        groups = self.optimizer.param_groups if self.optimizer else []
        options = [
            {key: x for key, x in group.items() if key != "params" and is_plain_data(x)} for group in groups
        ]
        attributes = self.scheduler_attributes and self.scheduler_attributes.encode_values()
        return try_encode([options, self._save_scheduler()["scheduler"]]), attributes

    def load_state(self, tree: dict[str, Any], rate_factor: float = 1.0) -> None:
        self._rate_factor = rate_factor
        self.own_changes = self._load_own_changes(tree)
        self.load_weights(tree)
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
        if self._scheduler_codec:
            self._scheduler_codec.load_state(tree["scheduler"])
            self._scheduler_aliases.restore_aliases(tree.get("scheduler_aliases", {}))
        if self.scheduler_attributes:
            self.scheduler_attributes.load_attributes(tree)
            self.scheduler_attributes.begin_attempt(tree)
        if tree.get("lost_steps"):  # In state format 2, a scheduler may lag.
            self.advance_scheduler(tree["lost_steps"] * self._scheduler_steps_left // self._total_steps)
        self.other_attributes.load_attributes(tree)
        self.own_changes.record_rates(self._scheduled_steps)

    @contextlib.contextmanager
    def preserve_replanned_schedule(self, tree: dict[str, Any]) -> Iterator[None]:
        """`Task.load_state_dict` in the block may load the scheduler or optimizer of the previous plan."""
        if self.optimizer is None or "replanned_groups" not in tree:
            yield
            return
        groups = [dict(group) for group in self.optimizer.param_groups]
        scheduler_state = self._scheduler_codec.save_state() if self._scheduler_codec else None
        aliases = dict.fromkeys(self._scheduler_aliases.save_aliases(), False)
        yield
        for group, values in zip(self.optimizer.param_groups, groups, strict=False):
            group.update(values)
        if self._scheduler_codec:
            self._scheduler_codec.load_state(scheduler_state)
            self._scheduler_aliases.restore_aliases(aliases)

    def _load_own_changes(self, tree: dict[str, Any]) -> OwnRateChanges:
        return OwnRateChanges(self.optimizer, self.scheduler, self._rate_factor, decode_changes(tree))

    def begin_attempt(self, tree: dict[str, Any]) -> None:
        """Call this when the Task's own state is restored too."""
        self._parameter_hooks.begin_attempt(tree.get("hook_changes", ()))

    def load_weights(self, tree: dict[str, Any]) -> None:
        load_model_state(self.model, tree, self._task, self._device)
        self.model_attributes.finish_loading(tree)

    def replan_rates(
        self, tree: dict[str, Any], completed_steps: int, rate_factor: float, previous_factor: float
    ) -> dict[str, Any]:
        """Return `tree` with the values of a new scheduler that has advanced by `completed_steps`."""
        if self.optimizer is None:
            return tree
        self._rate_factor = rate_factor
        keys = find_scheduled_keys(self._task, self.optimizer, self._total_steps)
        self._base_rates = list_base_rates(tree["scheduler"])
        self.reset_optimizer(self._total_steps)
        self.watch_scheduler(self._other_stores)
        self._scale_rates(self._rate_factor)
        completed_steps = min(completed_steps, self._scheduler_steps_left)
        has_same_groups = len(tree["optimizer"].get("param_groups", ())) == len(self.optimizer.param_groups)
        deferred_steps = int(bool(completed_steps and self.scheduler_attributes and has_same_groups))
        attributes = [store.encode_values() for store in self._other_stores]
        own_changes, last_step = self._load_own_changes(tree), completed_steps - deferred_steps
        for step in own_changes.list_steps():
            self.advance_scheduler(min(step, last_step) - self._scheduled_steps)
            own_changes.repeat_changes(step)
        self.advance_scheduler(last_step - self._scheduled_steps)
        # The last step follows the restore of the attributes that it reads, unless it would change them.
        if attributes != [store.encode_values() for store in self._other_stores]:
            self.advance_scheduler(deferred_steps)
            deferred_steps = 0
        values = [{key: group[key] for key in group if key in keys} for group in self.optimizer.param_groups]
        return tree | {
            "replanned_groups": (values, rate_factor / previous_factor),
            "lost_steps": 0,
            "deferred_steps": deferred_steps,
            "scheduler": self.scheduler.state_dict() if self.scheduler else None,
            "scheduler_steps_left": self._scheduler_steps_left,
            "scheduler_attributes": {},
        }

    def _list_other_namespaces(self) -> Namespaces:
        """`compute_loss` runs in the server-side steps, so the Task's own state is saved with them."""
        roots: dict[str, object] = {"": self._task} if self.name == "server" else {}
        if self.optimizer:
            roots[".optimizer"] = self.optimizer
        return list_namespaces(roots, self._task, self._halves)


def list_state_tensors(halves: Sequence[torch.nn.Module]) -> list[object]:
    return tree_leaves([(half.state_dict(), list(half.buffers())) for half in halves])
