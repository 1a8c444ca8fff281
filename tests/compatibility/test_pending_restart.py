"""When a trial of release 0.2.0 failed, the client half restarted at once, and the server half later."""

import torch

from gpsl.model.export import read_state_dicts
from gpsl.model.state_codec import Snapshot, decode_state
from tests.compatibility.test_stored_schedules import EXACT_STATE
from tests.training.test_trainer import SplitRun, fail_over

CONFIG = {"optimizer": "adamw"}


def test_pending_restart_resets_the_server_half_once():
    run, fresh_run, snapshot = SplitRun(CONFIG), SplitRun(CONFIG), Snapshot()
    initial_state = bytes(run.state)
    for batch in run.batches[:3]:
        run.train_window([batch])
    restarted_trees = {
        "client": decode_state(memoryview(initial_state))["client"],
        "client_update": EXACT_STATE | {"initial_state": initial_state},
    }
    for name, tree in (decode_state(run.state) | restarted_trees).items():
        snapshot.add_tree(name, tree)
    run.state, run.versions[-1] = memoryview(snapshot.encode_state()), fresh_run.versions[0]
    for batch in run.batches[3:6]:
        fail_over(run)
        run.train_window([batch])
        fresh_run.train_window([batch])
    torch.testing.assert_close(read_state_dicts(run.state), read_state_dicts(fresh_run.state))
