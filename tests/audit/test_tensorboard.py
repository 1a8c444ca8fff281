from types import SimpleNamespace

from gpsl.audit.replay.history import History
from gpsl.audit.report.tensorboard import write_event_files
from gpsl.settings import RunSettings


def test_names_that_differ_in_punctuation_keep_their_own_tags(tmp_path):
    names, metrics = ["A&E", "A+E"], {"f1@0.5": 1.0, "f1 0.5": 2.0}
    clients = [SimpleNamespace(client=client, metrics=metrics) for client in range(len(names))]
    evaluation = SimpleNamespace(step=1, metrics=metrics, clients=clients)
    history = History(b"run", RunSettings(), names, evaluations=[evaluation])
    (path,) = write_event_files(history, tmp_path).iterdir()
    assert all(
        f"clients_{metric}/{name}".encode() in path.read_bytes() for metric in metrics for name in names
    )
