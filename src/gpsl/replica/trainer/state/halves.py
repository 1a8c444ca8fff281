"""Both halves of the model with their optimizers, as the leader's trainer holds them."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torch.utils._pytree import tree_leaves

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.checks.cached_results import CachedResults
from gpsl.model.checks.read_values import search_step_code
from gpsl.model.checks.shared_variables import find_shared_variables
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
from gpsl.model.state.addresses import Addresses, list_addresses, replace_addresses, save_addresses
from gpsl.model.state.alias_table import (
    Arrays,
    index_model_tensors,
    list_aliases,
    read_alias_table,
    restore_aliases,
)
from gpsl.model.state.attributes import AttributeStore
from gpsl.model.state.codec import Snapshot
from gpsl.model.state.dataset_state import register_dataset_state
from gpsl.model.state.namespaces import list_namespaces
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec
from gpsl.replica.trainer.optimizers.own_rate_changes import record_plateau_reductions
from gpsl.replica.trainer.optimizers.rate_factor import keep_rates_scaled
from gpsl.replica.trainer.state.client_values import ClientValues
from gpsl.replica.trainer.state.model_half import ModelHalf, list_state_tensors
from gpsl.replica.trainer.state.task_state import TaskState, create_local_objects
from gpsl.settings import PipelineSettings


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
            part.watch_client_code(task, models[1])
        roots, queries = find_shared_variables(task, models[1])
        step_code = search_step_code(task, models[1])
        register_dataset_state(step_code, type(task))
        self.client = ModelHalf(
            "client", models[0], task, task.build_client_optimizer, device, models, queries
        )
        self.server = ModelHalf("server", models[1], task, task.build_optimizer, device, models, queries)
        self._has_client_code = False
        self.is_pipelined = False
        """Whether server-side steps may run before the previous window's client-side update."""
        self.weights_codec = WeightsCodec(self.client.model)
        variables = AttributeStore(
            "variables",
            lambda: list_namespaces(roots, task, models),
            task,
            list_state_tensors(models),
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
        self._cached_results = CachedResults(task, models, step_code)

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
        with self._client_values.watch_optimizer_builders(self.server.model):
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
        self.server.save_state(snapshot, extend_tree=lambda x: save_addresses([x], self._list_addresses))
        tree = self.task_state.save_state()
        tree |= save_addresses([tree], self._list_addresses) | self._cached_results.save_checksums()
        if any(store.has_saved_arrays for name, store in self._list_all_stores() if name != "client"):
            tree["aliases"] = list_aliases(self._index_arrays())
        snapshot.add_tree("task", tree)

    def save_client_state(self, snapshot: Snapshot) -> None:
        self._client_values.check_steps()
        changes = [] if self.is_pipelined else self.task_state.save_client_changes()
        self.client.save_state(
            snapshot,
            list_aliases(self._index_arrays()) if self._has_client_code else None,
            lambda tree: save_addresses([tree, *(x for _, x in changes if x)], self._list_addresses),
        )
        snapshot.add_tree("task_changes", changes)

    def _list_addresses(self) -> Addresses:
        halves = self.client, self.server
        return list_addresses(self.task, [x.model for x in halves], [x.optimizer for x in halves])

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
        """Return to the initial attributes and optimizers, but with the log files that `trees` relies on.

        Another instance opens those, in a step on zeros.
        """
        if all(self._reset_objects(trees, pipeline, total_steps)):
            return
        with self.task_state.preserve_state_dict(), self._generators.preserve_states():
            other = SplitModel(load_task(self.task._run_settings), self._seed, self.device)
            other.reset_optimizers(pipeline, total_steps)
            own_ids = {i for _, store in self.stores for i in store.list_mutable_ids()}
            other_ids = {i for _, store in other.stores for i in store.list_mutable_ids()}
            other_ids = (other_ids | set(other._list_addresses().values())) - own_ids
            other._create_local_objects(layout)
        for (_, store), (_, other_store) in zip(self.stores, other.stores, strict=True):
            store.adopt_local_objects(other_store, other_ids)
            other_store.reset_attributes()  # Otherwise its finalizer could close them.
        if not all(self._reset_objects(trees, pipeline, total_steps)):  # One refers to its own instance.
            self._create_local_objects(layout)
            self._reset_objects(trees, pipeline, total_steps)

    def _create_local_objects(self, layout: Layout) -> None:
        optimizers = [half.optimizer for half in (self.server, self.client) if half.optimizer]
        create_local_objects(self.task, self.server.model, optimizers, layout, self.device)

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
        """Load both halves from `trees`.

        With `replanned_steps`, new schedulers advance that far instead of loading the saved ones.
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
        replace_addresses(trees, self._list_addresses)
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
        self._client_values.begin_attempt(self.server.model)
        self._cached_results.begin_attempt(trees.get("task", {}))
