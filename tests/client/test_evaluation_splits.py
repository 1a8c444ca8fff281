"""`gpsl evaluate` skips the samples that its weights may have learned from, and costs later runs none."""

from msgspec.structs import replace

from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import NumberedSamples


def build_split(first_validation_number):
    """Return 40 training and 20 validation samples."""
    validation = range(first_validation_number, first_validation_number + 20)
    return NumberedSamples(sorted(set(range(100, 160)) - set(validation)), True), NumberedSamples(
        validation, True
    )


def evaluate_weights(clinic, split, source_index=None):
    clinic.start_run(has_initial_weights=True)
    engine, source_id = clinic.worker._engine, b"" if source_index is None else bytes([source_index] * 16)
    engine.settings, clinic.trained = (
        replace(engine.settings.disable_training(), weights_run_id=source_id),
        set(),
    )
    clinic.open_epoch(*split)
    return clinic.run_evaluation()


def test_evaluation_on_another_split_does_not_count_as_training(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    assert evaluate_weights(clinic, build_split(115)) == list(range(115, 120))
    assert evaluate_weights(clinic, build_split(100)) == list(range(100, 120))


def test_export_is_judged_by_its_own_run_and_an_unknown_file_by_all(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    clinic.start_run()
    clinic.run_epoch(*build_split(110))
    assert evaluate_weights(clinic, build_split(100), source_index=0) == list(range(100, 120))
    assert evaluate_weights(clinic, build_split(100), source_index=1) == list(range(110, 120))
    for source_index in (None, 99):
        assert evaluate_weights(clinic, build_split(100), source_index) == list(range(110, 120))


def test_client_without_training_samples_reports_its_validation_layout_only_for_an_evaluation(tmp_path):
    clinic, validation = Clinic(tmp_path), build_split(100)[1]
    clinic.datasets = [], validation
    assert clinic.take_inventory().layout is None
    assert evaluate_weights(clinic, ([], validation)) == list(range(100, 120))
    assert clinic.take_inventory().layout == clinic.reply.layout is not None
