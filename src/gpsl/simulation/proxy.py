"""A TCP proxy between two replicas that can stop carrying packets without closing any connection."""

import asyncio
import contextlib

_READ_BYTES = 2**20


class FreezableProxy:
    def __init__(self, target: tuple[str, int]) -> None:
        self._target = target
        self._is_flowing = asyncio.Event()
        self._is_flowing.set()
        self._server: asyncio.Server
        self._handlers: set[asyncio.Task[None]] = set()

    async def start(self, host: str) -> tuple[str, int]:
        self._server = await asyncio.start_server(self._accept_connection, host, 0, limit=_READ_BYTES)
        return host, self._server.sockets[0].getsockname()[1]

    def set_frozen(self, is_frozen: bool) -> None:
        if is_frozen:
            self._is_flowing.clear()
        else:
            self._is_flowing.set()

    def close(self) -> None:
        self._server.close()
        for handler in self._handlers:
            handler.cancel()

    def _accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._handlers.add(handler := asyncio.create_task(self._serve_connection(reader, writer)))
        handler.add_done_callback(self._handlers.discard)

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await self._is_flowing.wait()
            target_reader, target_writer = await asyncio.open_connection(*self._target, limit=_READ_BYTES)
            await asyncio.gather(
                self._copy_bytes(reader, target_writer), self._copy_bytes(target_reader, writer)
            )

    async def _copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(_READ_BYTES):
                    await self._is_flowing.wait()
                    if writer.is_closing():
                        break
                    writer.write(data)
                    await writer.drain()
            await self._is_flowing.wait()
