"""Starts a host's process, and is its entry point. Importing this module does not import torch."""

import contextlib
import gc
import hashlib
import os
import socket
from pathlib import Path

import msgspec

from gpsl.deployment.packages.archive import PackageError, import_from_directory
from gpsl.errors import GpslError
from gpsl.heap import retain_freed_memory
from gpsl.memory_files import create_memory_file
from gpsl.processes import start_child
from gpsl.replica.messages.trainer_messages import PackageConfig, Prepare, TrainerFailed
from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.channel import Channel
from gpsl.replica.trainer.task_package import install_run_package


class HostConfig(msgspec.Struct):
    device: str
    memory_descriptor: int
    packages: PackageConfig | None
    """If `Setup` has no package, `task_directory` already holds the files. None: the Python path does."""


class HostProcess:
    """The process ends with the thread that has constructed this object. Its first reply is to `setup`."""

    def __init__(self, setup: messages.Setup, device: str, packages: PackageConfig | None) -> None:
        config = HostConfig(device, create_memory_file("gpsl-host"), packages)
        self.settings = setup.settings
        self._child = start_child("shards", f"{__name__}:serve_host", config, [config.memory_descriptor])
        self.channel = Channel(self._child.socket, messages.Reply, config.memory_descriptor)
        self.channel.send_message(setup)

    def close(self) -> None:
        self._child.kill()
        self.channel.close()


def serve_host(config: HostConfig, parent_socket: socket.socket) -> None:
    retain_freed_memory()
    os.environ["PYTORCH_NVML_BASED_CUDA_CHECK"] = "1"  # `torch.cuda.is_available` then permits a later fork.
    has_native_kernel = load_native_sgemm()
    import torch
    import torch._dynamo  # Otherwise each shard's optimizer would import it.

    from gpsl.model.loading import import_task_class
    from gpsl.replica.trainer.shards.host import Host, ShardExitError

    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # As in the trainer, which adds the rest of the tree.
    channel = Channel(parent_socket, messages.Request, config.memory_descriptor)
    with contextlib.suppress(EOFError, ConnectionError):
        request = channel.receive_message()
        host = Host(request.settings, config.device, has_native_kernel)
        while True:
            try:
                if isinstance(request, messages.Setup):
                    _install_task(request, config.packages)
                    import_task_class(request.settings.training.task)
                    gc.freeze()  # A collection in a fork would copy the pages of these objects.
                    channel.send_message(*host.start_shards(1))
                elif isinstance(request, messages.ReleaseShards):
                    host.release_shards()
                else:
                    channel.send_message(host.run_round(request))
            except GpslError as error:
                host.release_shards()
                channel.send_message(messages.Failure(str(error), isinstance(error, ShardExitError)))
            request = channel.receive_message()


def _install_task(setup: messages.Setup, packages: PackageConfig | None) -> None:
    if not (packages and (package := setup.settings.package)):
        return
    if setup.package is None:
        import_from_directory(Path(packages.task_directory), setup.settings.training.task)
    elif hashlib.sha256(archive := setup.package.tobytes()).digest() != package.digest:
        raise PackageError("the Task package differs from the digest that the operator has signed")
    elif failure := install_run_package(Prepare(b"", setup.settings), packages, lambda _: archive):
        raise PackageError(
            failure.detail if isinstance(failure, TrainerFailed) else failure.extraction_problem
        )
