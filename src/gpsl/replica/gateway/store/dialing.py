"""Opens a gateway's TLS connections to the gateways of other replicas."""

import asyncio
import logging

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.errors import GpslError
from gpsl.replica.gateway.store.peer_links import Link
from gpsl.replica.messages.copy_messages import COPY_REPLY_DECODER
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.tls import Credentials, build_client_context, get_peer_identity

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 5.0


class PeerDialer:
    def __init__(self, credentials: Credentials) -> None:
        self._context = build_client_context(credentials)
        self._connector = Connector()
        self._tasks: set[asyncio.Task[None]] = set()
        self._unreachable_ids: set[int] = set()

    def dial_peer(self, replica_id: int, address: ReplicaAddress, link: Link) -> None:
        self._tasks.add(task := asyncio.create_task(self._connect_link(replica_id, address, link)))
        task.add_done_callback(self._tasks.discard)

    async def _connect_link(self, replica_id: int, address: ReplicaAddress, link: Link) -> None:
        connection = Connection(COPY_REPLY_DECODER, link.handle_reply, lambda _: link.handle_close())
        host, port = address.host, address.client_port
        try:
            await self._connector.open_connection((host, port), connection, self._context, CONNECT_TIMEOUT_S)
            if not connection.is_open:
                return
            identity = get_peer_identity(connection.transport)
            if (identity.role, identity.name) != ("replica", str(replica_id)):
                raise GpslError(f"its certificate names {identity.role} {identity.name!r}")
        except (OSError, GpslError) as error:
            if replica_id not in self._unreachable_ids:
                logger.warning(
                    "no copy of stored rows with replica %d at %s:%d: %r", replica_id, host, port, error
                )
            self._unreachable_ids.add(replica_id)
            if connection.is_open:
                connection.abort()
            link.handle_close()
        else:
            self._unreachable_ids.discard(replica_id)
            link.handle_open(connection)
