"""The times that the hardware needs for one state, without gpsl's consensus code."""

import hashlib
import multiprocessing
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.replication.links import start_uplink
from gpsl.transport.tls import Credentials, build_client_context, build_server_context

THREAD_COUNT = 4
CONNECTION_COUNT = 4
"""For each follower, as in `gpsl.consensus.striping`."""
CONTENT = os.urandom(2**24)


def measure_limits(configs, state_bytes, link_settings):
    """The state leaves the leader once, over all its streams. A majority writes it, here to one disk."""
    stream_count = (len(configs) - 1) * CONNECTION_COUNT
    stream_parts = max(state_bytes // len(CONTENT) // stream_count, 1)
    part_count = stream_count * stream_parts
    scale = state_bytes / (part_count * len(CONTENT))
    directory = Path(configs[0].directory).parent.parent
    paths = [directory / f"limit-{index}" for index in range((1 + len(configs) // 2) * part_count)]
    durations_s = {
        "tls_s": _measure_streams(configs[0].bundle_directory, stream_count, stream_parts, link_settings),
        "hash_s": _measure_jobs(hashlib.sha256, [CONTENT] * part_count),
        "write_s": _measure_jobs(_write_file, paths),
    }
    for path in paths:
        path.unlink()
    return {name: round(scale * duration_s, 3) for name, duration_s in durations_s.items()}


def _measure_jobs(function, arguments):
    start_time = time.monotonic()
    with ThreadPoolExecutor(THREAD_COUNT) as threads:
        list(threads.map(function, arguments))
    return time.monotonic() - start_time


def _write_file(path):
    with path.open("wb", buffering=0) as file:
        file.write(CONTENT)
        os.fsync(file.fileno())


def _measure_streams(bundle_directory, stream_count, part_count, link_settings):
    """Time concurrent blocking TLS streams, with one process at each end of each."""
    context, proxy = multiprocessing.get_context("spawn"), None
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(stream_count)]
    addresses = [listener.getsockname() for listener in listeners]
    if link_settings.is_shaped:
        proxy, addresses = start_uplink(addresses, link_settings)
    credentials, barrier = (
        Credentials.from_directory(Path(bundle_directory)),
        context.Barrier(stream_count + 1),
    )
    for listener, address in zip(listeners, addresses, strict=True):
        context.Process(target=_receive_parts, args=(listener, credentials, part_count)).start()
        context.Process(target=_send_parts, args=(address, credentials, part_count, barrier)).start()
    barrier.wait()
    start_time = time.monotonic()
    barrier.wait()
    duration_s = time.monotonic() - start_time
    if proxy:
        proxy.kill()
    return duration_s


def _send_parts(address, credentials, part_count, barrier):
    with build_client_context(credentials).wrap_socket(socket.create_connection(address)) as stream:
        barrier.wait()
        for _ in range(part_count):
            stream.sendall(CONTENT)
        stream.recv(1)
        barrier.wait()


def _receive_parts(listener, credentials, part_count):
    with build_server_context(credentials).wrap_socket(listener.accept()[0], server_side=True) as stream:
        buffer, missing_bytes = bytearray(2**20), part_count * len(CONTENT)
        while missing_bytes:
            missing_bytes -= stream.recv_into(buffer)
        stream.sendall(b"\0")
