"""Entries of release 0.3.0 keep their draws, and its default settings defer no client."""

from pathlib import Path

import pytest

from gpsl.consensus.log_segments import read_entries
from gpsl.ledger.commands import CommitWindow, StartRun, decode_record


def list_commands(name, kind):
    entries = read_entries(Path(__file__).parent / name / "output/replicas/0/consensus")
    return [
        c
        for entry in entries
        if entry.payload and isinstance(c := decode_record(entry.payload).command, kind)
    ]


@pytest.mark.parametrize(("name", "timeout_s"), [("72dc0bd", None), ("72dc0bd-unfinished", 5)])
def test_stored_run_defers_only_if_its_operator_chose_that(name, timeout_s):
    (start,) = list_commands(name, StartRun)
    assert start.settings.cluster.deferral_timeout_s == timeout_s


def test_stored_windows_draw_their_substitutes_without_a_limit_of_rounds():
    assert {window.max_substitute_rounds for window in list_commands("72dc0bd", CommitWindow)} == {None}
