"""The state transitions of a run. Applying a command is deterministic and draws nothing.

Only `ContinueRun` discards a planned window, so a window's length, weights and kind do not depend on which
attempts were discarded.
"""

from gpsl.ledger import commands
from gpsl.ledger.row_identity import RowIdentity
from gpsl.ledger.run_state import Effects, RunState
from gpsl.ledger.transitions import (
    checkpoints,
    control,
    epochs,
    inventories,
    legacy,
    membership,
    progress,
    seals,
)


def apply_run_command(run: RunState, command: commands.Command, payload: bytes) -> Effects:
    """Change `run` by `command`, whose log entry is `payload`."""
    identity = RowIdentity.from_run(run)
    effects = _dispatch_command(run, command, payload)
    if not RowIdentity.from_run(run).has_same_task(identity):
        control.replace_task(run)
    return effects


def _dispatch_command(run: RunState, command: commands.Command, payload: bytes) -> Effects:
    match command:
        case commands.InitializeRun():
            return progress.initialize_run(run, command, payload)
        case commands.CommitWindow():
            return progress.commit_window(run, command, payload)
        case commands.RescaleGradients():
            run.gradient_exponents = command.exponents
        case commands.RecordInventory():
            inventories.record_inventory(run, command)
        case commands.RecordRecount():
            run.recounts[command.client] = command.answer
        case commands.ReduceLimitMargin():
            inventories.reduce_limit_margin(run, command.client)
        case commands.PublishWeights():
            inventories.publish_weights(run, command)
        case commands.RecordValidationUploads():
            inventories.set_validation_uploads(run, command.client, command.uploads)
        case commands.RecordHoldings():
            epochs.update_max_sample_counts(run, command.sample_counts)
        case commands.OpenEpoch():
            epochs.open_epoch(run, command)
        case commands.ReopenEpoch():
            epochs.reopen_epoch(run, command)
        case commands.VoidOpening():
            epochs.void_opening(run)
            inventories.record_unreadable_head(run, command)
        case commands.DrawBlock():
            epochs.append_block(run, command)
        case commands.SealWindow():
            seals.seal_window(run, command)
        case commands.UnsealWindows():
            seals.unseal_windows(run, command.first_window)
        case commands.DiscardSealedWindows():
            seals.discard_sealed_windows(run, command)
        case commands.DepartClients():
            membership.depart_clients(run, command)
        case commands.DeferClients():
            membership.defer_clients(run, command)
        case commands.RecordPresence():
            membership.record_presence(run, command.clients)
        case commands.RecordLeave():
            membership.record_leave(run, command)
        case commands.AdmitClient():
            membership.admit_client(run, command)
        case commands.ReadmitClient():
            membership.readmit_client(run, command)
        case commands.DropSamples():
            membership.drop_samples(run, command)
        case commands.DropMissedSamples():
            membership.drop_missed_samples(run, command)
        case commands.InvalidateRows():
            pass  # Each replica's row store acts on it.
        case commands.AcceptLoss():
            membership.accept_loss(run, command)
        case commands.AcceptInputs():
            membership.accept_inputs(run, command.clients)
        case commands.RecordTimers():
            run.timers = command
        case commands.RecordActivity():
            commands.add_activities(run.activities, command.activities.items())
        case commands.PauseRun():
            control.set_pause_step(run, command.step, command.error)
        case commands.ContinueRun():
            control.continue_run(run, command)
        case commands.StopRun():
            control.stop_run(run)
        case commands.ChangeSettings():
            run.settings, run.timers = command.update_settings(run.settings), commands.RecordTimers()
        case commands.SignPackage():
            run.settings = command.update_settings(run.settings)
        case commands.RecordEvaluation():
            return checkpoints.record_evaluation(run, command)
        case commands.RecordBuild():
            return checkpoints.record_build(run, command)
        case commands.SkipBackward():
            legacy.skip_backward(run, command.windows)
        case commands.RestoreBackward():
            legacy.restore_backward(run, command.windows)
        case _:
            raise AssertionError(f"{type(command).__name__} does not apply to a run")
    return Effects()
