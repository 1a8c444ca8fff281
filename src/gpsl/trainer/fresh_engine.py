"""Builds the engine of a run as a new process would, in a trainer that may have served other runs."""

import torch

from gpsl.errors import TaskError
from gpsl.model.loading import find_shared_tensor
from gpsl.model.task_modules import TASK_MODULES
from gpsl.settings import RunSettings
from gpsl.trainer.engine import TrainingEngine


def build_fresh_engine(
    settings: RunSettings, device: torch.device, previous: TrainingEngine | None
) -> TrainingEngine:
    TASK_MODULES.unload_changed_modules()
    engine = TrainingEngine(settings, device)
    if previous and _find_reused_tensor(engine, previous):  # The Task's module holds the model.
        TASK_MODULES.unload_modules()
        engine = TrainingEngine(settings, device)
        if name := _find_trained_parameter(engine, previous):
            raise TaskError(
                f"the Task returned the tensor {name!r} of the previous run's model; build new layers in "
                "each call of build_client_model and build_server_model"
            )
    return engine


def _find_trained_parameter(engine: TrainingEngine, previous: TrainingEngine) -> str | None:
    """A library may share a constant between all its models."""
    trained = {*previous.model.client.parameters, *previous.model.server.parameters}
    models = engine.model.client.model, engine.model.server.model
    return next((name for m in models for name, tensor in m.named_parameters() if tensor in trained), None)


def _find_reused_tensor(*engines: TrainingEngine) -> str | None:
    models = ({"client": e.model.client.model, "server": e.model.server.model} for e in engines)
    return find_shared_tensor(*map(torch.nn.ModuleDict, models))
