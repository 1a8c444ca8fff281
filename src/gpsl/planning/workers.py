"""Calls functions in child processes that have the trainer's allocator and floating-point settings."""

import contextlib
import importlib
import logging
import os
import socket
import threading
import time
import typing
import warnings
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, Self, TypeVar

import msgspec

from gpsl.errors import GpslError
from gpsl.heap import retain_freed_memory
from gpsl.processes import Child, start_child

Result = TypeVar("Result")

PROGRESS_INTERVAL_S = 1.0


class WorkerConfig(msgspec.Struct):
    module_name: str
    function_name: str
    request: bytes


class WorkerPool:
    """Runs each call in a new process, `job_count` at a time. Leaving the context ends those that run."""

    def __init__(self, job_count: int = 1) -> None:
        self.job_count = job_count
        self._executor = ThreadPoolExecutor(job_count, "worker")
        self._lock = threading.Lock()
        self._children: list[Child] = []
        self._is_closed = False
        self.progress: list[float] = []
        """For each submitted call, the completed share of its work."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._is_closed = True
            for child in self._children:
                child.process.kill()
        self._executor.shutdown(cancel_futures=True)

    def submit_call(self, function: Callable[..., Result], request: msgspec.Struct) -> Future[Result]:
        """`function` is annotated, and its parameter is named `request`. The future has its GpslError.

        A second parameter `report_progress` receives a function that updates `progress`.
        """
        self.progress.append(0.0)
        return self._executor.submit(self._call_in_child, function, request, len(self.progress) - 1)

    def _call_in_child(self, function: Callable[..., Result], request: msgspec.Struct, index: int) -> Result:
        config = WorkerConfig(function.__module__, function.__name__, msgspec.msgpack.encode(request))
        with self._lock:
            if self._is_closed:
                raise CancelledError
            self._children.append(child := start_child(function.__name__, f"{__name__}:serve_call", config))
        result_type: Any = typing.get_type_hints(function)["return"]
        result: Result | str | float = 0.0
        with (
            child.socket,
            _open_connection(child.socket) as connection,
            contextlib.suppress(EOFError, OSError),
        ):
            while isinstance(result, float):
                self.progress[index] = result
                result = msgspec.msgpack.decode(connection.recv_bytes(), type=result_type | str | float)
        self.progress[index] = 1.0
        if isinstance(result, float):
            raise GpslError(f"the process for {function.__name__} exited with status {child.process.wait()}")
        child.kill()
        if isinstance(result, str):
            raise GpslError(result)
        return result


def serve_call(config: WorkerConfig, parent_socket: socket.socket) -> None:
    from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm

    retain_freed_memory()
    load_native_sgemm()
    import torch

    for logger_name in ("", "gpsl"):
        logging.getLogger(logger_name).setLevel(logging.WARNING)
    warnings.filterwarnings("ignore", message=r"Detected call of `lr_scheduler.step\(\)` before")
    torch.set_flush_denormal(True)
    function = getattr(importlib.import_module(config.module_name), config.function_name)
    parameter_types, connection = typing.get_type_hints(function), _open_connection(parent_socket)
    reported_at = 0.0

    def report_progress(fraction: float) -> None:
        nonlocal reported_at
        if time.monotonic() > reported_at + PROGRESS_INTERVAL_S:
            reported_at = time.monotonic()
            connection.send_bytes(msgspec.msgpack.encode(fraction))

    options = {"report_progress": report_progress} if "report_progress" in parameter_types else {}
    try:
        result = function(msgspec.msgpack.decode(config.request, type=parameter_types["request"]), **options)
    except GpslError as error:
        result = str(error)
    connection.send_bytes(msgspec.msgpack.encode(result))


def _open_connection(stream: socket.socket) -> Connection:
    return Connection(os.dup(stream.fileno()))
