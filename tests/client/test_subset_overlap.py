"""Equal rows of two `Subset`s of one object can give the same sample or different ones."""

import pytest
from torch.utils.data import Dataset, StackDataset, Subset

import gpsl
from gpsl.errors import DataError
from tests.client.test_sample_identity import Augmented, NumberedSamples, open_epoch, start_split_worker
from tests.client.test_worker import run_validation


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the wrapper hides the keys and changes the content"
)
@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_overlap_is_refused_beside_a_strong_augmentation(tmp_path, has_ids, is_wrapped):
    base = NumberedSamples(range(120), has_ids)
    validation = Subset(Subset(base, range(80, 120)), range(40))
    datasets = (
        Augmented(Subset(base, range(100)), 100),
        Augmented(validation, 0) if is_wrapped else validation,
    )
    worker = start_split_worker(tmp_path, lambda: datasets)
    for epoch in range(2):
        assert open_epoch(worker, epoch).sample_count == 100
        for current_worker in (worker, start_split_worker(tmp_path, lambda: datasets)):
            with pytest.raises(DataError, match="20 samples are in its training"):
                run_validation(current_worker)


class Truncated(Augmented):
    def __len__(self):
        return 80


@pytest.mark.parametrize("kind", ["disjoint", "other_base", "truncated"])
def test_distinct_samples_are_accepted(tmp_path, kind):
    base = NumberedSamples(range(120))
    training = {
        "disjoint": Augmented(Subset(base, range(80)), 100),
        "other_base": Augmented(Subset(NumberedSamples(range(200, 320)), range(100)), 100),
        "truncated": Truncated(Subset(base, range(100)), 100),
    }[kind]
    worker = start_split_worker(tmp_path, lambda: (training, Subset(base, range(80, 120))))
    open_epoch(worker, 0)
    assert run_validation(worker).total_rows == 40


def test_split_by_ids_may_grow_in_place(tmp_path):
    base = NumberedSamples(range(120), has_ids=True)
    worker = start_split_worker(tmp_path, lambda: gpsl.split_dataset(base, 0.2))
    open_epoch(worker, 0)
    base.numbers[:0] = range(200, 207)
    assert run_validation(worker).total_rows == len(gpsl.split_dataset(base, 0.2)[1])


class Visits(Dataset):
    def __init__(self, patients, visit):
        self.patients, self.visit = patients, visit

    def __len__(self):
        return len(self.patients)

    def __getitem__(self, index):
        return self.patients[index][self.visit]


def test_wrappers_may_select_different_samples_from_equal_rows(tmp_path):
    patients = Subset(StackDataset(NumberedSamples(range(120)), NumberedSamples(range(200, 320))), range(100))
    worker = start_split_worker(tmp_path, lambda: (Visits(patients, 0), Visits(patients, 1)))
    open_epoch(worker, 0)
    assert run_validation(worker).total_rows == 100
