"""An operator's connection to a cluster."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncGenerator, Sequence
from typing import TypeVar

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.deployment.bundle import Bundle
from gpsl.deployment.versions import VersionMismatchError, check_version
from gpsl.errors import GpslError
from gpsl.protocol import operator_messages as api
from gpsl.protocol.client_messages import PROTOCOL_VERSION, Hello, Refusal
from gpsl.transport.connection import Connection
from gpsl.transport.tls import build_client_context

R = TypeVar("R", bound=api.OperatorReply)

STATUS_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 15.0
RETRY_DELAY_S = 0.05

_decoder = msgspec.msgpack.Decoder(api.ToOperator)


class NoLeaderError(GpslError):
    """No leader answered in time."""


class RequestFailedError(GpslError):
    """A replica refused the request."""


class Operator:
    """Each request uses a connection of its own. Requests to the leader are repeated across failovers."""

    def __init__(
        self, bundle: Bundle, addresses: Sequence[tuple[str, int]] | None = None, timeout_s: float = 30.0
    ) -> None:
        self.addresses = addresses or [(replica.host, replica.client_port) for replica in bundle.replicas]
        self.expires_at = bundle.expires_at
        self._timeout_s = timeout_s
        self._tls_context = build_client_context(bundle.credentials)

    async def call_replica(
        self, replica: int, request: api.OperatorRequest, idle_timeout_s: float = IDLE_TIMEOUT_S
    ) -> api.OperatorReply:
        """Return the reply of one replica. Raise `OSError` if it is unreachable or silent."""
        loop = asyncio.get_running_loop()
        outcomes: asyncio.Queue[api.ToOperator | Exception | None] = asyncio.Queue()
        connection = Connection(_decoder, outcomes.put_nowait, outcomes.put_nowait)
        async with asyncio.timeout(idle_timeout_s):
            await loop.create_connection(lambda: connection, *self.addresses[replica], ssl=self._tls_context)
        try:
            connection.send(Hello(PROTOCOL_VERSION), request)
            while True:
                progress = connection.received_bytes, connection.get_unsent_bytes()
                try:
                    outcome = await asyncio.wait_for(outcomes.get(), idle_timeout_s)
                    break
                except TimeoutError:
                    if progress == (connection.received_bytes, connection.get_unsent_bytes()):
                        raise
        finally:
            connection.abort()
        check_version(replica, outcome)
        if isinstance(outcome, Refusal | api.Failed):
            raise RequestFailedError(outcome.detail)
        if outcome is None or isinstance(outcome, Exception):
            raise ConnectionError(str(outcome or "the replica closed the connection"))
        if isinstance(outcome, api.ReplicaStatus) and outcome.replica_id != replica:
            raise ConnectionError(
                f"it runs with the bundle of replica {outcome.replica_id} instead of replicas/{replica}"
            )
        return outcome

    async def get_statuses(self) -> list[api.ReplicaStatus | str]:
        """Return each replica's status, or why it is unreachable."""
        return list(
            await asyncio.gather(*(self._get_status(replica) for replica in range(len(self.addresses))))
        )

    async def get_leader_status(self) -> api.ReplicaStatus | None:
        """Return the status of the first replica that answers as the leader, without waiting for the rest."""
        async with contextlib.aclosing(self._iterate_statuses(api.GetStatus(), STATUS_TIMEOUT_S)) as statuses:
            async for status in statuses:
                if status.role == "leader":
                    return status
        return None

    async def wait_for_step(self, step: int) -> api.ReplicaStatus:
        """Return the status of the first replica that has applied `step` steps or the run's end."""
        while True:
            async with contextlib.aclosing(
                self._iterate_statuses(api.WaitForStep(step), STATUS_TIMEOUT_S)
            ) as statuses:
                async for status in statuses:
                    return status
            await asyncio.sleep(RETRY_DELAY_S)

    async def call_leader(self, request: api.OperatorRequest, reply_type: type[R]) -> R:
        deadline = asyncio.get_running_loop().time() + self._timeout_s
        hint = ""
        is_sent = False
        while asyncio.get_running_loop().time() < deadline:
            hint = ""
            if status := await self.get_leader_status():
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
                    for replica in range(len(self.addresses)):  # The leader's copy may be corrupt.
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
            f"no leader answered within {self._timeout_s:g} s: {await self.describe_replicas()}{hint}"
        )

    async def describe_replicas(self) -> str:
        return "; ".join(
            f"replica {replica} is unreachable ({status})"
            if isinstance(status, str)
            else f"replica {replica} is {status.role}{status.problem and f' ({status.problem})'}"
            for replica, status in enumerate(await self.get_statuses())
        )

    async def read_ledger(self) -> list[Entry]:
        """Return the entries that had committed when the call began."""
        page = await self.call_leader(api.ReadLedger(1), api.LedgerPage)
        entries, last_index = page.entries, page.last_index
        while len(entries) < last_index:
            entries += (await self.call_leader(api.ReadLedger(len(entries) + 1), api.LedgerPage)).entries
        return entries

    async def _get_status(self, replica: int) -> api.ReplicaStatus | str:
        try:
            status = await self.call_replica(replica, api.GetStatus(), STATUS_TIMEOUT_S)
        except ssl.SSLCertVerificationError as error:
            return (
                f"its certificate is not valid for this bundle ({error.verify_message}); "
                "is the bundle from another `gpsl init` or `gpsl reissue`?"
            )
        except (OSError, VersionMismatchError) as error:
            return str(error) or "no answer"
        assert isinstance(status, api.ReplicaStatus)
        return status

    async def _iterate_statuses(
        self, request: api.OperatorRequest, timeout_s: float
    ) -> AsyncGenerator[api.ReplicaStatus, None]:
        """Yield the statuses as they arrive. Raise a version mismatch only after all the others."""
        mismatch = None
        calls = [
            asyncio.create_task(self.call_replica(replica, request, timeout_s))
            for replica in range(len(self.addresses))
        ]
        try:
            for call in asyncio.as_completed(calls):
                try:
                    if isinstance(status := await call, api.ReplicaStatus):
                        yield status
                except VersionMismatchError as error:
                    mismatch = error
                except OSError:
                    pass
            if mismatch:
                raise mismatch
        finally:
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
