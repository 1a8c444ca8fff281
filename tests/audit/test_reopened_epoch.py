"""The audit of a continued run in which client 0 has a new sample list since it lent its head."""

from gpsl.ledger import commands
from tests.audit.recorded_run import compute_digest
from tests.audit.test_promises import assert_violation, build_run


def continue_run(translate_head=tuple):
    run = build_run()
    run.append(commands.ContinueRun(b"id", 2, None, 200, 1.0, False))
    previous, *others = run.state.epoch.allocations
    head = translate_head(run.get_order(0, previous)[: previous.head_count].tolist())
    run.sample_counts[0] = count = previous.sample_count + 100
    allocation = commands.Allocation(1, count, compute_digest(count), len(head), head_indices=head)
    run.append(commands.ReopenEpoch([allocation, *others]))
    return run.commit_windows()


def test_correct_history_passes(tmp_path):
    result = continue_run().audit(tmp_path)
    assert result.passed and result.epochs[1].used == result.epochs[0].used + 100


def test_second_use_of_a_borrowed_sample_is_a_violation(tmp_path):
    run = continue_run()
    borrowed, later, *_ = (record for record in run.records[0] if record.segments[-1][0] == 1)
    later.indices = borrowed.indices[-4:] + later.indices[4:]
    assert_violation(run.audit(tmp_path), "P2", "repeated 1 samples")


def test_unused_sample_that_is_declared_as_borrowed_is_a_violation(tmp_path):
    run = continue_run(lambda head: (*head, 1599))
    assert_violation(run.audit(tmp_path), "P2", "reopened with another head")


def test_earlier_sample_list_after_the_head_is_a_violation(tmp_path):
    run = continue_run()
    borrowed, later, *_ = (record for record in run.records[0] if record.segments[-1][0] == 1)
    later.segments = [(*borrowed.segments[-1][:2], later.segments[0][2])]
    assert_violation(run.audit(tmp_path), "P2", "did not commit")
