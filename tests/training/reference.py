"""Single-process training in plain PyTorch, against which split training is compared."""

import copy
import warnings

import torch
from torch.utils.data import default_collate

import gpsl


def load_batches(task, batches):
    """Return the collated inputs and labels of each `gpsl.sampling.Batch`."""
    clients = range(len(task.config["sample_counts"]))
    datasets = [task.load_dataset(gpsl.ClientContext(str(client))) for client in clients]
    return [
        default_collate([datasets[c][i] for c, i in zip(b.clients.tolist(), b.indices.tolist(), strict=True)])
        for b in batches
    ]


def train_unsplit(task, batches):
    """Train the unsplit model with one optimizer, and return its `state_dict`."""
    model = torch.nn.Sequential()
    model.client, model.server = task.build_client_model(), task.build_server_model()
    optimizer = task.build_optimizer([p for p in model.parameters() if p.requires_grad])
    scheduler = task.build_scheduler(optimizer, len(batches))
    for inputs, labels in copy.deepcopy(batches):
        optimizer.zero_grad()
        task.compute_loss(model(inputs), labels).backward()
        optimizer.step()
        if scheduler:
            scheduler.step()
    return model.state_dict()


def train_pipelined(task, windows, depth, client_lr_power, skipped_windows=()):
    """Apply the pipelined update rule to `windows`, a list of lists of batches.

    The windows with an index in `skipped_windows` have no client-side update.
    """
    model = torch.nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    client_optimizer, server_optimizer = (task.build_optimizer(half.parameters()) for half in model.values())
    schedule_optimizer = task.build_optimizer(model.client.parameters())  # It holds the unscaled rates.
    total_steps = sum(map(len, windows))
    schedulers = [task.build_scheduler(o, total_steps) for o in (server_optimizer, schedule_optimizer)]
    versions = [copy.deepcopy(model.client)]
    for index, window in enumerate(windows):
        stale_client = copy.deepcopy(versions[max(0, index + 1 - depth)])
        for inputs, labels in window:
            server_optimizer.zero_grad()
            task.compute_loss(model.server(stale_client(inputs)), labels).backward()
            server_optimizer.step()
            for group, source in zip(
                client_optimizer.param_groups, schedule_optimizer.param_groups, strict=True
            ):
                group.update(source, lr=source["lr"] * len(window) ** client_lr_power)
            with warnings.catch_warnings(action="ignore"):  # `schedule_optimizer` never takes a step.
                for scheduler in filter(None, schedulers):
                    scheduler.step()
        for parameter, stale in zip(model.client.parameters(), stale_client.parameters(), strict=True):
            parameter.grad = stale.grad / len(window)
        if index not in skipped_windows:
            client_optimizer.step()
        versions.append(copy.deepcopy(model.client))
    if len(window) > 1 or min(depth, len(windows)) > 1:
        model.client = stale_client  # An export pairs the server half with the version that it trained on.
    return model.state_dict()


def list_window_lengths(pool_size, batch_size, epochs, window_steps, ramp_steps=0):
    """Return the window lengths of an undisturbed run. A step that spans two epochs is its own window."""
    lengths = []
    for epoch in range(1, epochs + 1):
        while (remaining_steps := epoch * pool_size // batch_size - sum(lengths)) > 0:
            ramp_limit = 1 + sum(lengths) // ramp_steps if ramp_steps else window_steps
            lengths.append(min(window_steps, ramp_limit, remaining_steps))
        lengths += [1] * (epoch * pool_size % batch_size > 0)
    return lengths


def split_into_windows(batches, lengths):
    assert sum(lengths) == len(batches)
    iterator = iter(batches)
    return [[next(iterator) for _ in range(length)] for length in lengths]


def assert_weights_close(actual, expected, tolerance=2e-5):
    torch.testing.assert_close(dict(actual), dict(expected), rtol=tolerance, atol=tolerance)
