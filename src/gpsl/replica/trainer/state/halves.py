"""Both halves of the model with their optimizers, as the leader's trainer holds them."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any

import torch

from gpsl.errors import TaskError
from gpsl.model.initial_weights import load_weights_file
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    find_shared_tensor,
    load_task,
)
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import preserve_generators, seed_generators
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.state.codec import Snapshot
from gpsl.model.state.module_state import load_model_state
from gpsl.model.state.plain_values import try_encode
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec
from gpsl.replica.trainer.optimizers.rate_factor import keep_rates_scaled
from gpsl.replica.trainer.state.client_values import ClientValues
from gpsl.replica.trainer.state.model_half import ModelHalf
from gpsl.replica.trainer.state.task_state import TaskState
from gpsl.settings import PipelineSettings

_SCHEDULER_PATHS = ("client_scheduler", "server_scheduler")


class SplitModel:
    def __init__(
        self,
        task: Task,
        seed: int,
        device: torch.device,
        watch_client_model: Callable[
            [torch.nn.Module], AbstractContextManager[object]
        ] = contextlib.nullcontext,
    ) -> None:
        """The context that `watch_client_model` returns encloses `build_server_model`."""
        self.task = task
        self._seed, self.device = seed, device
        client_model = build_client_model(task, seed, device)
        self._client_values = ClientValues(task, client_model)
        with watch_client_model(client_model), self._client_values.watch_server_builder():
            models = client_model, build_server_model(task, seed, device)
            if name := find_shared_tensor(*models):
                raise TaskError(
                    f"the client model's {name!r} is also in the server model; the halves cannot share it"
                )
        for part in list_model_parts(models[1]).values():
            part.cut.watch_client_code()
        self.state = TaskState(task, self._client_values, models[1], device)
        self.client, self.server = (
            ModelHalf(name, model, task, build_optimizer, device, other_model, self.state.holds_tensor)
            for name, build_optimizer, (model, other_model) in (
                ("client", task.build_client_optimizer, models),
                ("server", task.build_optimizer, models[::-1]),
            )
        )
        self._has_client_code = False
        self.is_pipelined = False
        """Whether server-side steps may run before the previous window's client-side update."""
        self.weights_codec = WeightsCodec(self.client.model)
        self._generators = PrivateGenerators((self.server.model, task))

    def seed_private_generators(self, window: int) -> None:
        self._generators.seed_all(self._seed, "server window", window)

    def schedule_client_update(self, window: int, step_count: int) -> None:
        """Call this directly after the server-side steps of `window`."""
        if self.is_pipelined:
            with self.isolate_client_update(window):
                self.client.schedule_window(step_count)

    @contextlib.contextmanager
    def isolate_client_update(self, window: int) -> Iterator[None]:
        """The block runs between any two server-side steps, so it has random numbers of its own."""
        with preserve_generators(), self._generators.preserve_states():
            seed_generators(self.device, self._seed, "client update", window)
            self._generators.seed_all(self._seed, "client update", window)
            yield

    @contextlib.contextmanager
    def preserve_shared_state(self) -> Iterator[None]:
        """Undo what another instance of the Task does to global variables and generators in the block."""
        with (
            preserve_generators(),
            self._generators.preserve_states(),
            self.state.preserve_values(),
        ):
            yield

    def reset_optimizers(self, pipeline: PipelineSettings, total_steps: int | None) -> None:
        self.task.pipeline = pipeline
        self.client.remove_builder_hooks()  # They may hold the Task, unlike the clients' own half.
        with self.watch_optimizer_builders(), self._client_values.watch_optimizer_builders(self.server.model):
            self.client.reset_optimizer(total_steps)
            self.server.reset_optimizer(total_steps)
        for half in (self.client, self.server):
            half.watch_scheduler(self.state.list_shared_values(f"{half.name}_scheduler"))
        self._has_client_code = not self.client.has_independent_update
        self.is_pipelined = pipeline.pipeline_depth > 1 and not self._has_client_code
        optimizers = self.server.optimizer, self.client.optimizer
        schedulers = self.server.scheduler, self.client.scheduler
        self._generators = PrivateGenerators((self.server.model, self.task, *optimizers, schedulers))

    @contextlib.contextmanager
    def watch_optimizer_builders(self) -> Iterator[None]:
        """The block builds the optimizers and schedulers, whose attributes then belong to the state."""
        roots: dict[str, object] = {}
        with self.state.watch_optimizer_builders(roots):
            yield
            for half in (self.client, self.server):
                roots |= {f"{half.name}_optimizer": half.optimizer, f"{half.name}_scheduler": half.scheduler}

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
        self.server.save_state(snapshot)
        tree = self.state.save_values()  # A step that breaks a rule must not send its gradients.
        snapshot.add_tree("task", {} if self._saves_values_late else tree)

    def save_client_state(self, snapshot: Snapshot) -> None:
        self.client.save_state(snapshot)
        snapshot.add_tree("late_task", self.state.save_values() if self._saves_values_late else {})

    @property
    def _saves_values_late(self) -> bool:
        """Whether a window's client-side update may change the Task's values."""
        return not self.is_pipelined and bool(self._has_client_code or self.client.scheduler)

    def encode_state(self) -> memoryview:
        snapshot = Snapshot()
        self.save_server_state(snapshot)
        self.save_client_state(snapshot)
        return memoryview(snapshot.encode_state())

    def reset_values(self, trees: dict[str, Any]) -> None:
        """Return to the built attributes, so that a restore of `trees` has the result of a new process."""
        self.state.reset_values()
        if paths := set(self.state.list_changed_arrays()).difference(trees["task"].get("changed_arrays", ())):
            with self.preserve_shared_state():  # Only a new instance has their built values.
                other = SplitModel(load_task(self.task._run_settings), self._seed, self.device)
            self.state.copy_arrays(other.state, paths)

    def prepare_restore(self, trees: dict[str, Any], pipeline: PipelineSettings, total_steps: int) -> None:
        """Return to the initial attributes and optimizers."""
        self.reset_values(trees)
        for half in (self.client, self.server):
            half.reset_parameters(trees[half.name])
        self.reset_optimizers(pipeline, total_steps)

    def load_state(
        self,
        trees: dict[str, Any],
        rate_factor: float = 1.0,
        replanned_steps: int | None = None,
        previous_factor: float | None = None,
    ) -> None:
        """Load both halves from `trees`.

        With `replanned_steps`, new schedulers advance that far instead of loading the saved ones.
        `previous_factor` is the `--lr-factor` of the saved rates, if it is not `rate_factor`.
        """
        assert "late_task" not in trees, "the trees must come from decode_trees"
        previous_factor = previous_factor or rate_factor
        if replanned_steps is not None:  # That comes first, because a builder may set an attribute.
            trees = self._replan_schedulers(trees, replanned_steps, (rate_factor, previous_factor))
        # A server-side attribute may be a view of the client-side weights.
        load_model_state(self.client.model, trees["client"], self.device)
        self.server.load_state(trees["server"], rate_factor)
        with self.server.preserve_replanned_schedule(trees["server"]):
            self.state.load_values(trees["task"])
        self.client.load_state(trees["client"], rate_factor)
        self._client_values.record_trainable_parameters()
        optimizers = [half.optimizer for half in (self.client, self.server) if half.optimizer]
        for half in (self.server, self.client):
            half.watch_rates = (
                contextlib.nullcontext
                if rate_factor == 1
                else functools.partial(keep_rates_scaled, optimizers, rate_factor)
            )
            half.finish_rate_change(
                trees[half.name], rate_factor / previous_factor if replanned_steps is None else 1
            )
            half.begin_attempt(trees[half.name])

    def _replan_schedulers(
        self, trees: dict[str, Any], completed_steps: int, rate_factors: tuple[float, float]
    ) -> dict[str, Any]:
        def omit_schedulers(values: dict[Any, Any]) -> dict[Any, Any]:
            return {key: value for key, value in values.items() if not key[0].startswith(_SCHEDULER_PATHS)}

        def encode_values() -> object:
            return try_encode(omit_schedulers(self.state.list_values()))

        seed_generators(self.device, self._seed, "new schedulers")
        keys = {half: half.find_scheduled_keys(trees[half.name]) for half in (self.client, self.server)}
        self.state.reset_values()
        self.reset_optimizers(self.task.pipeline, self.server.total_steps)
        trees = trees | {
            half.name: half.replan_rates(
                trees[half.name], half_keys, completed_steps, rate_factors, encode_values
            )
            for half, half_keys in keys.items()
        }
        return trees | {"task": trees["task"] | {"values": omit_schedulers(trees["task"].get("values", {}))}}
