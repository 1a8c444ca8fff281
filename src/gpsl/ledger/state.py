"""The replicated state of a cluster: its roster and its runs."""

import copy
import hashlib
import unicodedata
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any, Self

import msgspec
import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.ledger.revocation_order import find_unordered_serials
from gpsl.ledger.run_state import Checkpoint, Effects, RunState, list_state_blobs
from gpsl.ledger.transitions import apply_run_command
from gpsl.settings import RunSettings

MAX_SUMMARIZED_RUNS = 16
MAX_REQUEST_IDS = 4096
UNRECORDED_VALIDITY = timedelta(days=730)
"""The client certificates of ledger formats 1 to 5 expire at most this long after their registration."""


class ClientEntry(msgspec.Struct):
    name: str
    serials: list[int]
    """The serial numbers of its valid certificates, oldest first; empty if it is revoked."""
    expiries: dict[int, datetime] = {}
    """By serial number."""
    last_serial: int = 0
    """That of the latest registration, even if it is revoked."""
    policy: commands.DeclaredPolicy = commands.DeclaredPolicy()
    revocation_digest: bytes = b""
    """Identifies the last `RevokeClient` entry, until a readmission."""

    def get_expiry(self) -> datetime | None:
        """Return the expiry of the oldest valid certificate, which the use of a later one would revoke."""
        return self.expiries.get(self.serials[0]) if self.serials else None


