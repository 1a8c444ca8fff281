import msgspec
from msgspec.structs import replace

from gpsl.planning import local_run
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.settings import RunSettings, WindowSchedule
from gpsl.simulation.workload import Workload


def test_rehearsal_whose_trial_fails_equals_one_without_a_trial(monkeypatch):
    update_client_half = TrainingEngine.update_client_half

    def fail_trial(engine, window, gradients):
        if engine.plan.pipeline.trial and window.number == 3:
            return WindowSchedule(1, 1, abandons_run=True)
        return update_client_half(engine, window, gradients)

    def force_trial(training, *arguments):
        return replace(choose_pipeline_settings(training, *arguments), trial=training.trial)

    def train_local_run(**settings):
        training = {"batch_size": 8, "window_steps": 2, "pipeline_depth": 2} | settings
        document = {"training": training, "population": {"sample_counts": [100, 60]}}
        return local_run.train_local_run(msgspec.convert(document, Workload))

    monkeypatch.setattr(TrainingEngine, "update_client_half", fail_trial)
    monkeypatch.setattr(local_run, "choose_pipeline_settings", force_trial)
    expected = train_local_run(
        trial=False, sample_order_seed=RunSettings().derive_successor().training.sample_order_seed
    )
    assert train_local_run(trial=True) == replace(expected, abandoned_windows=expected.windows[:3])
