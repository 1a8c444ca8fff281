"""Calls a function in a child process that has the trainer's allocator and floating-point settings."""

import importlib
import logging
import socket
import typing
import warnings
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

from gpsl.errors import GpslError
from gpsl.processes import start_child

Request = TypeVar("Request", bound=msgspec.Struct)
Result = TypeVar("Result", bound=msgspec.Struct)


class WorkerConfig(msgspec.Struct):
    module_name: str
    function_name: str
    request: bytes


def call_in_child(function: Callable[[Request], Result], request: Request) -> Result:
    """`function` is annotated, and its parameter is named `request`. Its GpslError is raised here."""
    config = WorkerConfig(function.__module__, function.__name__, msgspec.msgpack.encode(request))
    child = start_child(function.__name__, f"{__name__}:serve_call", config)
    try:
        with child.socket, child.socket.makefile("rb") as file:
            reply = file.read()
        if not reply:
            raise GpslError(f"the process for {function.__name__} exited with status {child.process.wait()}")
    finally:
        child.kill()
    result_type: Any = typing.get_type_hints(function)["return"]
    result: Result | str = msgspec.msgpack.decode(reply, type=result_type | str)
    if isinstance(result, str):
        raise GpslError(result)
    return result


def serve_call(config: WorkerConfig, parent_socket: socket.socket) -> None:
    from gpsl.trainer.sgemm import load_native_sgemm

    load_native_sgemm()
    import torch

    logging.getLogger().setLevel(logging.WARNING)
    warnings.filterwarnings("ignore", message=r"Detected call of `lr_scheduler.step\(\)` before")
    torch.set_flush_denormal(True)
    function = getattr(importlib.import_module(config.module_name), config.function_name)
    try:
        result = function(
            msgspec.msgpack.decode(config.request, type=typing.get_type_hints(function)["request"])
        )
    except GpslError as error:
        result = str(error)
    parent_socket.sendall(msgspec.msgpack.encode(result))
    parent_socket.shutdown(socket.SHUT_WR)
