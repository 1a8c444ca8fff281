"""Holes and deferrals: the state keeps the planned rows, and the audit derives the same samples."""

import itertools
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from gpsl.audit.replay import run_replay as replay
from gpsl.audit.replay import substitute_replay
from gpsl.audit.run import format_audit
from gpsl.client.records import merge_revisions
from gpsl.ledger.commands import InvalidatedWindowRange
from gpsl.replica.coordinator.membership.readmission import plan_keeping_return
from gpsl.sampling import sampler, substitution
from gpsl.sampling.draws import draw_block
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_promises import assert_violation


def select_planned_windows(run):
    """Return the selections of the planned windows that the epoch can fill."""
    selections, cursor = [], None
    for start, stop in itertools.pairwise(run.state.list_planned_steps()):
        row_count = (stop - start) * run.training.batch_size
        if run.state.epoch.sampler.get_remaining_counts(cursor).sum() < row_count:
            break
        selections.append(run.select_samples(row_count, cursor))
        cursor = selections[-1].end
    return selections


def get_slot_keys(selection):
    """Return the sample that each row's own client computes."""
    keys = substitution.encode_sample_keys(selection.clients, selection.positions)
    keys[selection.substituted_row_offsets] = selection.moved_keys
    return keys


def apply_random_event(run, generator):
    if not (before := select_planned_windows(run)):
        return
    window = before[generator.integers(len(before))]
    row = generator.integers(len(window.clients))
    client, position = int(window.clients[row]), int(window.positions[row])
    returnable = list(run.state.departures)
    if returnable and generator.random() < 0.5:
        run.drop_missed_samples(returnable[0])
        keeps_windows = plan_keeping_return(run.state, returnable[0], run.append_block)
        run.readmit_client(returnable[0])
        if keeps_windows:
            for old, new in zip(before, select_planned_windows(run), strict=True):
                assert all(map(np.array_equal, old._replace(end=0), new._replace(end=0)))
        return
    if generator.random() < 0.5 and len(run.state.departures) < 3:
        run.depart_client(client)
    else:
        run.drop_samples(client, [position])
    for old, new in zip(before, select_planned_windows(run), strict=False):
        is_other = get_slot_keys(old) >> 32 != client
        assert np.array_equal(get_slot_keys(old)[is_other], get_slot_keys(new)[is_other])


def build_run(seed, sample_counts, batch_size):
    generator = np.random.default_rng(seed)
    run = RecordedRun(
        sample_counts,
        batch_size,
        window_steps=int(generator.integers(1, 4)),
        pipeline_depth=int(generator.integers(1, 6)),
        draw=lambda *arguments: draw_block(*arguments)[: 5 * batch_size],
        epochs=2,
        seed=seed,
    )
    while not run.commit_windows(1).state.is_finished:
        while generator.random() < 0.5:
            apply_random_event(run, generator)
    return run


@pytest.mark.parametrize("seed", range(12))
def test_events_keep_the_planned_rows_of_other_clients(seed, tmp_path, monkeypatch):
    for module in (sampler, replay):
        monkeypatch.setattr(module, "MAX_RETURN_FRACTION", [0.2, 100][seed % 2])
    result = build_run(seed, [40, 25, 13, 8, 5, 3, 1], 3).audit(tmp_path)
    assert result.passed, format_audit(result)


def test_statistics_accept_a_run_with_an_event_in_every_window(tmp_path, monkeypatch):
    for module in (sampler, replay):
        monkeypatch.setattr(module, "MAX_RETURN_FRACTION", 100)
    result = build_run(4, [8000, 4000, 2000, 1000, 500, 100], 32).audit(tmp_path)
    assert result.passed, format_audit(result)
    ratios = [e.variance_ratio for e in result.statistics if (e.family, e.span_steps) == ("client", 1)]
    assert np.mean(ratios) == pytest.approx(1, abs=0.06)


def test_substitutes_that_the_leader_chose_fail(tmp_path, monkeypatch):
    draw_candidates = substitution.draw_candidates
    monkeypatch.setattr(substitution, "draw_candidates", lambda key, *rest: draw_candidates(f"0{key}", *rest))
    run = RecordedRun([500, 300, 200], 8)
    run.depart_client(2)
    assert_violation(run.commit_windows(3).audit(tmp_path), "P4", "other samples than the logged draws name")


