"""Records that were copied early, restored or continued after a restart prove no violation."""

import hashlib

import msgspec
import numpy as np
import pytest

from gpsl.audit.run import audit_run, format_audit
from gpsl.audit.sample_lookup import find_sample_uses, format_lookup
from gpsl.client.datasets.sample_list import compute_list_digest
from gpsl.client.records import RECORDS_FORMAT_VERSION, RecordsHeader
from gpsl.ledger.chain import LINK_BYTES
from tests.audit.recorded_run import RecordedRun, encode_records, get_verdict
from tests.audit.test_commands import start_evaluation


@pytest.mark.parametrize(("is_copied_early", "status"), [(True, "unverified"), (False, "failed")])
def test_missing_substitutes_are_a_violation_only_if_the_file_outlasts_the_window(
    tmp_path, is_copied_early, status
):
    run = RecordedRun([500, 300, 200], 8).commit_windows(2)
    run.load_window()
    copied_records = list(run.records[0])
    run.depart_client(2)
    run.attempt -= 1  # The attempt continues.
    later_records = run.commit_windows().records[0][len(copied_records) + 1 :]
    run.records[0] = copied_records + ([] if is_copied_early else later_records)
    del run.records[1][2]  # Its next record has all rows of that window.
    result = run.audit(tmp_path)
    assert result.status == status, format_audit(result)


@pytest.mark.parametrize(("has_restarted", "status"), [(True, "passed"), (False, "unverified")])
def test_changed_labels_are_no_violation(tmp_path, has_restarted, status):
    run = RecordedRun([4000, 4000], 100, get_labels=lambda _, indices: (indices % 20 == 0).astype(np.int64))
    run.commit_windows(10).get_labels = lambda client, indices: (indices % 20 <= 8 * client).astype(np.int64)
    run.commit_windows().write_files(tmp_path)
    if has_restarted:
        header = RecordsHeader(RECORDS_FORMAT_VERSION, run.names[1], 100)
        for number, records in enumerate([run.records[1][:10], run.records[1][10:]]):
            path = run.get_run_directory(tmp_path, 1) / f"samples-{number:06d}"
            path.write_bytes(encode_records([header, *records]))
    assert get_verdict(audit_run(tmp_path / "ledger", tmp_path / "records"), "P5").status == status


def test_chain_without_a_link_leaves_its_client_unverified(tmp_path):
    run = RecordedRun([50, 30], 8).commit_windows()
    run.chains[1] = b""
    assert run.audit(tmp_path).unverified_clients == ["clinic-1"]


def flip_link_bit(links, index):
    offset = index * LINK_BYTES + 20
    return links[:offset] + bytes([links[offset] ^ 1]) + links[offset + 1 :]


CHAIN_FAULTS = {
    "first link": lambda links: flip_link_bit(links, 0),
    "last link": lambda links: flip_link_bit(links, 10),
    "step count": lambda links: links[:LINK_BYTES] + b"\xff" * 8 + links[LINK_BYTES + 8 :],
    "zeros": lambda links: links[:300] + bytes(200) + links[500:],
    "truncated": lambda links: links[: 2 * LINK_BYTES + 7],
    "truncated at the ledger's end": lambda links: links[: 6 * LINK_BYTES],
}


@pytest.mark.parametrize("fault", CHAIN_FAULTS)
def test_damaged_chain_is_neither_a_violation_nor_evidence(tmp_path, fault):
    run = RecordedRun([50, 30], 8, window_steps=1).commit_windows(5)
    entries = list(run.entries)
    run.commit_windows(5).entries = entries
    assert run.audit(tmp_path).passed
    run.chains[1] = CHAIN_FAULTS[fault](bytes(run.links))
    result = run.audit(tmp_path)
    assert (result.status, result.unverified_clients) == ("unverified", ["clinic-1"])
    assert "the chain of client 'clinic-1'" in get_verdict(result, "P3").details[0]


def test_evaluation_needs_no_step(tmp_path):
    run = RecordedRun([50, 30], 8)
    start_evaluation(run.commit_windows(), b"evaluation")
    run.write_files(tmp_path)
    result = audit_run(tmp_path / "ledger", tmp_path / "records", b"evaluation")
    assert result.passed and "is an evaluation" in format_audit(result)


def test_numeric_id_is_not_read_as_an_index_if_the_list_of_ids_is_lost(tmp_path):
    run = RecordedRun([32], 8).commit_windows()
    digest = compute_list_digest(sorted(map(str, range(32))), hashlib.sha256().digest())
    run.records[0] = [msgspec.structs.replace(run.records[0][0], segments=[(0, digest, 32)])]
    run.write_files(tmp_path)
    lookup = find_sample_uses("17", tmp_path / "sample-lists", tmp_path / "records" / "clinic-0")
    assert (lookup.uses, lookup.unsearched_epochs) == ([], [(run.run_id.hex(), 0)])


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_lookup_names_a_corrupt_file(tmp_path, is_corrupt):
    RecordedRun([32], 8).commit_windows().write_files(tmp_path)
    (path,) = tmp_path.glob("records/clinic-0/*/samples-*")
    content = bytearray(path.read_bytes())
    content[len(content) // 4] ^= is_corrupt
    path.write_bytes(content)
    lookup = find_sample_uses("17", tmp_path / "sample-lists", path.parent.parent)
    assert (f"{path} was not searched" in format_lookup(lookup)) == is_corrupt
    path.write_bytes(b"")
    assert find_sample_uses("17", tmp_path, path.parent.parent).damaged_files == {str(path): 0}
