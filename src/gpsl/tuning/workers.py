"""Calls functions in child processes that have the trainer's allocator and floating-point settings."""

import importlib
import logging
import socket
import threading
import typing
import warnings
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from typing import Any, Self, TypeVar

import msgspec

from gpsl.errors import GpslError
from gpsl.heap import retain_freed_memory
from gpsl.processes import Child, start_child

Request = TypeVar("Request", bound=msgspec.Struct)
Result = TypeVar("Result")


class WorkerConfig(msgspec.Struct):
    module_name: str
    function_name: str
    request: bytes


class WorkerPool:
    """Runs each call in a new process, `job_count` at a time. Leaving the context ends those that run."""

    def __init__(self, job_count: int = 1) -> None:
        self._executor = ThreadPoolExecutor(job_count, "worker")
        self._lock = threading.Lock()
        self._children: list[Child] = []
        self._is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._is_closed = True
            for child in self._children:
                child.process.kill()
        self._executor.shutdown(cancel_futures=True)

    def submit_call(self, function: Callable[[Request], Result], request: Request) -> Future[Result]:
        """`function` is annotated, and its parameter is named `request`. The future has its GpslError."""
        return self._executor.submit(self._call_in_child, function, request)

    def _call_in_child(self, function: Callable[[Request], Result], request: Request) -> Result:
        config = WorkerConfig(function.__module__, function.__name__, msgspec.msgpack.encode(request))
        with self._lock:
            if self._is_closed:
                raise CancelledError
            self._children.append(child := start_child(function.__name__, f"{__name__}:serve_call", config))
        with child.socket, child.socket.makefile("rb") as file:
            reply = file.read()
        if not reply:
            raise GpslError(f"the process for {function.__name__} exited with status {child.process.wait()}")
        child.kill()
        result_type: Any = typing.get_type_hints(function)["return"]
        result: Result | str = msgspec.msgpack.decode(reply, type=result_type | str)
        if isinstance(result, str):
            raise GpslError(result)
        return result


def serve_call(config: WorkerConfig, parent_socket: socket.socket) -> None:
    from gpsl.trainer.cpu.sgemm import load_native_sgemm

    retain_freed_memory()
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
