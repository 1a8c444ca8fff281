"""P5 rejects biased samplers, and does not reject correct runs."""

import numpy as np
import pytest
from scipy.stats import hypergeom

from gpsl.audit.checks import absence_statistics
from gpsl.audit.checks.span_statistics import compute_span_sums
from gpsl.audit.spill import SpillArray
from gpsl.ledger.layout import RowType
from gpsl.sampling import iterate_batches
from tests.audit.biased_draws import build_reordering_draw, build_rounded_draw, build_stall_avoiding_draw
from tests.audit.calibration import build_honest_run, get_family_wise_log10_p, get_label_vectors
from tests.audit.recorded_run import RecordedRun, get_verdict

COUNTS = [100] * 20 + [700] * 10 + [3000, 5000, 8000]
SMALL_CLIENT_STALLS = np.where(np.array(COUNTS) == 100, 0.5, 0.01)


def get_rejections(result, field):
    assert [verdict.status for verdict in result.verdicts] == ["passed"] * 4 + ["failed"]
    return [entry for entry in result.statistics if getattr(entry, field) < result.rejection_log10_p]


def test_recorded_runs_have_the_batches_of_the_sampling_library():
    counts = [50, 0, 1, 23]
    run = RecordedRun(counts, 8, window_steps=1, epochs=3, seed=5).commit_windows()
    indices = np.full((run.state.step_count, 8), -1)
    for record in (record for records in run.records.values() for record in records):
        indices[record.window, np.frombuffer(record.offsets, "<u4")] = np.frombuffer(record.indices, "<u4")
    assert indices.tolist() == [batch.indices.tolist() for batch in iterate_batches(counts, 8, 3, 5)]


@pytest.mark.parametrize("seed", range(60))
def test_honest_run_passes_with_a_margin(tmp_path, seed):
    result = build_honest_run(seed).audit(tmp_path)
    assert result.passed, result.verdicts
    assert get_family_wise_log10_p(result) > -3


def test_moments_are_conditional_on_the_remaining_pool():
    is_member = np.array([1, 1, 0, 0, 1, 0, 0, 1, 0, 0])

    def count_rows(bounds):
        return np.diff(np.append(0, is_member.cumsum())[bounds])[:, None]

    sums = compute_span_sums(
        count_rows, np.array([0, 7, 10]), np.array([30, 9]), np.array([[12], [3 + 2]]), 4
    )
    spans = [hypergeom(30, 12, 4), hypergeom(26, 10, 3), hypergeom(9, 2, 3)]
    assert sums.observed[0] == 4
    assert sums.expected[0] == pytest.approx(sum(span.mean() for span in spans))
    assert sums.variance[0] == pytest.approx(sum(span.var() for span in spans))


def test_rounded_quotas_fail(tmp_path):
    run = RecordedRun(COUNTS, 64, window_steps=64, draw=build_rounded_draw(64)).commit_windows()
    rejections = get_rejections(run.audit(tmp_path), "variance_log10_p")
    assert any(entry.family == "client" and entry.variance_ratio < 0.2 for entry in rejections)


@pytest.mark.parametrize("stall_steps", [1, 32])
def test_redrawing_around_stalled_small_clients_fails(tmp_path, stall_steps):
    draw = build_stall_avoiding_draw(64, SMALL_CLIENT_STALLS, stall_steps)
    run = RecordedRun(COUNTS, 64, window_steps=64, draw=draw).commit_windows()
    result = run.audit(tmp_path)
    assert result.epochs[0].used == result.epochs[0].registered
    rejections = get_rejections(result, "mean_log10_p")
    assert any(entry.family == "decile" and entry.observed < entry.expected for entry in rejections)


def test_bias_that_starts_after_a_departure_fails(tmp_path):
    run = RecordedRun(COUNTS, 64, window_steps=16, draw=build_stall_avoiding_draw(64, 0, 1)).commit_windows(4)
    run.depart_client(30)
    run.draw = build_stall_avoiding_draw(64, 1.5 * SMALL_CLIENT_STALLS, 1)
    assert get_rejections(run.commit_windows().audit(tmp_path), "mean_log10_p")