def test_deferred_client_loses_no_sample(tmp_path):
    run = RecordedRun([6000, 3000, 216], 32).commit_windows(3)
    run.defer_client(2)
    assert run.commit_windows(3).state.get_epoch_losses()[0].is_complete
    assert run.readmit_client(2).planned_steps
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and (result.dropped_samples, result.epochs[0].used) == (0, 9216)
    assert [(drop.kind, drop.step) for drop in result.drops] == [("deferral", 12), ("return", 24)]


@pytest.mark.parametrize(("client", "window_count"), [(0, 2), (2, 4)], ids=["slots", "steps"])
def test_deferral_beyond_its_limits_fails(tmp_path, client, window_count):
    run = RecordedRun([6000, 3000, 216], 32)
    run.defer_client(client)
    assert_violation(run.commit_windows(window_count).audit(tmp_path), "P4", "limits of the deferral")


def test_last_revisions_of_a_window_give_its_rows():
    def build_record(revision, offsets, indices, **fields):
        offsets, indices = (np.array(values, "<u4").tobytes() for values in (offsets, indices))
        return msgspec.structs.replace(
            template, revision=revision, offsets=offsets, indices=indices, labels=indices, **fields
        )

    template = RecordedRun([32], 8).commit_windows(1).records[0][0]
    records = [
        build_record(2, [0, 3], [20, 23], is_substitution=True, moved_offsets=np.uint32(3).tobytes()),
        build_record(0, [1, 3, 5], [11, 13, 15]),
        build_record(1, [2], [30], is_substitution=True),
    ]
    (merged,), expected = merge_revisions(records, []), build_record(2, [0, 1, 3, 5], [20, 11, 23, 15])
    assert (merged.offsets, merged.indices, merged.labels) == (
        expected.offsets,
        expected.indices,
        expected.labels,
    )
    assert merge_revisions(records, [InvalidatedWindowRange(0, 4, template.attempt)]) == []
    assert merge_revisions(records, [InvalidatedWindowRange(0, 4, template.attempt - 1)]) == [merged]


def test_rounds_are_bounded_if_the_last_holes_need_every_free_sample(tmp_path, monkeypatch):
    keys, draw_candidates = set(), substitution.draw_candidates
    monkeypatch.setattr(substitution, "draw_candidates", lambda *a: keys.add(a[0]) or draw_candidates(*a))
    run = RecordedRun([30_000, 20_007, 10_000], 64, window_steps=128, pipeline_depth=8)
    run.depart_client(2)
    run.drop_samples(0, list(range(29_000, 30_000, 3)))
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and result.dropped_samples == 10_334, format_audit(result)
    assert len(keys) == substitution.MAX_ROUNDS


def test_audit_hashes_the_candidates_of_a_round_in_one_call(monkeypatch):
    compute_hashes = Mock(wraps=substitute_replay._compute_split_mix)
    monkeypatch.setattr(substitute_replay, "_compute_split_mix", compute_hashes)
    drawn_keys = set(range(100, 100_000))
    draws = substitute_replay.replay_substitutes(
        "0/0", list(range(100)), [range(100_000)], drawn_keys, 64, drawn_keys
    )
    assert sorted(key for _, key in draws) == list(range(100)) and compute_hashes.call_count == 65


def test_verdict_counts_the_steps_without_deferred_clients(tmp_path):
    run = RecordedRun([6000, 3000, 100, 116], 32).commit_windows(3)
    run.defer_client(2)
    run.commit_windows(1).defer_client(3)
    run.commit_windows(1)
    assert [run.readmit_client(client).planned_steps for client in (2, 3)] == [28, 28]
    result = run.commit_windows().audit(tmp_path)
    assert result.deferred_steps == {"clinic-2": 16, "clinic-3": 12}
    assert "16 of 288 steps lack deferred clients: 'clinic-2', 'clinic-3'" in format_audit(result)
