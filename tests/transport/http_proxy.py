"""An HTTP CONNECT proxy on loopback. It connects every target to the same port on loopback."""

import base64
import contextlib
import socket
import socketserver
import threading

LOOPBACK = "127.0.0.1"


class HttpProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    block_on_close = False

    def __init__(self, credentials=None):
        super().__init__((LOOPBACK, 0), _TunnelHandler)
        self.credentials = credentials
        self.targets = []
        self.relayed_data = bytearray()
        self.url = f"http://{LOOPBACK}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _TunnelHandler(socketserver.StreamRequestHandler):
    def handle(self):
        method, target, _ = self.rfile.readline().decode().split()
        headers = list(iter(self.rfile.readline, b"\r\n"))
        assert method == "CONNECT"
        if credentials := self.server.credentials:
            expected_header = b"Proxy-Authorization: Basic %s\r\n" % base64.b64encode(credentials.encode())
            if expected_header not in headers:
                self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
                return
        self.server.targets.append(target)
        try:
            upstream = socket.create_connection((LOOPBACK, int(target.rpartition(":")[2])))
        except OSError:
            self.wfile.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
            return
        with upstream:
            self.wfile.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            threading.Thread(target=self._copy_bytes, args=(self.connection, upstream), daemon=True).start()
            self._copy_bytes(upstream, self.connection)

    def _copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(2**16):
                self.server.relayed_data += data
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
