"""A validation sample keeps its key across runs, and only its client can compute that key."""

import numpy as np
import pytest
import torch
from torch.utils.data import Subset

from gpsl import split_dataset
from gpsl.client.validation.result_keys import ResultKeys
from gpsl.ledger.sample_results import KEY_BYTES
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import NumberedSamples, get_numbers
from tests.client.test_validation_split import Augmented


class UnreadableSample(NumberedSamples):
    def __getitem__(self, index):
        if self.numbers[index] == 105:
            raise ValueError
        return super().__getitem__(index)


def list_keys(clinic, validation):
    """Start a run, and return the key of each validated sample, by its number."""
    clinic.start_run()
    clinic.run_epoch(NumberedSamples(range(20), validation.sample_ids is not None), validation)
    keys, numbers = clinic.reply.sample_keys, get_numbers(clinic.reply)
    assert len(keys) == KEY_BYTES * len(numbers)
    return {number: keys[KEY_BYTES * row :][:KEY_BYTES] for row, number in enumerate(numbers)}


@pytest.mark.parametrize("has_ids", [False, True])
def test_key_follows_its_sample_and_depends_on_the_salt(tmp_path, has_ids):
    clinic = Clinic(tmp_path)
    keys = list_keys(clinic, NumberedSamples(range(100, 130), has_ids))
    later_keys = list_keys(clinic, UnreadableSample(range(139, 102, -1), has_ids, offset=has_ids))
    assert {number for number, _ in keys.items() & later_keys.items()} == set(range(103, 130)) - {105}
    assert len({*keys.values(), *later_keys.values()}) == 40
    clinic.replace_host(b"another key")
    assert set(keys.values()).isdisjoint(
        list_keys(clinic, NumberedSamples(range(100, 130), has_ids)).values()
    )


@pytest.mark.parametrize("inputs", [torch.zeros(5, 1), ["a", "b"], torch.eye(2).to_sparse()])
def test_batch_whose_rows_cannot_be_hashed_has_no_keys(inputs):
    assert ResultKeys(None, None, b"").compute_keys(np.arange(2), inputs, torch.zeros(2)) == b""


def test_samples_of_a_patient_share_their_group(tmp_path):
    validation = NumberedSamples(range(100, 160), has_ids=True)
    validation.sample_groups = [number // 3 for number in validation.numbers]
    groups = {(number // 3, key[0]) for number, key in list_keys(Clinic(tmp_path), validation).items()}
    assert len(groups) == len(set(validation.sample_groups)) and len({group for _, group in groups}) > 10


@pytest.mark.parametrize(("own_size", "split_size"), [(None, 6), (2, 6), (6, 2)])
def test_coarser_groups_of_the_dataset_and_of_its_split_are_used(own_size, split_size):
    samples = NumberedSamples(range(120), has_ids=True)
    samples.sample_groups = own_size and [number // own_size for number in range(120)]
    _, validation = split_dataset(samples, 0.5, groups=[number // split_size for number in range(120)])
    validation.indices.reverse()
    wrapper = Augmented(Subset(validation, range(len(validation))), 0)
    keys = ResultKeys(None, wrapper, b"").compute_keys(np.arange(len(wrapper)), torch.eye(len(wrapper)), None)
    patients = [number // 6 for number in validation.indices]
    assert len(set(zip(patients, keys[::KEY_BYTES], strict=True))) == len(set(patients)) > 5
