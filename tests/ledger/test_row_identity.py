"""A change of the Task discards what clients have derived from it, and no other command does."""

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.row_identity import RowIdentity
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.replica.coordinator.prefetch.validation_streams import covers_allocation
from gpsl.settings import RunSettings, TrainingSettings

BUILD = commands.Build("1.0", "2.0", "x86_64", False, "cpu", task_digest="a", former_task_digest="a")
ALLOCATION = commands.Allocation(1, 10, b"list")
UPLOAD = commands.ValidationUpload(
    replace(ALLOCATION, epoch=commands.VALIDATION_EPOCH), b"", b"", ALLOCATION, 1, 1
)


def record_inventory(run, epoch):
    inventory = commands.RecordedInventory(replace(ALLOCATION, epoch=epoch), None, 1.0, 0.0, (), ())
    apply_run_command(run, commands.RecordInventory(0, inventory), b"")


@pytest.fixture
def run():
    run = RunState(b"run", RunSettings(TrainingSettings(epochs=3)), 1, None, None, b"", build=BUILD)
    record_inventory(run, 0)
    record_inventory(run, 1)
    apply_run_command(run, commands.RecordValidationUploads(0, [UPLOAD]), b"")
    return run


@pytest.mark.parametrize(
    ("command", "is_kept"),
    [
        (commands.RecordBuild(0, 0, replace(BUILD, task_digest="b", former_task_digest="b")), False),
        (commands.RecordBuild(0, 0, replace(BUILD, release="1.1", cpu_class="arm64")), True),
        (commands.ContinueRun(b"", 4, None, 0, 1.0, False), False),
        (commands.ContinueRun(b"", 3, 100, 0, 1.0, False), False),
        (commands.ContinueRun(b"", 3, None, 0, 0.1, False), True),
        (commands.ChangeSettings({"departure_timeout_s": 9.0}), True),
        (commands.PauseRun(0), True),
    ],
)
def test_only_another_task_discards_rows_inventories_and_validation_uploads(run, command, is_kept):
    identity = RowIdentity.from_run(run)
    apply_run_command(run, command, b"")
    assert RowIdentity.from_run(run).has_same_rows(identity) == is_kept
    assert bool(run.inventories) == bool(run.validation_uploads) == bool(run.validation_row_count) == is_kept


def test_ledger_that_kept_inventories_through_a_continuation_still_applies(run):
    apply_run_command(run, commands.ContinueRun(b"", 4, None, 0, 1.0, False), b"")
    record_inventory(run, 2)
    assert not run.inventories


@pytest.mark.parametrize(
    ("epoch", "digest", "is_covered"),
    [
        (0, b"other", True),
        (1, b"list", True),
        (1, b"other", False),
        (2, b"list", True),
        (2, b"other", False),
        (3, b"list", False),
    ],
)
def test_validation_upload_covers_only_the_sample_list_that_it_was_compared_with(epoch, digest, is_covered):
    allocation = replace(ALLOCATION, epoch=epoch, digest=digest)
    assert covers_allocation(UPLOAD, allocation, later_epoch_count=1) == is_covered