class PastRun(msgspec.Struct, frozen=True):
    run_id: bytes
    settings: RunSettings
    first_log_index: int
    checkpoints: list[Checkpoint]
    evaluation: commands.RecordEvaluation | None
    abandonment: commands.AbandonedRun | None = None
    is_interrupted: bool = False
    epoch_losses: list[EpochLoss] = []
    step_count: int = 0
    other_blobs: tuple[bytes, ...] = ()
    """Its references beside those of `checkpoints`."""
    is_deleted: bool = False
    max_sample_counts: dict[int, int] = {}
    samples_digest: bytes = b""
    """As in `RunState`."""
    has_initial_weights: bool = True
    last_used_windows: dict[int, tuple[int, int]] = {}
    last_used_ranks: dict[int, tuple[int, int]] = {}
    inherited_clients: frozenset[int] = frozenset()
    used_row_counts: dict[int, int] = {}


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
    revocations: list[commands.Revocation] = []
    queued_runs: list[commands.StartRun] = []
    """In the order in which they start."""
    cancelled_run_ids: list[bytes] = []
    """Of the latest runs that were deleted from the queue. A repeated request must not queue one again."""
    past_split_summaries: dict[bytes, dict[int, bytes]] = {}
    """By id, those of the latest training runs. The evaluation of an export begins with its run's."""
    suspended_run: RunState | None = None
    """The last training run, while only evaluations have followed it. `past_runs` has its blob references."""
    withdrawn_results: dict[bytes, int] = {}
    """The per-sample results that the leader must delete, by digest, and their client that has forbidden row
    storage. `RecordPolicy` cannot release them, because its entries before format 7 did not."""
    recovery_losses: list[commands.RecordRecoveryLoss] = []
    final_progress: dict[int, commands.FinalProgress] = {}
    """By client, that of its last earlier run with windows from the row store."""

    def apply_command(self, command: commands.Command, payload: bytes) -> Effects:
        if isinstance(command, commands.RequestedCommand) and command.request_id:
            self.request_ids = [*self.request_ids, command.request_id][-MAX_REQUEST_IDS:]
        match command:
            case commands.RecordRequest():
                pass
            case commands.RegisterClients():
                self._register_clients(command, payload)
            case commands.RecordExpiry():
                for client, serial in command.certificates:
                    self.clients[client].expiries[serial] = command.expires_at
            case commands.RecordPolicy():
                if self.allows_row_storage(command.client) and not command.policy.allows_row_storage:
                    self._withdraw_sample_results(command.client)
                self.clients[command.client].policy = command.policy
            case commands.RecordRecoveryLoss():
                self.recovery_losses.append(command)
            case commands.DeleteSampleResults():
                return Effects(tuple(self._delete_sample_results()))
            case commands.RestoreRevocations():
                self._restore_revocations(command.revocations)
                for entry in self.clients:
                    entry.serials = [item for item in entry.serials if item not in command.opposed_serials]
                for client, serial in command.readmissions:
                    entry = self.clients[client]
                    entry.serials.append(serial)
                    entry.last_serial, entry.revocation_digest = serial, b""
                    self._lift_drop(client)
            case commands.RevokeCertificates():
                self._revoke_serials(command.client, command.serials, payload)
            case commands.RevokeClient():
                entry = self.clients[command.client]
                former_digest = b"" if entry.serials else entry.revocation_digest
                entry.revocation_digest = _hash_entry(former_digest + payload)
                last_serials = [entry.last_serial] if command.is_always_listed and entry.last_serial else []
                self._revoke_serials(command.client, entry.serials or last_serials, former_digest + payload)
            case commands.StartRun():
                return self._start_run(command)
            case commands.QueueRun():
                self.queued_runs.append(command.start)
            case commands.SignPackage() if command.queued_run_id:
                index = [start.run_id for start in self.queued_runs].index(command.queued_run_id)
                settings = command.update_settings(self.queued_runs[index].settings)
                self.queued_runs[index] = msgspec.structs.replace(self.queued_runs[index], settings=settings)
            case commands.RecordLeave() | commands.ChangeSettings() if command.is_for_suspended_run:
                assert self.suspended_run
                return apply_run_command(self.suspended_run, command, payload)
            case commands.StopRun() if command.is_for_suspended_run:
                self.suspended_run = None
            case commands.ReopenRun():
                return self._reopen_run(command)
            case commands.DeleteRun():
                return Effects(tuple(self._delete_run(command.run_id)))
            case _:
                assert self.run
                return apply_run_command(self.run, command, payload)
        return Effects()

    def get_previous_run_id(self) -> bytes:
        """In a committed state, return the id of the run that started last before the current one, or b""."""
        assert self.run
        start_index = self.run.first_log_index
        starts = [(past.first_log_index, past.run_id) for past in self.past_runs]
        return max((start for start in starts if start[0] < start_index), default=(0, b""))[1]

    def find_last_training_runs(self) -> dict[int, bytes]:
        """Return, by client, the id of the last earlier training run that had it as a member."""
        runs = sorted(self.past_runs, key=lambda past: past.first_log_index)
        return {
            client: past.run_id
            for past in runs
            if not past.settings.is_evaluation
            for client in past.max_sample_counts
            if client not in past.inherited_clients
        }

    def find_last_uses(self, client: int) -> list[commands.LastUse]:
        """Return those of `client` in the last two runs that have used its samples, the latest first."""
        assert self.run
        past_runs = sorted(self.past_runs, key=lambda past: -past.first_log_index)
        runs: list[PastRun | RunState] = [self.run, *past_runs]
        uses = (
            commands.LastUse(
                run.run_id,
                run.last_used_windows.get(client),
                run.last_used_ranks.get(client),
                run.used_row_counts.get(client, 0),
            )
            for run in runs
        )
        return [use for use in uses if use.window or use.rank][:2]

    def list_extensible_runs(self) -> list[RunState]:
        """Return the runs with a chain to which later entries may append."""
        return [run for run in (self.run, self.suspended_run) if run and run.link_count]

    def allows_row_storage(self, client: int) -> bool:
        return self.clients[client].policy.allows_row_storage

    def get_client_indices(self) -> dict[str, int]:
        return {client.name: index for index, client in enumerate(self.clients)}

    def find_unknown_revocations(self, reported: Iterable[commands.Revocation]) -> list[commands.Revocation]:
        distinct = dict.fromkeys(reported)
        known = set(self.revocations) if distinct else ()
        return [revocation for revocation in distinct if revocation not in known]

    def find_replacements(self) -> dict[int, list[int]]:
        """Map each revoked serial number to those that remained, or with which its client was readmitted."""
        merged: dict[tuple[bytes, tuple[int, ...]], list[int]] = {}
        for item in self.revocations:
            merged.setdefault((item.entry_digest, item.serials), []).extend(item.remaining_serials)
        replacements: dict[int, list[int]] = {}
        for (_, serials), remaining_serials in merged.items():
            for serial in set(serials).difference(remaining_serials):
                replacements.setdefault(serial, []).extend(remaining_serials)
        return replacements

    def preview_clients(self, reported: Iterable[commands.Revocation]) -> list[ClientEntry]:
        """Return `clients` as it would be after those revocations in `reported` that this state lacks."""
        if not (revocations := self.find_unknown_revocations(reported)):
            return self.clients
        preview = ClusterState(clients=copy.deepcopy(self.clients), revocations=list(self.revocations))
        preview._restore_revocations(revocations)
        opposed_serials = self.find_opposed_serials(revocations)
        for entry in preview.clients:
            entry.serials = [serial for serial in entry.serials if serial not in opposed_serials]
        for client, serial in self.find_lost_readmissions(revocations):
            preview.clients[client].serials.append(serial)
        return preview.clients

    def find_lost_readmissions(self, lost: list[commands.Revocation]) -> list[tuple[int, int]]:
        """Return each revoked client with a serial number that only the revocations in `lost` admit.

        A readmission has amended the client's last revocation. One without an amendment is more recent.
        """
        merged = ClusterState(revocations=[*self.revocations, *lost])
        before, after = self._find_unopposed_replacements(), merged._find_unopposed_replacements()
        opposed_serials = self.find_opposed_serials(lost)
        amended_digests = {b"", *(item.entry_digest for item in merged.revocations if item.remaining_serials)}
        return [
            (client, serial)
            for client, entry in enumerate(self.clients)
            if opposed_serials.issuperset(entry.serials) and entry.revocation_digest in amended_digests
            for serial in _resolve_serials([entry.last_serial], after)
            if serial not in opposed_serials and serial not in _resolve_serials([entry.last_serial], before)
        ]

    def find_opposed_serials(self, lost: list[commands.Revocation]) -> set[int]:
        """Return the certificates that `lost` voids, because another history has revoked their client."""
        merged = ClusterState(revocations=[*self.revocations, *lost])
        valid_serials = {serial for entry in self.clients for serial in entry.serials}
        opposed_serials = merged._list_opposed_serials() - (self._list_opposed_serials() & valid_serials)
        # No revocation links a pending renewal to its client's other certificates. Only the roster does.
        replacements, unopposed = merged.find_replacements(), merged._find_unopposed_replacements()
        revoked_serials = {
            serial for item in lost if not item.remaining_serials for serial in item.serials
        } & replacements.keys()
        renewals = {serial: later for serial, later in replacements.items() if serial not in revoked_serials}
        linked_serials = {serial for item in lost for serial in item.serials}
        linked_serials.update(_resolve_serials(list(revoked_serials), unopposed))
        for entry in self.clients:
            if opposed_serials.intersection(entry.serials) or revoked_serials.intersection(
                _resolve_serials(entry.serials, renewals)
            ):
                opposed_serials |= set(entry.serials) - linked_serials
        return opposed_serials

    def _list_opposed_serials(self) -> set[int]:
        replacements, unopposed = self.find_replacements(), self._find_unopposed_replacements()
        serials = [serial for serial in unopposed if unopposed[serial] != replacements[serial]]
        renewals = set(_resolve_serials(serials, replacements)) - set(_resolve_serials(serials, unopposed))
        return renewals | (find_unordered_serials(self.revocations) - replacements.keys())

    def _find_unopposed_replacements(self) -> dict[int, list[int]]:
        """Only readmissions replace the certificates of a revoked client, and no other history's renewal."""
        keys = {(item.entry_digest, item.serials) for item in self.revocations if not item.remaining_serials}
        of_clients = [item for item in self.revocations if (item.entry_digest, item.serials) in keys]
        return self.find_replacements() | ClusterState(revocations=of_clients).find_replacements()

    def encode_snapshot(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=_encode_array)

    @classmethod
    def decode_snapshot(cls, snapshot: bytes | memoryview) -> Self:
        return msgspec.msgpack.decode(snapshot, type=cls, dec_hook=_decode_array)

    def _start_run(self, command: commands.StartRun) -> Effects:
        """The previous run's last blobs keep their references, so that it can still be exported."""
        previous, predecessor = self.run, command.predecessor
        self.queued_runs = [start for start in self.queued_runs if start.run_id != command.run_id]
        self.run = run = RunState(
            command.run_id,
            command.settings,
            self.applied_index,
            command.initial_weights_digest,
            command.pause_step,
            chain_hash=command.run_id,
            is_obsolete=command.is_obsolete,
        )
        if previous is None:
            return Effects()
        if previous.has_stored_windows:
            self.final_progress |= {c: previous.build_final_progress(c) for c in previous.max_sample_counts}
        if not command.suspends_training_run:
            self.suspended_run = None
        elif not (previous.settings.is_evaluation or previous.is_stopped):
            self.suspended_run = previous
        run.earlier_max_sample_counts = previous.earlier_max_sample_counts | previous.max_sample_counts
        if (
            previous.settings.is_evaluation
            and previous.epoch
            and not any(previous.max_sample_counts.values())
        ):
            run.earlier_max_sample_counts = previous.earlier_max_sample_counts  # It loaded no training data.
        if not previous.settings.is_evaluation:
            entries = [*self.past_split_summaries.items(), (previous.run_id, previous.split_summaries)]
            self.past_split_summaries = dict(entries[-MAX_SUMMARIZED_RUNS:])
        summaries = next(reversed(self.past_split_summaries.values()), {})
        run.split_summaries = summaries | self.past_split_summaries.get(command.settings.weights_run_id, {})
        run.has_export_sources = all(
            past.has_initial_weights
            for past in (*self.past_runs, summarize_run(previous))
            if past.run_id == command.settings.weights_run_id
        )
        if predecessor is None:
            # Earlier releases counted a run that had lost its pool as finished.
            assert previous.is_finished or previous.get_remaining_samples() == 0
            return Effects(tuple(self._retire_run(previous)))
        assert (
            previous.initialization
            and previous.initialization.pipeline.may_abandon_run
            and not previous.is_finished
        )
        # The successor inherits the package's reference.
        own_blobs = (*previous.weights_digests, *previous.list_result_blobs())
        self.past_runs.append(
            msgspec.structs.replace(
                summarize_run(previous), abandonment=predecessor.run, other_blobs=own_blobs
            )
        )
        run.predecessor, run.max_sample_counts = predecessor.run, dict(predecessor.max_sample_counts)
        run.learning_rate_factor, run.predecessor_build = predecessor.learning_rate_factor, predecessor.build
        for inherited_command in predecessor.membership:
            apply_run_command(run, inherited_command, b"")
        run.inherited_clients = frozenset(run.max_sample_counts)
        return Effects()

    def _reopen_run(self, command: commands.ReopenRun) -> Effects:
        evaluation, run = self.run, self.suspended_run
        assert evaluation and evaluation.is_finished and run and run.run_id == command.run_id
        released = tuple(self._retire_run(evaluation))
        index = [past.run_id for past in self.past_runs].index(run.run_id)
        del self.past_runs[index]
        self.final_progress = {
            c: final for c, final in self.final_progress.items() if final.run_id != run.run_id
        }
        if run.predecessor:  # An abandoned run directly precedes its successor.
            self.past_runs.append(self.past_runs.pop(index - 1))
        if command.package:
            run.settings = msgspec.structs.replace(run.settings, package=command.package)
        self.run, self.suspended_run, run.timers = run, None, commands.RecordTimers()
        return Effects(released)

    def _retire_run(self, run: RunState) -> Iterator[bytes]:
        """Append the ended `run` to `past_runs`, and yield the blobs that it no longer needs."""
        blobs = (*run.weights_digests, *run.list_result_blobs(), *_list_package_blobs(run.settings))
        if run.initialization is None:
            blobs += run.list_initial_blobs()
            yield from [run.publication.weights_digest] if run.publication else []
        elif run.initialization.pipeline.may_abandon_run and run is self.suspended_run:
            blobs += run.list_initial_blobs()  # Its continuation may still need a successor.
        elif run.initialization.pipeline.may_abandon_run:
            yield from run.list_initial_blobs()
        if run.is_deleted:
            yield from blobs
        self.past_runs.append(
            msgspec.structs.replace(summarize_run(run), other_blobs=() if run.is_deleted else blobs)
        )

    def _delete_run(self, run_id: bytes) -> Iterator[bytes]:
        """Yield the released blobs. A successor's deletion includes the abandoned run, for their package."""
        if start := next((start for start in self.queued_runs if start.run_id == run_id), None):
            self.queued_runs.remove(start)
            self.cancelled_run_ids = [*self.cancelled_run_ids, run_id][-MAX_REQUEST_IDS:]
            yield from filter(None, [start.initial_weights_digest, *_list_package_blobs(start.settings)])
            return
        if self.suspended_run and self.suspended_run.run_id == run_id:
            self.suspended_run = None
        if self.run and self.run.run_id == run_id:
            assert self.run.is_finished
            yield from list_state_blobs(summarize_run(self.run).checkpoints)
            yield from self.run.list_result_blobs()
            self.run.samples_digest = b""
            self.run.is_deleted, self.run.is_stopped, self.run.checkpoints = True, True, []
        run_ids = [*(past.run_id for past in self.past_runs), self.run.run_id if self.run else b""]
        for index, past in enumerate(self.past_runs):
            if past.run_id == run_id or (past.abandonment and run_ids[index + 1] == run_id):
                yield from (*list_state_blobs(past.checkpoints), *past.other_blobs)
                self.past_runs[index] = msgspec.structs.replace(
                    past, checkpoints=[], other_blobs=(), is_deleted=True
                )

    def _withdraw_sample_results(self, client: int) -> None:
        for run in filter(None, (self.run, *self.past_runs)):
            if run.samples_digest and not (
                run.evaluation and all(result.client != client for result in run.evaluation.clients)
            ):
                self.withdrawn_results[run.samples_digest] = client

    def _delete_sample_results(self) -> Iterator[bytes]:
        """Yield the released blobs. `past_runs` has the reference of the suspended run."""
        if self.run and self.run.samples_digest in self.withdrawn_results:
            yield self.run.samples_digest
        for run in filter(None, (self.run, self.suspended_run)):
            if run.samples_digest in self.withdrawn_results:
                run.evaluation, run.samples_digest = self._remove_sample_results(run), b""
        for index, past in enumerate(self.past_runs):
            if past.samples_digest in self.withdrawn_results and not past.is_deleted:
                yield past.samples_digest
                blobs = tuple(digest for digest in past.other_blobs if digest != past.samples_digest)
                self.past_runs[index] = msgspec.structs.replace(
                    past, evaluation=self._remove_sample_results(past), other_blobs=blobs, samples_digest=b""
                )
        self.withdrawn_results = {}

    def _remove_sample_results(self, run: RunState | PastRun) -> commands.RecordEvaluation | None:
        name = self.clients[self.withdrawn_results[run.samples_digest]].name
        problem = f"they were deleted when client {name!r} forbade row storage; `gpsl evaluate` its export"
        return run.evaluation and msgspec.structs.replace(
            run.evaluation, samples_digest=b"", samples_problem=problem
        )

    def _revoke_serials(self, client: int, serials: list[int], payload: bytes) -> None:
        entry, digest = self.clients[client], _hash_entry(payload)
        entry.serials = [serial for serial in entry.serials if serial not in serials]
        if serials:
            self.revocations.append(commands.Revocation(digest, tuple(serials), tuple(entry.serials)))

    def _restore_revocations(self, revocations: list[commands.Revocation]) -> None:
        """Replace each revoked certificate with those that had replaced it, unless they are revoked too."""
        self.revocations += revocations
        replacements = self.find_replacements()
        digests = {
            serial: item.entry_digest
            for item in revocations
            if not item.remaining_serials
            for serial in item.serials
        }
        for entry in self.clients:
            serials = _resolve_serials(entry.serials, replacements)
            if entry.serials and not serials and replacements.get(entry.last_serial) == []:
                entry.revocation_digest = digests.get(entry.last_serial, b"")
            entry.serials = serials

    def _add_serial(self, entry: ClientEntry, serial: int) -> None:
        """Amend the revocations that would otherwise undo this registration after a restore."""
        serials = {serial} if entry.serials else {serial, entry.last_serial}
        # After a restore, the client's revocation may name a lost renewal of `last_serial`.
        is_revoked = bool(entry.last_serial) and not entry.serials
        renewals = _list_successors([entry.last_serial], self.find_replacements()) if is_revoked else []
        self.revocations += self.find_unknown_revocations(
            commands.Revocation(revocation.entry_digest, revocation.serials, (serial,))
            for revocation in self.revocations
            if not serials.isdisjoint(revocation.serials)
            or revocation.entry_digest == entry.revocation_digest
            or (not revocation.remaining_serials and any(x in revocation.serials for x in renewals))
        )
        if entry.revocation_digest not in (b"", *(item.entry_digest for item in self.revocations)):
            # That entry was for a revoked client, so it has left no revocation to amend.
            revocation = commands.Revocation(entry.revocation_digest, (entry.last_serial,), (serial,))
            self.revocations.append(revocation)
        entry.serials.append(serial)
        entry.last_serial, entry.revocation_digest = serial, b""

    def _register_clients(self, command: commands.RegisterClients, payload: bytes) -> None:
        indices, expires_at = self.get_client_indices(), command.expires_at
        if expires_at is None and self.clients:  # The bundles have the initial roster's expiry.
            expires_at = datetime.fromtimestamp(commands.decode_record(payload).time, UTC)
            expires_at += UNRECORDED_VALIDITY
        for name, serial in command.certificates:
            if name not in indices:
                indices[name] = len(self.clients)
                self.clients.append(ClientEntry(name, []))
            client = indices[name]
            entry = self.clients[client]
            if serial not in entry.serials:
                self._add_serial(entry, serial)
            if expires_at:
                entry.expiries[serial] = expires_at
            if command.revokes_others:
                self._revoke_serials(client, [other for other in entry.serials if other != serial], payload)
            if command.lifts_drop:
                self._lift_drop(client)

    def _lift_drop(self, client: int) -> None:
        for run in filter(None, (self.run, self.suspended_run)):
            if (departure := run.departures.get(client)) and departure.reason in ("operator", "revoked"):
                run.departures[client] = msgspec.structs.replace(departure, may_return=True)


