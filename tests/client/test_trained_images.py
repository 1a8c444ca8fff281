"""An `ImageDataset`'s pixels identify a trained image under any name, wrapper and image size."""

import shutil

import numpy as np
import pytest
import torch
from PIL import Image
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.client.datasets import fingerprints
from gpsl.client.state_file import StateFile
from gpsl.client.validation import split_store
from gpsl.client.validation.former_splits import FORMER_SPLITS_DIRECTORY_NAME, FormerSplit
from gpsl.client.validation.trained_images import TRAINED_IMAGES_DIRECTORY_NAME
from gpsl.data import ImageDataset
from gpsl.ledger.commands import InvalidatedWindowRange
from tests.cli.image_task import IMAGE_SIZE
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import Augmented
from tests.client.test_worker import create_work, finish_job


class NumberedImages(ImageDataset):
    """Writes one file for each number, which determines its pixels and is its label."""

    def __init__(self, directory, numbers, name_format="{:04}.png", image_size=IMAGE_SIZE, mode="L"):
        directory.mkdir(parents=True, exist_ok=True)
        self.number_by_name = {
            name_format.format(number, row=row): number for row, number in enumerate(numbers)
        }
        for name, number in self.number_by_name.items():
            pixels = np.random.default_rng(number).integers(0, 256, (40, 40), np.uint8)
            Image.fromarray(pixels).convert(mode).save(directory / name)
        (directory / "labels.csv").write_text("path,a\n" + "".join(f"{n},1\n" for n in self.number_by_name))
        super().__init__(directory, ["a"], image_size=image_size)

    def __getitem__(self, index):
        image = super().__getitem__(index)[0][:, :IMAGE_SIZE, :IMAGE_SIZE]
        return image, self.number_by_name[self.sample_ids[index]]


@pytest.mark.parametrize("image_size", [IMAGE_SIZE, IMAGE_SIZE + 4])
def test_copies_are_skipped_in_later_runs_and_on_a_replaced_host(tmp_path, image_size):
    images = NumberedImages(tmp_path / "training", range(20), image_size=image_size)
    images.transform = torch.rand_like
    training = Augmented(ConcatDataset([images, Subset(images, [0])]), 100)
    validation = NumberedImages(tmp_path / "validation", range(18, 40), "copy-{}.png", mode="RGB")
    clinic = Clinic(tmp_path)
    clinic.open_epoch(training, validation)
    clinic.commit_step()
    clinic.replace_host()
    assert clinic.run_evaluation() == list(range(20, 40)) and clinic.skipped_count == 2
    clinic.start_run()
    assert clinic.run_epoch() == list(range(20, 40))
    clinic.start_run(has_initial_weights=True)
    assert clinic.run_epoch(Subset(images, range(10)), validation) == list(range(20, 40))


def test_known_copy_stays_skipped_if_a_replaced_host_cannot_decode_its_original(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedImages(tmp_path / "a", range(10)), NumberedImages(tmp_path / "b", range(9, 40)))
    clinic.run_epoch()
    (tmp_path / "a/0009.png").unlink()
    clinic.replace_host()
    assert len(clinic.run_evaluation()) >= 25


def test_unknown_copy_is_skipped_if_a_replaced_host_cannot_decode_all_images(tmp_path, monkeypatch):
    monkeypatch.setattr(split_store, "get_pass_timeout_s", lambda _: 0)
    clinic = Clinic(tmp_path)
    clinic.open_epoch(NumberedImages(tmp_path / "a", range(100)), NumberedImages(tmp_path / "b", [99, 100]))
    clinic.commit_step()
    clinic.replace_host()
    assert clinic.run_evaluation() == [100]


@pytest.mark.parametrize("is_held_out", [False, True])
@pytest.mark.parametrize(("is_upgraded", "has_second_run"), [(False, False), (False, True), (True, False)])
def test_images_are_skipped_until_training_has_restored_the_lost_digests(
    tmp_path, monkeypatch, is_held_out, is_upgraded, has_second_run
):
    monkeypatch.setattr(split_store, "get_pass_timeout_s", lambda _: 0)
    monkeypatch.setattr(fingerprints, "CHUNK_ROWS", 1)  # Each pass decodes 3 images.
    training = NumberedImages(tmp_path / "a", range(60))
    validation = NumberedImages(tmp_path / "b", range(58, 62), "copy-{}.png")
    validation.is_held_out = is_held_out
    clinic = Clinic(tmp_path)
    clinic.open_epoch(training, validation)
    clinic.commit_step()
    clinic.replace_host()
    if is_upgraded:
        clinic.summary = b""
        split = FormerSplit(2, frozenset(training.sample_ids), frozenset(validation.sample_ids), [])
        path = clinic.state_directory / FORMER_SPLITS_DIRECTORY_NAME / bytes(16).hex()
        StateFile(path, FormerSplit, False).write_value(split)
    assert clinic.run_evaluation() == [] and clinic.skipped_count == 4
    if has_second_run:
        clinic.start_run(has_initial_weights=True)
    clinic.open_epoch()
    clinic.restart_client()
    assert clinic.run_evaluation() == [] and "digests are missing" in clinic.reply.skip_reason
    clinic.commit_step()
    clinic.restart_client()
    assert clinic.run_evaluation(step=1) == clinic.run_evaluation() == [60, 61]


