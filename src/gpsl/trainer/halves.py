"""Both halves of the model with their optimizers, as the leader's trainer holds them."""

import cmath
import contextlib
import copy
import functools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torch.utils._pytree import tree_leaves

from gpsl.errors import DivergenceError, TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.alias_table import (
    Alias,
    Arrays,
    index_model_tensors,
    list_aliases,
    read_alias_table,
    restore_aliases,
)
from gpsl.model.attributes import AttributeStore, try_encode
from gpsl.model.hidden_state import Queries
from gpsl.model.initial_weights import load_weights_file
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    convert_task_errors,
    find_shared_tensor,
    get_trainable_parameters,
)
from gpsl.model.model_part import list_model_parts
from gpsl.model.module_state import load_model_state, save_model_state
from gpsl.model.namespaces import Namespaces, is_plain_data, list_model_namespaces, list_namespaces
from gpsl.model.object_kinds import register_saved_objects
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import preserve_generators, seed_generators
from gpsl.model.read_values import ReadValues
from gpsl.model.shared_variables import find_shared_variables
from gpsl.model.state_codec import Snapshot
from gpsl.model.stored_aliases import renumber_optimizer_state
from gpsl.model.stored_order import apply_stored_order
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec, get_state_tensors
from gpsl.settings import PipelineSettings
from gpsl.trainer.averaging import MovingAverage, is_schedule_free, read_optimizer_average
from gpsl.trainer.client_rates import (
    ScheduledWindow,
    can_advance_before_update,
    copy_options,
    has_task_code,
    replace_options,
)
from gpsl.trainer.optimizers import (
    check_optimizer,
    check_scheduler,
    is_plain_optimizer,
    load_omitted_state,
    load_optimizer_state,
    preserve_shared_dicts,
    run_custom_zero_grad,
    save_omitted_state,
)
from gpsl.trainer.own_rate_changes import OwnRateChanges, decode_changes, record_plateau_reductions
from gpsl.trainer.parameter_blocks import Gradients
from gpsl.trainer.parameter_groups import (
    GroupIndices,
    add_unfrozen_parameters,
    arrange_groups,
    build_unfrozen_groups,
    find_group_indices,
    list_group_names,
)
from gpsl.trainer.parameter_hooks import ParameterHooks
from gpsl.trainer.rate_factor import keep_rates_scaled
from gpsl.trainer.scheduled_keys import find_scheduled_keys, replan_groups
from gpsl.trainer.scheduler_aliases import SchedulerAliases
from gpsl.trainer.scheduler_codec import SchedulerCodec
from gpsl.trainer.scheduler_state import (
    add_helper_functions,
    list_base_rates,
    list_scheduler_functions,
    list_scheduler_namespaces,
)
from gpsl.trainer.task_state import TaskState, create_local_objects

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
        """Those that were trainable at construction."""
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
        """Those of the saved scheduler, which the Task may have extended to added parameter groups."""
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
        tensors = _list_tensors(halves)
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
                _list_tensors(self._halves),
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
        self.own_changes.record_assignments()
        step_count = min(step_count, self._scheduler_steps_left)
        self._scheduler_steps_left -= step_count
        if self.scheduler and step_count:
            with self._scheduler_aliases.refuse_changes():
                for _ in range(step_count):
                    self._scale_rates(1 / self._rate_factor)  # It may derive a rate from the last one.
                    self.scheduler.step()
                    self._scale_rates(self._rate_factor)
        self.own_changes.record_rates(self._scheduled_steps)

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
        for _ in range(step_count - 1):
            self.advance_scheduler(1)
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

    def save_state(self, snapshot: Snapshot, get_aliases: Callable[[], list[list[Alias]] | None]) -> None:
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
        if not _are_finite(tensors) or any(
            buffer.isnan().any() or (name in self._bounded_buffer_names and (buffer == torch.inf).any())
            for name, buffer in self.model.named_buffers()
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
        snapshot.add_tree(self.name, tree | {"aliases": get_aliases()})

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


class SplitModel:
    def __init__(self, task: Task, seed: int, device: torch.device) -> None:
        self.task = task
        self._seed, self.device = seed, device
        models = build_client_model(task, seed, device), build_server_model(task, seed, device)
        if name := find_shared_tensor(*models):
            raise TaskError(
                f"the client model's {name!r} is also in the server model; the halves cannot share it"
            )
        for part in list_model_parts(models[1]).values():
            part.watch_client_code()
        roots, queries = find_shared_variables(task, models[1])
        self.client = ModelHalf(
            "client", models[0], task, task.build_client_optimizer, device, models, queries
        )
        self.server = ModelHalf("server", models[1], task, task.build_optimizer, device, models, queries)
        self._has_client_code = False
        self.is_pipelined = False
        """Whether server-side steps may run before the previous window's client-side update."""
        self._client_values = ReadValues({})
        self.weights_codec = WeightsCodec(self.client.model)
        variables = AttributeStore(
            "variables",
            lambda: list_namespaces(roots, task, models),
            task,
            _list_tensors(models),
            device,
            queries,
        )
        self.task_state = TaskState(task, variables, self.server.other_attributes)
        self.stores = [("task", variables)] + [
            (half.name, store)
            for half in (self.client, self.server)
            for store in (half.model_attributes, half.other_attributes)
        ]
        self._generators = PrivateGenerators((self.server.model, task))

    def list_attributes(self) -> dict[str, Any]:
        """Return the present values of all attributes that a restore covers, by path."""
        return {path: value for _, store in self.stores for path, value in store.list_values().items()}

    def remove_descriptors(self, trees: dict[str, Any]) -> None:
        for name, store in self.stores:
            store.remove_descriptors(trees.get(name, {}))

    def seed_private_generators(self, window: int) -> None:
        self._generators.seed_all(self._seed, "server window", window)

    def schedule_client_update(self, window: int, step_count: int) -> None:
        """Call this directly after the server-side steps of `window`."""
        if self.is_pipelined:
            with self.isolate_client_update(window):
                self.client.schedule_window(step_count)

    def list_plateau_schedulers(self) -> list[ReduceLROnPlateau]:
        return [
            value for value in tree_leaves(self.list_attributes()) if isinstance(value, ReduceLROnPlateau)
        ]

    @contextlib.contextmanager
    def _watch_rates(self, rate_factor: float, code_name: str) -> Iterator[None]:
        optimizers = [half.optimizer for half in (self.client, self.server) if half.optimizer]
        with (
            record_plateau_reductions([self.client.own_changes, self.server.own_changes]),
            contextlib.nullcontext()
            if rate_factor == 1
            else keep_rates_scaled(optimizers, rate_factor, code_name),
        ):
            yield

    @contextlib.contextmanager
    def isolate_client_update(self, window: int) -> Iterator[None]:
        """The block runs between any two server-side steps, so it has random numbers of its own."""
        client = self.client
        is_plain = (
            self.is_pipelined
            or not client.optimizer
            or (client.has_plain_optimizer and not (client.scheduler_attributes or client.has_builder_hooks))
        )
        tracking = contextlib.nullcontext() if is_plain else self.task_state.track_client_changes()
        with tracking, preserve_generators(), self._generators.preserve_states():
            seed_generators(self.device, self._seed, "client update", window)
            self._generators.seed_all(self._seed, "client update", window)
            yield

    @contextlib.contextmanager
    def preserve_shared_state(self) -> Iterator[None]:
        """Undo what another instance of the Task does to global variables and generators in the block."""
        with (
            preserve_generators(),
            self._generators.preserve_states(),
            self.task_state.variables.preserve_attributes(),
        ):
            yield

    def reset_optimizers(self, pipeline: PipelineSettings, total_steps: int | None) -> None:
        self.task.pipeline = pipeline
        self.client.reset_optimizer(total_steps)
        self.server.reset_optimizer(total_steps)
        for half in (self.client, self.server):
            half.watch_scheduler(store for _, store in self.stores)
        self._has_client_code = not self.client.has_independent_update
        self.is_pipelined = pipeline.pipeline_depth > 1 and not self._has_client_code
        self._find_generators()

    def _find_generators(self) -> None:
        optimizers = self.server.optimizer, self.client.optimizer
        schedulers = self.server.scheduler, self.client.scheduler
        self._generators = PrivateGenerators((self.server.model, self.task, *optimizers, schedulers))

    def load_initial_weights(self, content: bytes) -> None:
        load_weights_file(content, self.task, self.client.model, self.server.model)

    def encode_client_weights(self) -> bytes:
        return self.weights_codec.encode_weights(self.client.read_average())

    def save_paired_weights(self, snapshot: Snapshot, weights: memoryview, version: int) -> None:
        """Add the client-side weights that the server half trained on, for validation and export.

        The newest ones are ahead by updates to which it has not adapted. Averaged halves need no pairing.
        """
        if self.client.parameters and not self.client.has_average:
            tree = {"version": version, "model": self.weights_codec.decode_weights(weights)}
            snapshot.add_tree("paired_client", tree)

    def save_server_state(self, snapshot: Snapshot) -> None:
        task_tree = self.task_state.save_state()
        self.server.save_state(snapshot, self._list_server_aliases)
        snapshot.add_tree("task", task_tree)

    def save_client_state(self, snapshot: Snapshot) -> None:
        if changes := self._client_values.list_changes():
            raise TaskError(
                f"the client model reads state that training has changed ({', '.join(changes)}), but the "
                "clients receive only its state_dict; use that state only in the server model"
            )
        self.client.save_state(snapshot, self._list_client_aliases)
        snapshot.add_tree("task_changes", [] if self.is_pipelined else self.task_state.save_client_changes())

    def _list_client_aliases(self) -> list[list[Alias]] | None:
        return list_aliases(self._index_arrays()) if self._has_client_code else None

    def _list_server_aliases(self) -> list[list[Alias]]:
        has_arrays = any(
            store.has_saved_arrays for name, store in self._list_all_stores() if name != "client"
        )
        return list_aliases(self._index_arrays()) if has_arrays else []

    def _list_all_stores(self) -> list[tuple[str, AttributeStore]]:
        halves = self.client, self.server
        return self.stores + [(x.name, x.scheduler_attributes) for x in halves if x.scheduler_attributes]

    def _index_arrays(self) -> Arrays:
        arrays = Arrays()
        for half in (self.client, self.server):
            arrays |= index_model_tensors(half.name, half.model, half.optimizer)
        for name, store in self._list_all_stores():
            arrays |= store.index_arrays(name)
        return arrays

    def encode_state(self) -> memoryview:
        snapshot = Snapshot()
        self.save_server_state(snapshot)
        self.save_client_state(snapshot)
        return memoryview(snapshot.encode_state())

    def prepare_restore(
        self, trees: dict[str, Any], pipeline: PipelineSettings, total_steps: int, layout: Layout
    ) -> None:
        """Return to the initial attributes and optimizers, but with the log files that `trees` relies on."""
        if not all(self._reset_objects(trees, pipeline, total_steps)):
            optimizers = [half.optimizer for half in (self.server, self.client) if half.optimizer]
            create_local_objects(self.task, self.server.model, optimizers, layout, self.device)
            self._reset_objects(trees, pipeline, total_steps)

    def _reset_objects(
        self, trees: dict[str, Any], pipeline: PipelineSettings, total_steps: int
    ) -> list[bool]:
        for _, store in self.stores:  # That comes first, because a builder may set an attribute.
            store.reset_attributes()
        for half in (self.client, self.server):
            half.reset_parameters(trees[half.name])
        self.reset_optimizers(pipeline, total_steps)
        return [store.restore_local_objects(trees.get(name, {})) for name, store in self.stores]

    def load_state(
        self,
        trees: dict[str, Any],
        rate_factor: float = 1.0,
        replanned_steps: int | None = None,
        previous_factor: float | None = None,
    ) -> None:
        """With `replanned_steps`, new schedulers advance that far instead of loading the saved ones.

        `previous_factor` is the `--lr-factor` of the saved rates, if it is not `rate_factor`.
        """
        previous_factor = previous_factor or rate_factor
        self.remove_descriptors(trees)
        if replanned_steps is not None:  # That comes first, because a builder may set an attribute.
            seed_generators(self.device, self._seed, "new schedulers")
            trees = trees | {
                half.name: half.replan_rates(trees[half.name], replanned_steps, rate_factor, previous_factor)
                for half in (self.client, self.server)
            }
            self._find_generators()
        self.client.load_weights(trees["client"])  # A server-side attribute may be an alias of them.
        self.server.load_state(trees["server"], rate_factor)
        with self.server.preserve_replanned_schedule(trees["server"]):
            self.task_state.load_state(trees)
        self.client.load_state(trees["client"], rate_factor)
        if aliases := read_alias_table(trees):
            restore_aliases(aliases, self._index_arrays())
        is_watched = rate_factor != 1 or self.list_plateau_schedulers()
        for half in (self.server, self.client):
            half.watch_rates = (
                functools.partial(self._watch_rates, rate_factor) if is_watched else contextlib.nullcontext
            )
            half.finish_rate_change(
                trees[half.name], rate_factor / previous_factor if replanned_steps is None else 1
            )
            half.begin_attempt(trees[half.name])
        for name, store in self.stores:
            store.begin_attempt(trees.get(name, {}))
        parts = list_model_parts(self.server.model).values()
        watched_modules = {module for part in parts for module in part.cut.model.modules()}
        self._client_values = ReadValues(dict(self.client.model.named_modules(memo=watched_modules)))


def _list_tensors(halves: Sequence[torch.nn.Module]) -> list[object]:
    return tree_leaves([(half.state_dict(), list(half.buffers())) for half in halves])


def _are_finite(values: list[Any]) -> bool:
    """A sum is finite only if its terms are, and is the fastest test. It may overflow although they are."""
    with torch.no_grad():
        tensors = (value for value in values if isinstance(value, torch.Tensor))
        return all(
            cmath.isfinite((tensor.sum() if tensor.ndim else tensor).item())
            or tensor.to_dense().isfinite().all()
            for tensor in tensors
        )
