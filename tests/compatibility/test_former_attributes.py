"""A state of 0.6.0 continues if its Task meets the rules for state, and otherwise names the way on."""

from pathlib import Path

import pytest

from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

STATE_DIRECTORY = Path(__file__).parent / "e5df9183-attributes"
SAVED_STEPS = 6


def start_run(task_name):
    return SplitRun({}, task_name=f"tests.compatibility.stateful_task:{task_name}")


def continue_stored_run(stored_name, task_name):
    run = start_run(task_name)
    run.state = memoryview((STATE_DIRECTORY / stored_name).read_bytes())
    fail_over(run)
    weights = memoryview(run.trainer._engine.model.encode_client_weights())
    run.versions, run.completed_steps = [weights] * (SAVED_STEPS + 1), SAVED_STEPS
    for batch in run.batches[SAVED_STEPS:]:
        run.train_window([batch])
        fail_over(run)
    return run.get_weights()


@pytest.mark.parametrize(
    ("stored_name", "task_name"), [("PlainValueTask", "PlainValueTask"), ("HelperTask", "DeclaredHelperTask")]
)
def test_stored_run_continues_like_an_uninterrupted_one(stored_name, task_name):
    assert_weights_close(continue_stored_run(stored_name, task_name), start_run(task_name).train_windows())


def test_stored_run_whose_steps_change_a_helper_is_refused_by_name():
    with pytest.raises(TrainerFailedError, match=r"self\.meter\.count, .* Task\.state_dict"):
        continue_stored_run("HelperTask", "HelperTask")