def test_images_are_skipped_while_a_replaced_host_cannot_read_the_training_images(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.open_epoch(NumberedImages(tmp_path / "a", range(10)), NumberedImages(tmp_path / "b", range(9, 12)))
    clinic.commit_step()
    clinic.replace_host()
    (tmp_path / "a").rename(tmp_path / "unmounted")
    assert clinic.run_evaluation() == [] and clinic.skipped_count == 3
    (tmp_path / "unmounted").rename(tmp_path / "a")
    assert clinic.run_evaluation() == [10, 11]


def test_directories_may_reuse_file_names_and_be_mounted_elsewhere(tmp_path):
    def create_datasets(directory):
        return [NumberedImages(directory / str(n), range(n, n + 10), "{row}.png") for n in (0, 100)]

    clinic = Clinic(tmp_path / "old")
    assert clinic.run_epoch(*create_datasets(clinic.directory)) == list(range(100, 110))
    clinic.directory = tmp_path / "new"
    clinic.replace_host(b"reissued")
    assert clinic.run_epoch(*create_datasets(clinic.directory)) == list(range(100, 110))


@pytest.mark.parametrize(
    ("name_format", "expected"),
    [("{:04}.png", range(20, 30)), ("moved-{}.png", range(20, 30)), ("converted-{}.jpg", ())],
)
def test_late_validation_images_are_admitted_after_a_deletion(tmp_path, name_format, expected):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedImages(tmp_path / "training", range(20)), None)
    training = NumberedImages(tmp_path / "training", range(15))
    validation = NumberedImages(tmp_path / "validation", range(17, 30), name_format)
    assert clinic.run_evaluation(training, validation) == clinic.run_epoch() == list(expected)


def test_rescaled_image_cannot_move_under_its_name(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedImages(tmp_path / "training", range(20)), None)
    validation = NumberedImages(tmp_path / "validation", range(19, 30))
    Image.open(path := tmp_path / "validation/0019.png").resize((30, 30)).save(path)
    assert clinic.run_epoch(NumberedImages(tmp_path / "training", range(19)), validation) == [*range(20, 30)]


def test_only_the_windows_of_the_evaluated_steps_count(tmp_path):
    clinic, validation = Clinic(tmp_path), NumberedImages(tmp_path / "validation", range(10, 20))
    clinic.run_epoch(NumberedImages(tmp_path / "training", range(10)), validation)
    with next((clinic.state_directory / TRAINED_IMAGES_DIRECTORY_NAME).iterdir()).open("ab") as file:
        file.write(b"torn record")
    clinic.restart_client()
    clinic.open_epoch(NumberedImages(tmp_path / "training", range(15)), validation)
    clinic.request_rows(attempt=1)
    assert clinic.run_evaluation() == list(range(10, 20))
    clinic.worker.record_invalidated_range(InvalidatedWindowRange(step=1, planned_steps=2, attempt=1))
    clinic.step += 1
    assert clinic.run_evaluation() == list(range(10, 20))
    clinic.commit_step()
    assert clinic.run_evaluation() == list(range(15, 20))
    assert clinic.run_evaluation(step=2) == list(range(10, 20))


def corrupt_digests(clinic, offset):
    path = clinic.state_directory / TRAINED_IMAGES_DIRECTORY_NAME / bytes(16).hex()
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    return path


@pytest.mark.parametrize("event", ["none", "restart", "second run", "deletion"])
@pytest.mark.parametrize("offset", [2, 40])
def test_copies_are_skipped_after_the_digest_file_is_damaged(tmp_path, offset, event, caplog):
    clinic = Clinic(tmp_path)
    clinic.open_epoch(NumberedImages(tmp_path / "a", range(10)), NumberedImages(tmp_path / "b", range(8, 12)))
    clinic.commit_step()
    path = corrupt_digests(clinic, offset)
    if event == "restart":
        clinic.restart_client()
    elif event == "second run":
        clinic.start_run(has_initial_weights=True)
        clinic.open_epoch()
    elif event == "deletion":
        path.unlink()
    assert clinic.run_evaluation() == [10, 11] and str(path) in caplog.text
    corrupt_digests(clinic, -1)
    assert clinic.run_evaluation() == [10, 11]


def test_moved_image_is_skipped_if_its_digest_is_corrupt(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedImages(tmp_path / "a", range(10)), None)
    corrupt_digests(clinic, 40)
    validation = NumberedImages(tmp_path / "b", range(9, 12), "moved-{}.png")
    assert clinic.run_epoch(NumberedImages(tmp_path / "a", range(9)), validation) == []


