"""Open bugs of docs/known-issues.md, in the leader's checks of shared and cached values."""

import gpsl
from tests.known_issues.test_review_leads import mark_open
from tests.model.split_models import CUT
from tests.replica.trainer import test_client_code_changes as split_tasks
from tests.replica.trainer.test_trainer import TrainerFailedError


class RepeatedSplitTask(split_tasks.SplitTask):
    """`Flagged` reads its non-persistent buffer `gain` before the cut."""

    def __init__(self):
        super().__init__()
        self.model = split_tasks.Flagged()

    def build_client_model(self):
        return gpsl.split_model(self.model, CUT)[0]

    def build_server_model(self):
        return gpsl.split_model(self.model, CUT)[1]


@mark_open(TrainerFailedError)
def test_both_builders_may_split_one_model_with_a_non_persistent_buffer():
    split_tasks.OPTIONS.clear()
    run = split_tasks.SplitRun({}, task_name=f"{__name__}:RepeatedSplitTask")
    run.train_window(run.batches[:1])
    assert run.completed_steps == 1
