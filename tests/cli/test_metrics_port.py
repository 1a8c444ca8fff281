import contextlib
import random
import socket
import struct
import threading
from datetime import UTC, datetime

from gpsl.protocol.operator_messages import ReplicaStatus
from gpsl.replica.metrics import StatusCollector
from tests.cli.harness import LOOPBACK, scrape_metrics, wait_until

REQUESTS = [
    b"",
    b"GET /metrics HTTP/1.1\r\n",
    b"GET /metrics HTTP/1.1\r\n\r\n",
    b"POST /metrics HTTP/1.1\r\nContent-Length: x\r\n\r\n",
    b"GET / HTTP/9.9\r\n\r\n",
    b"GET /" + b"a" * 70_000,
    b"GET / HTTP/1.1\r\nAccept: application/openmetrics-text; version=a.b\r\n\r\n",
    b"\x16\x03\x01\x02\x00\x01\x00\n",
]


def test_bad_requests_and_resets_print_nothing_beside_the_log(capfd):
    generator = random.Random(0)
    with socket.socket() as reservation:
        reservation.bind((LOOPBACK, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        address = reservation.getsockname()
        status = ReplicaStatus(0, "leader", 7, 0, "", 0, 0, None, None)
        StatusCollector(status, datetime.now(UTC)).start_server(*address)
    threads = set(threading.enumerate())
    for request in generator.sample(REQUESTS * 4, 4 * len(REQUESTS)):
        with socket.create_connection(address) as connection, contextlib.suppress(OSError):
            connection.sendall(request)
            if generator.random() < 0.5:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            else:
                connection.shutdown(socket.SHUT_WR)
                connection.recv(1)
    assert scrape_metrics(address[1])["gpsl_term"] == 7
    wait_until(lambda: threads.issuperset(threading.enumerate()))
    assert capfd.readouterr().err == ""
