"""Entries of release 0.3.0 keep their draws."""

from pathlib import Path

from gpsl.consensus.log_segments import read_entries
from gpsl.ledger.commands import CommitWindow, decode_record


def list_commands(name, kind):
    entries = read_entries(Path(__file__).parent / name / "output/replicas/0/consensus")
    return [
        c
        for entry in entries
        if entry.payload and isinstance(c := decode_record(entry.payload).command, kind)
    ]


def test_stored_windows_draw_their_substitutes_without_a_limit_of_rounds():
    assert {window.max_substitute_rounds for window in list_commands("72dc0bd", CommitWindow)} == {None}
