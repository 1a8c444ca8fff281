"""Open bugs of docs/known-issues.md, in what a client's records show."""

import pytest

from gpsl.ledger.chain import LINK_BYTES
from gpsl.protocol.stored_rows import RowProgress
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


@mark_open(AssertionError)
def test_row_of_a_fixed_order_that_changed_after_its_hashing_is_not_validated(tmp_path, monkeypatch):
    monkeypatch.setattr(NumberedSamples, "has_fixed_order", True, raising=False)
    inventories.test_row_that_changed_after_its_hashing_is_not_validated_once_it_has_trained(tmp_path, 2)
