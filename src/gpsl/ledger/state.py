"""The replicated state of a cluster: its roster and its runs."""

import unicodedata
from typing import Any, Self

import msgspec
import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.ledger.run_state import Checkpoint, Effects, RunState
from gpsl.settings import RunSettings

MAX_REQUEST_IDS = 4096


class ClientEntry(msgspec.Struct):
    name: str
    serials: list[int]
    """The serial numbers of its valid certificates, oldest first; empty if it is revoked."""


class PastRun(msgspec.Struct, frozen=True):
    run_id: bytes
    settings: RunSettings
    first_log_index: int
    checkpoints: list[Checkpoint]
    evaluation: commands.RecordEvaluation | None
    abandonment: commands.AbandonedRun | None = None
    is_interrupted: bool = False
    epoch_losses: list[EpochLoss] = []


class ClusterState(msgspec.Struct):
    applied_index: int = 0
    applied_term: int = 0
    clients: list[ClientEntry] = []
    """A client's index in this list never changes."""
    run: RunState | None = None
    past_runs: list[PastRun] = []
    applied_term_nonce: int = 0
    request_ids: list[bytes] = []
    """Of the latest operator requests that have taken effect."""

    def apply_command(self, command: commands.Command, payload: bytes) -> Effects:
        if isinstance(command, commands.RequestedCommand) and command.request_id:
            self.request_ids = [*self.request_ids, command.request_id][-MAX_REQUEST_IDS:]
        match command:
            case commands.RecordRequest():
                pass
            case commands.RegisterClients():
                self._register_clients(command)
            case commands.RevokeCertificates():
                entry = self.clients[command.client]
                entry.serials = [serial for serial in entry.serials if serial not in command.serials]
            case commands.RevokeClient():
                self.clients[command.client].serials = []
            case commands.StartRun():
                return self._start_run(command)
            case _:
                assert self.run
                return self.run.apply_command(command, payload)
        return Effects()

    def get_client_indices(self) -> dict[str, int]:
        return {client.name: index for index, client in enumerate(self.clients)}

    def encode_snapshot(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=_encode_array)

    @classmethod
    def decode_snapshot(cls, snapshot: bytes | memoryview) -> Self:
        return msgspec.msgpack.decode(snapshot, type=cls, dec_hook=_decode_array)

    def _start_run(self, command: commands.StartRun) -> Effects:
        """The previous run's last blobs keep their references, so that it can still be exported."""
        previous, predecessor = self.run, command.predecessor
        self.run = run = RunState(
            command.run_id,
            command.settings,
            self.applied_index,
            command.initial_weights_digest,
            command.pause_step,
            chain_hash=command.run_id,
        )
        if previous is None:
            return Effects()
        run.earlier_holdings = previous.earlier_holdings | previous.holdings
        run.split_summaries = dict(previous.split_summaries)
        if predecessor is None:
            # Earlier releases counted a run that had lost its pool as finished.
            assert previous.is_finished or previous.get_remaining_samples() == 0
            self.past_runs.append(summarize_run(previous))
            had_trial = previous.initialization and previous.initialization.pipeline.trial
            return Effects(previous.list_initial_blobs() if had_trial else ())
        assert previous.initialization and previous.initialization.pipeline.trial and not previous.is_finished
        self.past_runs.append(msgspec.structs.replace(summarize_run(previous), abandonment=predecessor.run))
        run.predecessor, run.holdings = predecessor.run, dict(predecessor.holdings)
        run.learning_rate_factor = predecessor.learning_rate_factor
        for inherited_command in predecessor.membership:
            run.apply_command(inherited_command, b"")
        return Effects()

    def _register_clients(self, command: commands.RegisterClients) -> None:
        indices = self.get_client_indices()
        for name, serial in command.certificates:
            if name not in indices:
                indices[name] = len(self.clients)
                self.clients.append(ClientEntry(name, []))
            client = indices[name]
            if command.revokes_others:
                self.clients[client].serials = []
            if serial not in self.clients[client].serials:
                self.clients[client].serials.append(serial)
            departure = self.run.departures.get(client) if self.run and command.lifts_drop else None
            if self.run and departure and departure.reason in ("operator", "revoked"):
                self.run.departures[client] = msgspec.structs.replace(departure, may_return=True)


def fold_client_name(name: str) -> str:
    """Return a key that is equal for names that a case-insensitive file system may not distinguish."""
    return unicodedata.normalize("NFKC", name).casefold()


def summarize_run(run: RunState) -> PastRun:
    """Return the run with every state that can be exported: its checkpoints and its last commit."""
    checkpoints = list(run.checkpoints)
    if run.initialization and run.latest_checkpoint not in checkpoints:
        checkpoints.append(run.latest_checkpoint)
    return PastRun(
        run.run_id,
        run.settings,
        run.first_log_index,
        checkpoints,
        run.evaluation,
        None,
        run.is_interrupted,
        run.get_epoch_losses(),
    )


def _encode_array(array: Any) -> tuple[str, bytes]:
    return array.dtype.str, array.tobytes()


def _decode_array(_: type, encoded: Any) -> Any:
    dtype, data = encoded
    return np.frombuffer(data, dtype).copy()
