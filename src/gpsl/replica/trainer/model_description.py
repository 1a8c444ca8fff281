"""Describes a Task's model to the coordinator, which chooses the pipeline settings from its sizes."""

from typing import Any

import torch

from gpsl.model.client_definition import compute_definition_digest
from gpsl.model.loading import compute_fingerprint
from gpsl.model.task_modules import TASK_MODULES
from gpsl.model.tensors import get_state_tensors
from gpsl.replica.messages.trainer_messages import Prepared
from gpsl.replica.trainer.build import describe_task_code
from gpsl.replica.trainer.evaluation.evaluator import has_validation
from gpsl.replica.trainer.optimizers.checks import compute_adam_rate
from gpsl.replica.trainer.stale_update.gradient_covariance import count_factor_elements
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.schedule.memory import TensorSizes

_UPDATE_COPIES_PER_CLIENT_PARAMETER = 8
"""The integrated update's seven tensors and the paired weights. They replace the optimizer's state."""


def describe_model(model: SplitModel, run_id: bytes = b"") -> Prepared:
    training, halves = model.task.training_settings, (model.client, model.server)
    model_bytes = sum(tensor.nbytes for half in halves for tensor in get_state_tensors(half.model).values())
    client_slot_bytes, server_slot_bytes = (_estimate_slot_bytes(half.optimizer) for half in halves)
    gradient_bytes = 4 * sum(parameter.numel() for parameter in model.client.parameters)
    factor_bytes = 4 * sum(count_factor_elements(parameter.shape) for parameter in model.client.parameters)
    integrator_bytes = _UPDATE_COPIES_PER_CLIENT_PARAMETER * gradient_bytes + factor_bytes - client_slot_bytes
    optimizer = model.client.optimizer if model.client.has_plain_optimizer else None
    sizes = TensorSizes(
        sample_bytes=0,
        client_weight_bytes=len(model.encode_client_weights()),
        client_gradient_bytes=gradient_bytes,
        state_bytes=(2 if training.ema_decay else 1) * model_bytes
        + client_slot_bytes
        + server_slot_bytes
        + integrator_bytes,
        integrator_state_bytes=integrator_bytes,
        client_learning_rate=compute_adam_rate(optimizer) if optimizer else 0.0,
        has_sgd_client_optimizer=isinstance(model.client.optimizer, torch.optim.SGD),
        server_parameter_count=sum(map(torch.numel, model.server.parameters)),
        has_plain_client_optimizer=model.client.has_plain_optimizer,
    )
    code = TASK_MODULES.get_code(training.task)
    data_files = sorted(TASK_MODULES.get_data_files(training.task).items())
    return Prepared(
        run_id,
        compute_fingerprint(training.task, model.client.model),
        sizes,
        gradient_sizes=tuple(filter(None, map(torch.numel, model.client.parameters))),
        unaveraged_weight_bytes=len(model.weights_codec.encode_weights()),
        has_validation=has_validation(model.task),
        definition_digest=compute_definition_digest(model.task, model.client.model),
        task_digest=describe_task_code(training, model.device),
        task_sources={str(file.path): file.source for file in code.files},
        task_files=code.file_digests,
        former_task_digest=code.former_digest,
        data_digests=TASK_MODULES.get_data_digests(training.task),
        client_data_files={name: file.shared_digest for name, file in data_files if not file.is_server_only},
        data_paths={name: str(file.path) for name, file in data_files},
    )


def _estimate_slot_bytes(optimizer: torch.optim.Optimizer | None) -> int:
    """Return the size of the state that the first step will create."""
    return sum(
        _count_slots(optimizer, group) * parameter.nbytes
        for group in (optimizer.param_groups if optimizer else ())
        for parameter in group["params"]
        if parameter.requires_grad
    )


def _count_slots(optimizer: object, group: dict[str, Any]) -> int:
    """Return the tensors that `optimizer` keeps for each parameter. An unknown class counts like Adam."""
    has_momentum = bool(group.get("momentum"))
    slot_counts = {
        torch.optim.SGD: int(has_momentum),
        torch.optim.RMSprop: 1 + has_momentum + bool(group.get("centered")),
        torch.optim.Adagrad: 1,
        torch.optim.ASGD: 1,
        torch.optim.Adafactor: 0,
    }
    return slot_counts.get(type(optimizer), 2 + bool(group.get("amsgrad")))
