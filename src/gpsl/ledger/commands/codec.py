"""Encodes commands as log entries, and decodes the entries of every released format."""

import msgspec

from gpsl.errors import GpslError
from gpsl.ledger.commands.activity import RecordActivity
from gpsl.ledger.commands.base import RecordRequest
from gpsl.ledger.commands.build import RecordBuild
from gpsl.ledger.commands.control import (
    ChangeSettings,
    ContinueRun,
    DeleteRun,
    InitializeRun,
    PauseRun,
    QueueRun,
    ReopenRun,
    SignPackage,
    StartRun,
    StopRun,
)
from gpsl.ledger.commands.early_uploads import PublishWeights, RecordValidationUploads
from gpsl.ledger.commands.epochs import (
    DrawBlock,
    OpenEpoch,
    RecordHoldings,
    RecordInventory,
    RecordRecount,
    ReduceLimitMargin,
    ReopenEpoch,
    VoidOpening,
)
from gpsl.ledger.commands.evaluation import DeleteSampleResults, RecordEvaluation
from gpsl.ledger.commands.legacy import RestoreBackward, SkipBackward
from gpsl.ledger.commands.membership import (
    AcceptInputs,
    AcceptLoss,
    AdmitClient,
    DeferClients,
    DepartClients,
    DropMissedSamples,
    DropSamples,
    ReadmitClient,
    RecordLeave,
    RecordPresence,
    RecordTimers,
)
from gpsl.ledger.commands.recovery import RecordRecoveryLoss
from gpsl.ledger.commands.roster import (
    RecordExpiry,
    RecordPolicy,
    RegisterClients,
    RestoreRevocations,
    RevokeCertificates,
    RevokeClient,
)
from gpsl.ledger.commands.stored_rows import InvalidateRows
from gpsl.ledger.commands.windows import (
    CommitWindow,
    DiscardSealedWindows,
    RescaleGradients,
    SealWindow,
    UnsealWindows,
)

LEDGER_FORMAT_VERSION = 8
"""Older versions lack commands, and fields whose defaults have their meaning."""
Command = (
    RecordRequest
    | RegisterClients
    | RecordExpiry
    | RecordPolicy
    | RecordRecoveryLoss
    | RestoreRevocations
    | RevokeCertificates
    | RevokeClient
    | StartRun
    | QueueRun
    | ReopenRun
    | DeleteRun
    | InitializeRun
    | RecordInventory
    | RecordRecount
    | ReduceLimitMargin
    | PublishWeights
    | RecordValidationUploads
    | RecordHoldings
    | OpenEpoch
    | ReopenEpoch
    | VoidOpening
    | DrawBlock
    | CommitWindow
    | RescaleGradients
    | DepartClients
    | DeferClients
    | RecordPresence
    | RecordLeave
    | AdmitClient
    | DropMissedSamples
    | ReadmitClient
    | DropSamples
    | InvalidateRows
    | SkipBackward
    | RestoreBackward
    | SealWindow
    | UnsealWindows
    | DiscardSealedWindows
    | AcceptLoss
    | AcceptInputs
    | PauseRun
    | ContinueRun
    | ChangeSettings
    | SignPackage
    | StopRun
    | RecordEvaluation
    | DeleteSampleResults
    | RecordBuild
    | RecordActivity
    | RecordTimers
)


class Record(msgspec.Struct, frozen=True, array_like=True):
    """The payload of one log entry."""

    format_version: int
    time: float
    """The leader's Unix time at the proposal."""
    operator: str
    """The operator who ordered the command; empty if the leader did."""
    command: Command


class InvalidCommandError(GpslError):
    """A command has a value that the ledger's format excludes."""


_decoder = msgspec.msgpack.Decoder(Record)


def encode_record(command: Command, time: float, operator: str = "") -> bytes:
    return msgspec.msgpack.encode(Record(LEDGER_FORMAT_VERSION, time, operator, command))


def encode_valid_record(command: Command, time: float, operator: str) -> bytes:
    """Raise `InvalidCommandError` unless every replica can decode the result."""
    try:
        payload = encode_record(command, time, operator)
        _decoder.decode(payload)
    except (msgspec.MsgspecError, OverflowError, UnicodeError, RecursionError) as error:
        raise InvalidCommandError(f"the ledger cannot store {type(command).__name__}: {error}") from error
    return payload


def decode_record(payload: bytes) -> Record:
    try:
        record = _decoder.decode(payload)
    except msgspec.DecodeError as error:
        raise GpslError(f"a ledger entry is not of format 1 to {LEDGER_FORMAT_VERSION}: {error}") from error
    if not 1 <= record.format_version <= LEDGER_FORMAT_VERSION:
        raise GpslError(f"a ledger entry has format {record.format_version}; upgrade gpsl to read it")
    command = _upgrade_command(record.command) if record.format_version < 5 else record.command
    if record.format_version < 7:
        command = _mark_obsolete_run(command)
    return record if command is record.command else msgspec.structs.replace(record, command=command)


def _mark_obsolete_run(command: Command) -> Command:
    if isinstance(command, QueueRun):
        return msgspec.structs.replace(command, start=_mark_obsolete_run(command.start))
    return msgspec.structs.replace(command, is_obsolete=True) if isinstance(command, StartRun) else command


def _upgrade_command(command: Command) -> Command:
    """Return a command of format 1 to 4 without the defaults that have changed since."""
    if isinstance(command, CommitWindow):
        return msgspec.structs.replace(command, max_substitute_rounds=None)
    if isinstance(command, ReadmitClient):
        return msgspec.structs.replace(command, limits_share=False)
    if isinstance(command, StartRun):
        settings = msgspec.structs.replace(
            command.settings, training=command.settings.training.apply_former_default()
        )
        return msgspec.structs.replace(command, settings=settings)
    return command
