"""Open bugs of the README's known issues, in what a client's records show."""

import numpy as np
import pytest

from gpsl.audit.sample_lookup import find_sample_uses, format_lookup
from gpsl.ledger.chain import LINK_BYTES
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowProgress
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_sample_lookup import open_announced_worker
from tests.audit.test_stored_windows import build_run as build_stored_run
from tests.client import test_interrupted_inventory as inventories
from tests.client.test_sample_identity import NumberedSamples
from tests.known_issues.test_review_leads import mark_open

use_fixed_chunks = inventories.use_fixed_chunks


@pytest.mark.parametrize("is_reported", [True, pytest.param(False, marks=mark_open(AssertionError))])
def test_chain_without_its_last_link_leaves_its_client_unverified(tmp_path, is_reported):
    (run := build_stored_run()).write_files(tmp_path)
    if is_reported:
        progress = RowProgress(run.state.step_count, 0, None, [], [])
        open_announced_worker(tmp_path, run).record_progress(progress)
    run.chains[0] = bytes(run.links[:-LINK_BYTES])
    assert run.audit(tmp_path).unverified_clients == ["clinic-0"]


@pytest.mark.parametrize("is_restored", [False, pytest.param(True, marks=mark_open(AssertionError))])
def test_lookup_does_not_deny_the_use_of_a_substitute_that_a_backup_lacks(tmp_path, is_restored):
    run = RecordedRun([500, 300, 200], 8).commit_windows(2)
    run.load_window()
    backup = list(run.records[0])
    run.depart_client(2)
    run.attempt -= 1  # The attempt continues.
    run.commit_windows(1)
    before, after = (np.frombuffer(record.indices, "<u4") for record in run.records[0][-2:])
    run.records[0] = backup if is_restored else [*backup[:-1], run.records[0][-1]]
    run.write_files(tmp_path)
    open_announced_worker(tmp_path, run).record_past_use(wire.PastUse(run.cluster.find_last_uses(0)))
    lookup = find_sample_uses(str(np.setdiff1d(after, before)[0]), tmp_path, tmp_path / "records/clinic-0")
    assert lookup.is_trained or "use is unknown" in format_lookup(lookup)


@mark_open(AssertionError)
def test_row_of_a_fixed_order_that_changed_after_its_hashing_is_not_validated(tmp_path, monkeypatch):
    monkeypatch.setattr(NumberedSamples, "has_fixed_order", True, raising=False)
    inventories.test_row_that_changed_after_its_hashing_is_not_validated_once_it_has_trained(tmp_path, 2)