def test_clustered_slots_fail(tmp_path):
    def draw_clusters(undrawn_counts, seed, epoch, block):
        clusters = np.repeat(np.arange(len(undrawn_counts), dtype="<u2"), undrawn_counts // 10)
        return np.repeat(np.random.default_rng(seed).permutation(clusters), 10)

    run = RecordedRun(COUNTS, 50, window_steps=64, draw=draw_clusters).commit_windows()
    assert any(entry.variance_ratio > 5 for entry in get_rejections(run.audit(tmp_path), "variance_log10_p"))


@pytest.mark.parametrize(
    ("label_type", "encode_labels"),
    [
        (RowType("int64", ()), lambda is_early: is_early.astype(np.int64)),
        (
            RowType("float32", (9,)),
            lambda is_early: np.where(is_early[:, None], 1, np.full(9, -1)).astype("<f4"),
        ),
    ],
)
def test_client_that_does_not_shuffle_its_classes_fails(tmp_path, label_type, encode_labels):
    run = RecordedRun(
        [4000, 4000], 32, label_type=label_type, get_labels=lambda _, indices: encode_labels(indices < 2000)
    )
    run.get_order = lambda _, share: np.arange(share.sample_count, dtype="<u4")
    assert {
        entry.family for entry in get_rejections(run.commit_windows().audit(tmp_path), "mean_log10_p")
    } == {"class"}


def test_masked_entries_of_label_vectors_are_not_counted(tmp_path):
    run = RecordedRun([60, 30], 10, label_type=RowType("float32", (4,)), get_labels=get_label_vectors)
    statistics = run.commit_windows().audit(tmp_path).statistics
    counts = [entry.observed for entry in statistics if (entry.family, entry.span_steps) == ("class", 1)]
    assert counts == [45, 30, 4, 30]


def test_regression_targets_are_skipped_with_a_note(tmp_path):
    run = RecordedRun(
        [60, 30], 10, label_type=RowType("float64", ()), get_labels=lambda _, indices: indices / 7
    )
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and "classes are not tested" in get_verdict(result, "P5").details[0]
    assert all(entry.family != "class" for entry in result.statistics)


def test_client_with_many_unreadable_samples_passes_in_an_unfinished_run(tmp_path):
    run = RecordedRun([20_000, 20_000], 64, window_steps=16, max_steps=160)
    run.drop_samples(0, list(range(0, 7000, 2)))
    assert run.commit_windows().audit(tmp_path).passed


def audit_reordered_run(directory, counts, compute_order):
    """Assert that P5 alone fails, and in none of the disjoint spans."""
    run = RecordedRun(counts, 32, window_steps=256, draw=build_reordering_draw(32, compute_order))
    result = run.commit_windows().audit(directory)
    assert not get_rejections(result, "mean_log10_p") and not get_rejections(result, "variance_log10_p")
    return result


def test_batches_reordered_within_aligned_spans_fail_in_sliding_spans(tmp_path):
    def delay_client(batches):
        """Client 0's batches come last and first in alternating spans of 16 steps."""
        spans = np.arange(len(batches)) // 16
        return np.lexsort([(batches == 0).any(axis=1) ^ spans % 2, spans])

    result = audit_reordered_run(tmp_path, [3000, 125_000], delay_client)
    assert get_rejections(result, "sliding_log10_p")
    assert "in sliding spans" in get_verdict(result, "P5").details[0]


def test_batches_that_overtake_one_stall_fail_in_the_runs_of_absence(tmp_path):
    def delay_client(batches):
        steps = np.arange(len(batches))
        is_delayed = (batches == 0).any(axis=1) & (steps >= 1000) & (steps < 1200)
        return np.argsort(np.where(is_delayed, 1200, steps), kind="stable")

    result = audit_reordered_run(tmp_path, [4000, 124_000], delay_client)
    assert [entry.name for entry in result.absences if entry.log10_p < result.rejection_log10_p] == [
        "clinic-0"
    ]
    assert "'clinic-0' is absent from too many consecutive steps" in get_verdict(result, "P5").details[-1]


@pytest.mark.parametrize("chunk_slots", [4, 100, 10**6])
def test_bound_on_one_run_of_absence_is_near_its_probability(monkeypatch, chunk_slots):
    monkeypatch.setattr(absence_statistics, "_CHUNK_SLOTS", chunk_slots)
    slots, runs = SpillArray("<u2"), absence_statistics.AbsenceRuns(2, 4)
    slots.append_items(np.array([0, 0, 1, 1] + [1] * 400 + [1, 1, 0, 1]))
    runs.add_stratum(slots, 0, len(slots), np.array([2002, 8002]))
    surprisal = -2000 * np.log1p(-400 / 10_000)
    assert 0.85 < surprisal / -hypergeom(10_000, 2000, 400).logpmf(0) < 1
    log_evidence = 0.9 * (surprisal - 2) - 2 * np.log1p(9 * np.exp(-2))
    assert runs.compute_log10_p().tolist() == pytest.approx([np.log10(18) - log_evidence / np.log(10), 0])
    assert runs.longest_steps.tolist() == [100, 0]
