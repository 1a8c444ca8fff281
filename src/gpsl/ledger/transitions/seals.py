"""Seals windows, and unseals or discards them."""

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions.epochs import void_opening
from gpsl.ledger.transitions.membership import drop_positions


def seal_window(run: RunState, command: commands.SealWindow) -> None:
    if seal := run.get_seal(command.window_index):
        assert seal.attempt == commands.UNKNOWN_ATTEMPT
        run.sealed_windows[command.window_index - run.window_count] = command
    else:
        assert command.window_index == run.first_unsealed_window
        run.sealed_windows.append(command)


def unseal_windows(run: RunState, first_window: int) -> None:
    del run.sealed_windows[first_window - run.window_count :]
    run.continued_window_limit = min(run.continued_window_limit, first_window)


def discard_sealed_windows(run: RunState, command: commands.DiscardSealedWindows) -> None:
    assert run.epoch
    void_opening(run, is_tail_discarded=True)
    counts = run.epoch.discarded_counts
    for client, positions in command.positions.items():
        drop_positions(run, client, positions)
        counts[client] = counts.get(client, 0) + len(positions)
    run.discarded_sample_count += command.sample_count
    unseal_windows(run, run.window_count + command.kept_window_count)
    run.gradient_exponents = run.committed_gradient_exponents
