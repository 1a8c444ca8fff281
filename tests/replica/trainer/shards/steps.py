"""Runs single steps of a Task with a real `ShardPool`, and without one."""

import contextlib

import torch

from gpsl.model.loading import load_task
from gpsl.model.randomness import seed_generators
from gpsl.replica.messages.trainer_messages import TrainerConfig
from gpsl.replica.trainer.shards.executor import ShardedExecutor
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.local_executor import LocalExecutor
from gpsl.settings import PipelineSettings

CPU = torch.device("cpu")


def open_pool(settings, device_name="cpu"):
    load_task(settings)
    config = TrainerConfig(device_name, "", -1)
    return contextlib.closing(ShardPool(settings, config, lambda _: b"", lambda _: None))


def build_model(settings):
    model = SplitModel(load_task(settings), settings.training.seed, CPU)
    model.reset_optimizers(PipelineSettings(), 100)
    return model


def build_executor(model, pool):
    arguments = model, model.task.training_settings, CPU, lambda rows, labels: (rows.clone(), labels.clone())
    return ShardedExecutor(pool, *arguments) if pool else LocalExecutor(*arguments)


def run_steps(model, pool, batches, is_checked=True, executor=None):
    """Return the last step's loss and gradients, and the final state, by name."""
    executor, server_model = executor or build_executor(model, pool), model.server.model
    if pool:
        pool.is_model_checked = not is_checked
    for step, (rows, labels) in enumerate(batches, 1):
        executor.begin_step(step, rows, labels)
        seed_generators(CPU, step)
        loss, input_gradient = executor.run_pass(rows, labels, needs_input_gradient=True)
        gradients = {
            f"{name}.grad": x.grad for name, x in server_model.named_parameters() if x.grad is not None
        }
        results = {"loss": loss, "inputs.grad": input_gradient, **gradients}
        results = {name: tensor.clone() for name, tensor in results.items()}
        executor.update_weights(needs_input_gradient=True)
    return results | server_model.state_dict()


def compute_gradient_error(actual, expected):
    """Return the larger relative L2 error of the inputs' and of all parameters' gradients."""
    assert actual.keys() == expected.keys()
    errors = []
    for names in (
        ["inputs.grad"],
        [name for name in expected if name.endswith(".grad") and name != "inputs.grad"],
    ):
        values, references = (torch.cat([x[name].flatten() for name in names]) for x in (actual, expected))
        errors.append(float((values - references).norm() / references.norm()))
    return max(errors)
