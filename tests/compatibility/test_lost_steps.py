"""After a failed trial, release 0.2.0 restarted the schedulers and let them catch up by skipping steps."""

from gpsl.model.state.codec import Snapshot, decode_state
from tests.replica.trainer.test_trainer import STEP_COUNT, SplitRun, fail_over

HALVES = ("client", "server")


def test_lagging_schedulers_reach_their_last_rate_with_the_last_step():
    run, snapshot, lost_steps = SplitRun({"scheduler": "cosine"}), Snapshot(), STEP_COUNT // 2
    for name, tree in decode_state(run.state).items():
        snapshot.add_tree(name, tree | {"lost_steps": lost_steps} if name in HALVES else tree)
    run.state, run.completed_steps = memoryview(snapshot.encode_state()), lost_steps
    scheduler_steps = []
    for batch in run.batches[lost_steps:]:
        fail_over(run)
        run.train_window([batch])
        scheduler_steps.append({decode_state(run.state)[half]["scheduler"]["last_epoch"] for half in HALVES})
    assert scheduler_steps == [{step} for step in range(lost_steps, STEP_COUNT)]
