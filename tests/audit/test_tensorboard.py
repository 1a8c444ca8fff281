from types import SimpleNamespace

from gpsl.audit.report.tensorboard import write_event_files


def test_names_that_differ_in_punctuation_keep_their_own_tags(tmp_path):
    names, metrics = ["A&E", "A+E"], {"f1@0.5": 1.0, "f1 0.5": 2.0}
    clients = [SimpleNamespace(client=client, metrics=metrics) for client in range(len(names))]
    evaluation = SimpleNamespace(step=1, metrics=metrics, clients=clients)
    history = SimpleNamespace(run_id=b"run", commits=[], evaluations=[evaluation], client_names=names)
    (path,) = write_event_files(history, tmp_path).iterdir()
    assert all(
        f"clients_{metric}/{name}".encode() in path.read_bytes() for metric in metrics for name in names
    )
