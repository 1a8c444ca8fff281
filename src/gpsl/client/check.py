"""`gpsl client --check`: reads every sample and connects to every replica, without joining a run."""

import asyncio
import contextlib
import random
import ssl
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from torch.utils.data import Dataset

from gpsl.client.connection.runner import Dialer
from gpsl.client.datasets.sample_ids import check_sample_ids
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.validation.sample_keys import describe_row
from gpsl.client.validation.split_listing import SplitListing
from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.data.pixel_digests import ImageSize, PixelCollector
from gpsl.deployment.bundle import Bundle
from gpsl.errors import GpslError
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.protocol import client_messages as wire
from gpsl.protocol.validation_skips import ERROR_HINT, SKIP_REASONS
from gpsl.transport.dialing import Address, Connector
from gpsl.transport.tls import build_client_context

GREETING_TIMEOUT_S = 10.0


class ConnectionResult(NamedTuple):
    address: Address
    is_authenticated: bool
    """Whether both sides accepted the other's certificate. Registration is a separate step."""
    detail: str
    admission: wire.Admission | None = None


@dataclass
class DatasetScan:
    """One dataset, loaded as in training."""

    loader: SampleLoader
    sample_ids: list[str] | None
    rows: Sequence[int]
    """Those that `check_samples` reads."""
    copied_rows: list[int] = field(default_factory=list)
    """The rows that `check_samples` has found among the `training_images`."""

    @classmethod
    def from_dataset(
        cls, dataset: Dataset[Any], engine: ClientEngine, max_samples: int | None = None
    ) -> "DatasetScan":
        loader = SampleLoader(dataset, engine)
        with convert_task_errors("get_sample_ids"), engine.server_values.forbid_changes("get_sample_ids"):
            sample_ids = check_sample_ids(engine.task.get_sample_ids(dataset), loader.row_count)
        rows: Sequence[int] = range(loader.row_count)
        if max_samples and max_samples < len(rows):  # Each check reads other samples.
            rows = sorted(random.SystemRandom().sample(rows, max_samples))
        return cls(loader, sample_ids, rows)

    def check_samples(self, training_images: dict[int, ImageSize]) -> Iterator[str | None]:
        """Yield, for each sample, None if it is readable, and otherwise its id and its error."""
        rows, sizes = self.rows, set(training_images.values())
        with self.loader.prefetch_rows(rows):
            for row in rows:
                with PixelCollector(sizes) if sizes else contextlib.nullcontext({}) as digests:
                    error = self.loader.check_row(row)
                if not training_images.keys().isdisjoint(digests):
                    self.copied_rows.append(row)
                sample_id = f"index {row}" if self.sample_ids is None else self.sample_ids[row]
                yield None if error is None else f"{sample_id}: {describe_exception(error)}"

    def describe_overlap(self, listing: SplitListing) -> list[str]:
        """Return why an evaluation would skip samples of this validation dataset."""
        if listing.problem:
            return [f"an evaluation would skip every validation sample: {SKIP_REASONS[listing.problem]}"]
        if not (rows := {*self.copied_rows, *listing.is_overlapping.nonzero()[0].tolist()}):
            return []
        name = describe_row(self.loader.dataset, min(rows))
        return [
            f"an evaluation would skip {len(rows):,} validation samples that have the id, the index, the "
            f"group or the content of a training sample, such as {name}; "
            f"if they are other samples, {ERROR_HINT}"
        ]


async def check_connections(bundle: Bundle) -> dict[int, ConnectionResult]:
    """Greet each replica. A greeting opens no session, so it does not disturb a running client."""
    context = build_client_context(bundle.credentials)
    results = await _check_replicas(bundle.replicas, context)
    reports = [result.admission.replicas for result in results.values() if result.admission]
    replicas = select_latest_set(*filter(None, reports), bundle.replicas)
    if not replicas.supersedes(bundle.replicas):
        return results
    # The replicas have changed since the bundle was issued. Like a client, use whichever address works.
    working_results = {replica: result for replica, result in results.items() if result.is_authenticated}
    results = await _check_replicas(replicas, context)
    return {replica: working_results.get(replica, result) for replica, result in results.items()}


async def _check_replicas(replicas: ReplicaSet, context: ssl.SSLContext) -> dict[int, ConnectionResult]:
    addresses = replicas.get_client_addresses()
    results = await asyncio.gather(*(_check_connection(*item, context) for item in addresses.items()))
    return dict(zip(addresses, results, strict=True))


async def _check_connection(replica: int, address: Address, context: ssl.SSLContext) -> ConnectionResult:
    outcomes: asyncio.Queue[wire.GatewayMessage | Exception | None] = asyncio.Queue()
    dialer = Dialer(Connector(uses_proxy=True))
    connection = dialer.create_connection(replica, outcomes.put_nowait, outcomes.put_nowait)
    try:
        await dialer.open_connection(replica, address, context, connection)
    except ssl.SSLCertVerificationError as error:
        return ConnectionResult(
            address, False, f"its certificate is not valid for this bundle: {error.verify_message}"
        )
    except (OSError, GpslError) as error:
        return ConnectionResult(address, False, f"unreachable: {str(error) or 'timed out'}")
    try:
        connection.send(wire.HELLO)
        outcome = await asyncio.wait_for(outcomes.get(), GREETING_TIMEOUT_S)
    except TimeoutError:
        return ConnectionResult(
            address, True, "TLS works, but the replica has no roster yet; is every replica started?"
        )
    finally:
        connection.abort()
    if isinstance(outcome, wire.Refusal):
        return ConnectionResult(
            address, True, f"TLS works, but the replica refuses the client: {outcome.detail}"
        )
    if outcome is None or isinstance(outcome, Exception):
        # In TLS 1.3, the server verifies the client's certificate after the client's handshake has ended.
        return ConnectionResult(
            address,
            False,
            f"it closed the connection; is this certificate expired or foreign? {outcome or ''}".strip(),
        )
    admission = outcome if isinstance(outcome, wire.Admission) else None
    return ConnectionResult(address, True, "connected and registered", admission)
