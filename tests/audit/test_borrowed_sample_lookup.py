"""A borrowed sample has one use in its epoch, even if a continuation has replaced that epoch's list."""

from unittest.mock import Mock

import numpy as np
import pytest

from gpsl.audit import upload_lookup
from gpsl.client.upload_records import ProgressRecord
from gpsl.ledger.commands import Allocation, PositionRange
from gpsl.sampling.permutation import INDEX_DTYPE, build_sample_order


@pytest.mark.parametrize(("last_epoch", "has_ids"), [(1, True), (2, True), (2, False)])
@pytest.mark.parametrize("new_digest", [b"a", b"z"])
def test_each_sample_has_one_use(tmp_path, monkeypatch, new_digest, last_epoch, has_ids):
    head = build_sample_order(6, 0, 1, 0, 2)[:2].tolist()
    borrowed = PositionRange(Allocation(1, 6, b"m", 2), 0, 2)
    reopened = PositionRange(Allocation(1, 7, new_digest, 2, head_indices=tuple(head)), 0, 7)
    reports = [
        ProgressRecord(0, 0, 3, 1, borrowed, [], [], []),
        ProgressRecord(
            0,
            0,
            6,
            last_epoch,
            reopened if last_epoch == 1 else None,
            [] if has_ids else [PositionRange(reopened.allocation, 0, 0)],
            [borrowed],
            [],
        ),
    ]
    monkeypatch.setattr(upload_lookup, "read_progress_records", lambda _: reports)
    record = Mock(
        epoch=1, list_digest=new_digest, indices=np.arange(7, dtype=INDEX_DTYPE), unreadable_rows=[]
    )
    monkeypatch.setattr(upload_lookup, "read_upload_records", lambda _: [(None, [record])])
    for index in range(7):
        uploads = upload_lookup.find_uploads(tmp_path, lambda *_, index=index: (index, not has_ids), True)
        assert [(upload.state, upload.by_step) for upload in uploads] == [
            ("trained", 3 if index in head else 6)
        ]