def _hash_entry(payload: bytes) -> bytes:
    return hashlib.sha256(payload).digest()[:8]


def _resolve_serials(serials: list[int], replacements: dict[int, list[int]]) -> list[int]:
    """Return the valid serial numbers among `serials` and their direct and indirect `replacements`."""
    return [serial for serial in _list_successors(serials, replacements) if serial not in replacements]


def _list_successors(serials: list[int], replacements: dict[int, list[int]]) -> list[int]:
    """Return `serials` and their direct and indirect `replacements`, including the revoked ones."""
    stack, visited_serials = serials[::-1], []
    while stack:  # Depth first, so that the oldest certificate stays first.
        if (serial := stack.pop()) not in visited_serials:
            visited_serials.append(serial)
            stack += reversed(replacements.get(serial, []))
    return visited_serials


def fold_client_name(name: str) -> str:
    """Return a key that is equal for names that a case-insensitive file system may not distinguish."""
    return unicodedata.normalize("NFKC", name).casefold()


def summarize_run(run: RunState) -> PastRun:
    """Return the run with every state that can be exported: its checkpoints and its last commit."""
    checkpoints = list(run.checkpoints)
    if run.initialization and not run.is_deleted and run.latest_checkpoint not in checkpoints:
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
        run.step_count,
        is_deleted=run.is_deleted,
        max_sample_counts=run.max_sample_counts,
        samples_digest=run.samples_digest,
        has_initial_weights=run.initial_weights_digest is not None,
        last_used_windows=dict(run.last_used_windows),
        last_used_ranks=dict(run.last_used_ranks),
        used_row_counts=dict(run.used_row_counts),
        inherited_clients=run.inherited_clients,
    )


def _list_package_blobs(settings: RunSettings) -> tuple[bytes, ...]:
    return (settings.package.digest,) if settings.package else ()


def _encode_array(array: Any) -> tuple[str, bytes]:
    return array.dtype.str, array.tobytes()


def _decode_array(_: type, encoded: Any) -> Any:
    dtype, data = encoded
    return np.frombuffer(data, dtype).copy()