@pytest.mark.parametrize("trains_again", [False, True])
def test_copies_are_skipped_after_a_stopped_client_has_lost_its_digests(tmp_path, trains_again):
    clinic = Clinic(tmp_path)
    clinic.open_epoch(NumberedImages(tmp_path / "a", range(10)), NumberedImages(tmp_path / "b", range(8, 12)))
    clinic.commit_step()
    next((clinic.state_directory / TRAINED_IMAGES_DIRECTORY_NAME).iterdir()).unlink()
    clinic.restart_client()
    if trains_again:
        finish_job(clinic.worker.run_forward(create_work(clinic.allocation, [0])))
    assert clinic.run_evaluation() == [10, 11]


class CachedImages(NumberedImages):
    def __init__(self, *arguments, is_preloaded, **options):
        super().__init__(*arguments, **options)
        self.cache = {}
        for index in range(len(self) * is_preloaded):
            self[index]

    def __getitem__(self, index):
        if index not in self.cache:
            self.cache[index] = super().__getitem__(index)
        return self.cache[index]


@pytest.mark.parametrize("image_size", [IMAGE_SIZE, IMAGE_SIZE + 4])
@pytest.mark.parametrize("is_preloaded", [False, True])
def test_copies_are_skipped_behind_a_caching_subclass(tmp_path, is_preloaded, image_size):
    training = CachedImages(tmp_path / "a", range(30), is_preloaded=is_preloaded, image_size=image_size)
    validation = CachedImages(tmp_path / "b", range(10, 40), "copy-{}.png", is_preloaded=is_preloaded)
    clinic = Clinic(tmp_path)
    for _ in range(2):
        assert clinic.run_epoch(Subset(training, range(5, 25)), validation) == list(range(25, 40))


class WrappedImages(Dataset):
    def __init__(self, dataset, order=None):
        self.dataset, self.order = dataset, order

    def __len__(self):
        return len(self.dataset)

    def __getitem__(self, index):
        return self.dataset[index if self.order is None else self.order[index]]


@pytest.mark.parametrize("is_preloaded", [False, True])
def test_copies_are_skipped_behind_a_wrapper_of_a_caching_subclass(tmp_path, is_preloaded):
    images = CachedImages(tmp_path / "a", range(30), is_preloaded=is_preloaded)
    training = WrappedImages(Subset(WrappedImages(images), range(5, 25)))
    copies = CachedImages(tmp_path / "b", range(10, 40), "copy-{}.png", is_preloaded=is_preloaded)
    clinic = Clinic(tmp_path)
    for _ in range(2):
        assert clinic.run_epoch(training, WrappedImages(copies)) == list(range(25, 40))


@pytest.mark.parametrize(("name", "first_number"), [("sample_groups", 1), ("accession_numbers", 70_000)])
def test_copies_are_skipped_behind_a_wrapper_with_an_integer_column(tmp_path, name, first_number):
    training = WrappedImages(CachedImages(tmp_path / "a", range(30), is_preloaded=True))
    setattr(training, name, list(range(first_number, first_number + 30)))
    copies = NumberedImages(tmp_path / "b", range(10, 40), "copy-{}.png")
    assert Clinic(tmp_path).run_epoch(training, copies) == list(range(30, 40))


@pytest.mark.parametrize("convert", [list, np.array, torch.tensor])
def test_permuting_wrapper_of_a_caching_subclass_reports_no_other_image(tmp_path, convert):
    images = CachedImages(tmp_path / "a", range(30), is_preloaded=True)
    training = Subset(WrappedImages(images, convert(range(29, -1, -1))), range(15))
    assert Clinic(tmp_path).run_epoch(training, NumberedImages(tmp_path / "b", range(15))) == list(range(15))


UNKNOWN_FILES_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the cached samples no longer name their files"
)


@pytest.mark.parametrize("stores_samples", [True, pytest.param(False, marks=UNKNOWN_FILES_XFAIL)])
def test_copies_are_skipped_behind_a_caching_wrapper(tmp_path, monkeypatch, stores_samples):
    """`stores_samples` is False for `ImageDataset` itself."""
    monkeypatch.setattr(NumberedImages, "stores_samples", stores_samples)

    class PreloadedSamples(Dataset):
        def __init__(self, dataset):
            self.dataset, self.samples = dataset, [dataset[index] for index in range(len(dataset))]

        def __len__(self):
            return len(self.samples)

        def __getitem__(self, index):
            return self.samples[index]

    training = PreloadedSamples(NumberedImages(tmp_path / "a", range(10)))
    assert Clinic(tmp_path).run_epoch(training, NumberedImages(tmp_path / "b", range(8, 12))) == [10, 11]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that the digests are outdated")
def test_copies_are_skipped_after_a_restore_of_a_backup_of_the_same_epoch(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.open_epoch(NumberedImages(tmp_path / "a", range(10)), NumberedImages(tmp_path / "b", range(8, 12)))
    shutil.copytree(clinic.state_directory, tmp_path / "backup")
    clinic.commit_step()
    shutil.rmtree(clinic.state_directory)
    (tmp_path / "backup").rename(clinic.state_directory)
    clinic.restart_client()
    assert clinic.run_evaluation() == [10, 11]
