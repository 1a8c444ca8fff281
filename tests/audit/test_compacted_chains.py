"""The audit and the sample lookup are as strict for a client that has discarded or skipped links."""

import pytest

from gpsl.audit.checks.chain_check import measure_chain_sizes
from gpsl.audit.run import audit_entries
from gpsl.audit.sample_lookup import find_sample_uses
from gpsl.client.chain_files import ChainFiles
from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME, ClientChain
from gpsl.ledger.chain import LINK_BYTES, ChainFile, ChainPrefix, decode_links, encode_header, encode_link
from tests.audit.recorded_run import RecordedRun, get_verdict


def start_run():
    return RecordedRun([600, 200], 32, window_steps=1).commit_windows(10)


def write_segment(run, directory, name, links, first_index, client=0):
    prefix = ChainPrefix(first_index, bytes(links[first_index * LINK_BYTES - 32 : first_index * LINK_BYTES]))
    content = encode_header(prefix) + links[first_index * LINK_BYTES :]
    (run.get_run_directory(directory, client) / name).write_bytes(content)


def fork_links(links, fork_index):
    forked = bytes(links[: fork_index * LINK_BYTES])
    for link in decode_links(bytes(links[fork_index * LINK_BYTES :])):
        forked += encode_link(forked[-32:], *link[:3], bytes(32))
    return forked


def audit_live_run(entries, directory, earlier_chain_sizes):
    return get_verdict(audit_entries(entries, directory / "records", None, earlier_chain_sizes)[0], "P3")


@pytest.mark.parametrize("name", [HISTORY_NAME, HEAD_NAME])
@pytest.mark.parametrize(("fork_index", "text"), [(11, ""), (2, "at or before link 5"), (8, "at link 8")])
def test_fork_in_the_prefix_or_after_it_fails(tmp_path, name, fork_index, text):
    (run := start_run()).write_files(tmp_path)
    write_segment(run, tmp_path, name, fork_links(run.links, fork_index), 6)
    verdict = audit_live_run(run.entries, tmp_path, {})
    assert verdict.status == ("failed" if text else "passed") and text in "".join(verdict.details)


@pytest.mark.parametrize("first_index", [6, 14, 16])
def test_head_after_the_ledgers_end_fails_only_if_it_existed_before_the_audit(tmp_path, first_index):
    run = start_run()
    entries, run.chains = list(run.entries), dict.fromkeys([0, 1], bytes(run.links))
    run.write_files(tmp_path)
    earlier_sizes = measure_chain_sizes(tmp_path / "records")
    write_segment(run, tmp_path, HEAD_NAME, run.commit_windows(5).links, first_index)
    assert audit_live_run(entries, tmp_path, earlier_sizes).status == "passed"
    verdict = audit_live_run(entries, tmp_path, measure_chain_sizes(tmp_path / "records"))
    assert (
        verdict.status == "failed" and "saw 5 commits that the cluster's ledger lacks" in verdict.details[0]
    )


@pytest.mark.parametrize("first_indices", [(12, 14), (14, 12), (16, 16), (16, 12)])
def test_heads_that_differ_after_the_ledgers_end_fail(tmp_path, first_indices):
    (run := start_run()).write_files(tmp_path)
    entries = list(run.entries)
    write_segment(run, tmp_path, HEAD_NAME, run.commit_windows(5).links, first_indices[0])
    write_segment(run, tmp_path, HEAD_NAME, fork_links(run.links, 11), first_indices[1], client=1)
    verdict = audit_live_run(entries, tmp_path, {})
    assert verdict.status == "failed" and "differs from another client's" in verdict.details[0]


def test_lookup_tells_the_attempts_of_discarded_links_apart(tmp_path, monkeypatch):
    run = start_run()
    run.load_window()
    run.depart_client(1)
    run.commit_windows(5).write_files(tmp_path)
    directory = run.get_run_directory(tmp_path, 0)

    def find_all_uses():
        return [find_sample_uses(str(index), tmp_path, directory.parent).uses for index in range(600)]

    expected = find_all_uses()
    monkeypatch.setattr("gpsl.ledger.chain.LINKS_PER_BLOCK", 1)
    monkeypatch.setattr("gpsl.ledger.chain.RETAINED_BLOCKS", 1)
    monkeypatch.setattr("gpsl.client.connection.chain.MAX_SEGMENT_BLOCKS", 2)
    ClientChain(run.run_id, ChainFiles(directory, run.run_id, is_synced=False))
    assert len(ChainFile(directory / HISTORY_NAME).prefix.attempt_starts) == 3
    assert any(expected) and find_all_uses() == expected


@pytest.mark.parametrize(
    ("part", "status"),
    [(slice(16), "passed"), (slice(15), "failed"), (slice(0), "failed"), (slice(1, 17), "failed")],
)
def test_record_needs_the_first_16_bytes_of_the_weights_digest(tmp_path, part, status):
    run = start_run()
    run.records[0][3].weights_digest = run.records[0][3].weights_digest[part]
    assert get_verdict(run.audit(tmp_path), "P3").status == status
