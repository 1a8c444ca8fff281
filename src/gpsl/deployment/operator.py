"""An operator's connection to a cluster."""

import asyncio
import contextlib
import os
import ssl
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from typing import Any, TypeVar

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.bundle import Bundle
from gpsl.deployment.revocation_file import RevocationFile
from gpsl.deployment.versions import VersionMismatchError, check_version
from gpsl.errors import GpslError
from gpsl.ledger.run_state import Checkpoint
from gpsl.protocol import operator_messages as api
from gpsl.protocol.client_messages import HELLO, Heartbeat, Refusal, RevocationUpdate
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.framing import UnknownMessage
from gpsl.transport.shared_buffer import StateWithParts
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import build_client_context, get_peer_identity

T = TypeVar("T")
R = TypeVar("R", bound=api.OperatorReply)

STATUS_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 15.0
PROGRESS_INTERVAL_S = 0.25
RETRY_DELAY_S = 0.05
REPOLL_INTERVAL_S = 0.5

_Outcome = api.ReplicaStatus | OSError | VersionMismatchError
_decoder = msgspec.msgpack.Decoder(api.ToOperator)


class NoLeaderError(GpslError):
    """No leader answered in time."""


class RequestFailedError(GpslError):
    """A replica refused the request."""


class Operator:
    """Each request uses a connection of its own. Requests to the leader are repeated across failovers.

    Only the replicas of the latest set in any status are dialed and trusted.
    """

    def __init__(
        self, bundle: Bundle, addresses: Sequence[tuple[str, int]] | None = None, timeout_s: float = 30.0
    ) -> None:
        """`addresses` replace the bundle's, and are dialed without a proxy."""
        self._connector = Connector(uses_proxy=addresses is None)
        self.replicas = bundle.replicas
        self.addresses = dict(enumerate(addresses)) if addresses else bundle.replicas.get_client_addresses()
        self.on_replicas_changed: Callable[[ReplicaSet], None] = lambda _: None
        self.revocation_file: RevocationFile | None = None
        self._synchronized_ids: set[int] = set()
        """The replicas that have answered since they got `revocation_file`. Status requests omit it."""
        self.expires_at = bundle.expires_at
        self.timeout_s = timeout_s
        self._outcomes: dict[int, _Outcome] = {}
        """Of the latest poll."""
        self._tls_context = build_client_context(bundle.credentials)

    async def call_replica(
        self, replica: int, request: api.OperatorRequest, idle_timeout_s: float = IDLE_TIMEOUT_S
    ) -> api.OperatorReply:
        """Return the reply of one replica. Raise `OSError` if it is unreachable or silent."""
        outcomes: asyncio.Queue[api.OperatorReply | Refusal | Exception | None] = asyncio.Queue()
        content = bytearray()

        def handle_message(message: api.ToOperator) -> None:
            if isinstance(message, api.BlobPart | api.Blob):
                content.extend(message.content)
            if isinstance(message, api.Blob):
                outcomes.put_nowait(msgspec.structs.replace(message, content=memoryview(content)))
            elif isinstance(message, RevocationUpdate):
                if self.revocation_file:
                    self.revocation_file.add_list(message.signed)
            elif not isinstance(message, Heartbeat | api.BlobPart | UnknownMessage):
                outcomes.put_nowait(message)

        hello, is_repeated_poll = HELLO, replica in self._synchronized_ids and request == api.GetStatus()
        if self.revocation_file and not is_repeated_poll:
            hello = msgspec.structs.replace(HELLO, revocations=self.revocation_file.lists)
        self._synchronized_ids.discard(replica)
        connection = Connection(_decoder, handle_message, outcomes.put_nowait)
        if (address := self.addresses.get(replica)) is None:
            raise ConnectionError("it has been removed from the cluster")
        await self._connector.open_connection(address, connection, self._tls_context, idle_timeout_s)
        try:
            if (name := get_peer_identity(connection.transport).name) != str(replica):
                raise ConnectionError(
                    f"it runs with the bundle of replica {name} instead of replica {replica}"
                )
            connection.send(hello)
            _send_request(connection, request)
            outcome = await _wait_while_active(connection, outcomes, idle_timeout_s)
        finally:
            connection.abort()
        check_version(replica, outcome)
        if isinstance(outcome, Refusal | api.Failed):
            raise RequestFailedError(outcome.detail)
        if outcome is None or isinstance(outcome, Exception):
            raise ConnectionError(str(outcome or "the replica closed the connection"))
        self._synchronized_ids.add(replica)
        replicas = outcome.replicas if isinstance(outcome, api.ReplicaStatus) else None
        if replicas and replicas.version > self.replicas.version:
            self.replicas, self.addresses = replicas, replicas.get_client_addresses()
            self.on_replicas_changed(replicas)
        return outcome

    async def get_statuses(self) -> dict[int, api.ReplicaStatus | str]:
        """Return each replica's status, or why it is unreachable."""
        await self._poll_replicas(stops_at_leader=False)
        return self._get_polled_statuses()

    async def get_leader_status(self) -> api.ReplicaStatus | None:
        """Return the status of a replica that a majority has confirmed as the leader during this call."""
        outcomes = await self._poll_replicas(stops_at_leader=True)
        if status := _find_leader_status(outcomes):
            return status
        if mismatch := next((o for o in outcomes.values() if isinstance(o, VersionMismatchError)), None):
            raise mismatch
        return None

    async def wait_for_step(self, step: int) -> api.ReplicaStatus:
        """Return the status of the first replica that has applied `step` steps or the run's end."""

        async def wait_for_replica(replica: int) -> api.ReplicaStatus:
            while not isinstance(
                outcome := await self._request_status(replica, api.WaitForStep(step)), api.ReplicaStatus
            ):
                await asyncio.sleep(RETRY_DELAY_S)
            return outcome

        calls = [asyncio.create_task(wait_for_replica(replica)) for replica in self.addresses]
        try:
            return await next(asyncio.as_completed(calls))
        finally:
            await _cancel_calls(calls)

    async def call_leader(self, request: api.OperatorRequest, reply_type: type[R]) -> R:
        deadline = asyncio.get_running_loop().time() + self.timeout_s
        hint = ""
        is_sent = False
        if isinstance(request, api.IdentifiedRequest) and not request.request_id:
            request = msgspec.structs.replace(request, request_id=os.urandom(16))
        while asyncio.get_running_loop().time() < deadline:
            hint = ""
            if status := await self.get_leader_status():
                if isinstance(request, api.GetStatus) and isinstance(status, reply_type):
                    return status
                if isinstance(request, api.RunRequest) and request.run_id is None:
                    request = msgspec.structs.replace(request, run_id=status.run.run_id if status.run else "")
                is_sent = True
                try:
                    if isinstance(reply := await self.call_replica(status.replica_id, request), reply_type):
                        return reply
                except ConnectionError:
                    hint = (
                        f". The leader closes the connection on {type(request).__name__}; "
                        "if it runs an older gpsl than this host, upgrade gpsl on the replicas"
                    )
                except OSError:
                    pass
                except RequestFailedError:
                    if not isinstance(request, api.ReadLedger | api.ReadBlob):
                        raise
                    for replica in self.addresses:  # The leader's copy may be corrupt.
                        with contextlib.suppress(OSError, RequestFailedError):
                            if isinstance(reply := await self.call_replica(replica, request), reply_type):
                                return reply
                    raise
            await asyncio.sleep(RETRY_DELAY_S)
        if is_sent and isinstance(request, api.ChangeRequest):
            hint += (
                ". The request was sent and may still take effect; check `gpsl status` before repeating it"
            )
        raise NoLeaderError(
            f"no leader answered within {self.timeout_s:g} s: {self._describe_polled_statuses()}{hint}"
        )

    async def read_state(self, checkpoint: Checkpoint) -> StateWithParts:
        request = api.ReadBlob(checkpoint.state_digest, checkpoint.state_parts)
        return (await self.call_leader(request, api.Blob)).split_state(checkpoint)

    async def describe_replicas(self) -> str:
        await self.get_statuses()
        return self._describe_polled_statuses()

    def _get_polled_statuses(self) -> dict[int, api.ReplicaStatus | str]:
        return {r: _describe_outcome(self._outcomes.get(r, TimeoutError())) for r in self.addresses}

    def _describe_polled_statuses(self) -> str:
        return "; ".join(
            f"replica {replica} is unreachable ({status})"
            if isinstance(status, str)
            else f"replica {replica} is {status.role}{status.problem and f' ({status.problem})'}"
            for replica, status in self._get_polled_statuses().items()
        )

    async def read_ledger(self) -> list[Entry]:
        """Return the entries that had committed when the call began."""
        return [entry async for page in self._iterate_ledger_pages() for entry in page]

    def iterate_ledger(self) -> Iterator[Entry]:
        """Like `read_ledger`, with one page in memory at a time. No event loop may be running."""
        pages = self._iterate_ledger_pages()

        async def read_page() -> list[Entry]:
            return await anext(pages, [])

        with asyncio.Runner() as runner:
            while page := runner.run(read_page()):
                yield from page

    async def _iterate_ledger_pages(self) -> AsyncIterator[list[Entry]]:
        index, last_index = 0, (await self.call_leader(api.GetStatus(), api.ReplicaStatus)).applied_index
        while index < last_index:
            yield (page := (await self.call_leader(api.ReadLedger(index + 1), api.LedgerPage)).entries)
            index += len(page)

    async def _request_status(
        self, replica: int, request: api.OperatorRequest, delay_s: float = 0
    ) -> _Outcome:
        await asyncio.sleep(delay_s)
        try:
            status = await self.call_replica(replica, request)
        except (OSError, VersionMismatchError) as error:
            return error
        assert isinstance(status, api.ReplicaStatus)
        return status

    async def _poll_replicas(self, stops_at_leader: bool) -> dict[int, _Outcome]:
        """Return the latest outcome of each replica that has one.

        A silent replica is awaited beyond `STATUS_TIMEOUT_S` while the others, which are polled repeatedly,
        name it as their leader: it is then only busy. While no replica has answered, it is awaited for
        `timeout_s`, because the operator's own link may be slow.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        calls: dict[asyncio.Task[_Outcome], int] = {}
        outcomes: dict[int, _Outcome] = {}
        try:
            while self.addresses.keys() - outcomes and not (
                stops_at_leader and _find_leader_status(outcomes)
            ):
                for replica in self.addresses.keys() - calls.values():
                    calls[asyncio.create_task(self._request_status(replica, api.GetStatus()))] = replica
                leader_ids = {o.leader_id for o in outcomes.values() if isinstance(o, api.ReplicaStatus)}
                if self._connector.is_waiting_for_lookup():
                    start_time = loop.time()
                timeout_s = STATUS_TIMEOUT_S if leader_ids else max(self.timeout_s, STATUS_TIMEOUT_S)
                if loop.time() > start_time + timeout_s and leader_ids <= {None, *outcomes}:
                    break
                done, _ = await asyncio.wait(
                    calls, timeout=REPOLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                for call in done:
                    replica = calls.pop(call)
                    outcomes[replica] = call.result()
                    next_call = self._request_status(replica, api.GetStatus(), REPOLL_INTERVAL_S)
                    calls[asyncio.create_task(next_call)] = replica
        finally:
            await _cancel_calls(calls)
        self._outcomes = outcomes
        return outcomes


def _send_request(connection: Connection, request: api.OperatorRequest) -> None:
    if isinstance(request, api.StartRun) and (archive := request.archive) is not None:
        connection.send_lazily(api.split_content(archive, api.ArchiveEnd), len(archive))
        request = msgspec.structs.replace(request, archive=None)
    if isinstance(request, api.StartRun) and (weights := request.initial_weights) is not None:
        parts = api.split_content(
            weights, lambda last: msgspec.structs.replace(request, initial_weights=last)
        )
        connection.send_lazily(parts, len(weights))
    else:
        connection.send(request)


async def _wait_while_active(connection: Connection, outcomes: asyncio.Queue[T], idle_timeout_s: float) -> T:
    """Return the next outcome, however long the transfer takes. Raise `TimeoutError` if it stalls.

    The receiving side of a transfer sends heartbeats, since the sending side closes a silent connection.
    """
    silence = SilenceTimer(connection.received_bytes)
    while True:
        try:
            return await asyncio.wait_for(outcomes.get(), PROGRESS_INTERVAL_S)
        except TimeoutError:
            if silence.update_counter(connection.received_bytes, PROGRESS_INTERVAL_S) >= idle_timeout_s:
                raise
            if not silence.duration:
                connection.send(Heartbeat())


def _find_leader_status(outcomes: dict[int, _Outcome]) -> api.ReplicaStatus | None:
    return next(
        (o for o in outcomes.values() if isinstance(o, api.ReplicaStatus) and o.role == "leader"), None
    )


def _describe_outcome(outcome: _Outcome) -> api.ReplicaStatus | str:
    if isinstance(outcome, ssl.SSLCertVerificationError):
        return (
            f"its certificate is not valid for this bundle ({outcome.verify_message}); "
            "is the bundle from another `gpsl init` or `gpsl reissue`?"
        )
    return outcome if isinstance(outcome, api.ReplicaStatus) else str(outcome) or "no answer"


async def _cancel_calls(calls: Collection[asyncio.Task[Any]]) -> None:
    for call in calls:
        call.cancel()
    await asyncio.gather(*calls, return_exceptions=True)
