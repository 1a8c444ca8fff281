"""Lets a dataset decode the next forward request's samples while the client computes an earlier request."""

import contextlib
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack

from gpsl.protocol.client_messages import ForwardRequest


class ReadAhead:
    """Prefetches only the oldest waiting request, which bounds the memory at any pipeline depth."""

    def __init__(self, prefetch_request: Callable[[ForwardRequest], AbstractContextManager[None]]) -> None:
        self._prefetch_request = prefetch_request
        self._waiting: list[ForwardRequest] = []
        self._prefetched: ForwardRequest | None = None
        self._stack = ExitStack()

    def add_request(self, request: ForwardRequest) -> None:
        attempt = request.spec.attempt
        self._waiting = [*(other for other in self._waiting if other.spec.attempt == attempt), request]
        self._prefetch_oldest()

    def begin_request(self, request: ForwardRequest, prefetch: AbstractContextManager[None]) -> ExitStack:
        """Enter `prefetch`, unless `request` is being prefetched already. Then start on the next request."""
        with ExitStack() as stack:
            if request is self._prefetched:
                stack.push(self._stack.pop_all())
            else:
                stack.enter_context(prefetch)
            self._waiting = [other for other in self._waiting if other.spec.window > request.spec.window]
            self._prefetch_oldest()
            return stack.pop_all()

    def _prefetch_oldest(self) -> None:
        oldest = self._waiting[0] if self._waiting else None
        if oldest is not self._prefetched:
            self._prefetched = None
            with contextlib.suppress(Exception):  # `begin_request` tries again, and raises the error.
                self._stack.close()
                if oldest:
                    self._stack.enter_context(self._prefetch_request(oldest))
                    self._prefetched = oldest
