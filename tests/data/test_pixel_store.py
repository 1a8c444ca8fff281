"""A hit of the pixel caches equals a miss, and a withdrawn image leaves the store."""

import contextlib
import os
import shutil
import time

import pytest
import torch

from gpsl.data import ImageDataset, image_files, labels_file, pixel_cache, pixel_store, pixel_sweeper
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.pixel_store import PixelStore, start_pixel_store
from gpsl.errors import ConfigurationError
from tests.cli.harness import wait_until
from tests.cli.image_task import CLASSES, IMAGE_SIZE, replace_labels, write_images

IMAGE_COUNT, ENTRY_BYTES = 6, 50 + 4 * IMAGE_SIZE**2


class Clinic(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.data, self.cache, self.decoded_names = directory / "data", directory / "cache", []
        self.rows = write_images(self.data, "image", IMAGE_COUNT, seed=0)
        replace_labels(self.data, self.rows)

    def start_store(self, max_bytes=10**6, has_sweeper=False):
        return self.enter_context(start_pixel_store(self.cache, max_bytes, has_sweeper))

    def open_dataset(self, image_size=IMAGE_SIZE, **options):
        return ImageDataset(self.data, CLASSES, image_size=image_size, **options)

    def load_images(self, **options):
        """Return the images, and the number of decodes."""
        self.decoded_names.clear()
        dataset = self.open_dataset(transform=lambda image: image.sub_(1), **options)
        return torch.stack([dataset[index][0] for index in range(len(dataset))]), len(self.decoded_names)

    def list_entries(self):
        return [path for path in self.cache.glob("pixels-*/*") if path.name != "source.json"]


@pytest.fixture
def clinic(tmp_path, monkeypatch):
    load_image = image_files.load_image
    monkeypatch.setattr(pixel_cache, "MIN_FILE_AGE_S", 0.0)
    monkeypatch.setattr(pixel_cache, "_recent_pixels", pixel_cache._RecentPixels())
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    monkeypatch.setattr(pixel_store, "RESERVE_FRACTION", 0.0)
    with Clinic(tmp_path) as clinic:
        monkeypatch.setattr(
            image_files,
            "load_image",
            lambda path, *size: clinic.decoded_names.append(path.name) or load_image(path, *size),
        )
        yield clinic


@pytest.mark.parametrize("is_on_disk", [False, True])
def test_hit_equals_a_miss_until_the_file_or_a_setting_changes(clinic, is_on_disk):
    expected, _ = clinic.load_images()
    clinic.start_store() if is_on_disk else pixel_cache.keep_recent_pixels()
    for expected_count in (IMAGE_COUNT, 0, 0):
        images, decode_count = clinic.load_images()
        assert torch.equal(images, expected) and decode_count == expected_count
    assert clinic.load_images(image_size=4)[1] == clinic.load_images(reduced_decoding=True)[1] == IMAGE_COUNT
    first, second, third = (clinic.data / row[0] for row in clinic.rows[:3])
    status = first.stat()
    time.sleep(0.02)
    first.write_bytes(third.read_bytes())
    os.utime(first, ns=(status.st_atime_ns, status.st_mtime_ns))
    second.unlink()
    second.symlink_to(clinic.data / clinic.rows[3][0])
    assert torch.equal(clinic.load_images()[0], expected[[2, 3, 2, 3, 4, 5]])


def test_other_decoders_and_new_files_miss(clinic, monkeypatch):
    clinic.start_store()
    clinic.load_images()
    assert {path.stat().st_mode & 0o77 for path in [clinic.cache, *clinic.cache.rglob("*")]} == {0}
    monkeypatch.setattr(pixel_store, "_hash_decoders", lambda: "another")
    assert [clinic.load_images()[1] for _ in range(2)] == [IMAGE_COUNT, 0]
    monkeypatch.setattr(pixel_cache, "MIN_FILE_AGE_S", 600.0)
    assert [clinic.load_images()[1] for _ in range(2)] == [IMAGE_COUNT] * 2


def test_damaged_entries_are_decoded_again(clinic):
    store, (expected, _) = clinic.start_store(), clinic.load_images()
    paths = clinic.list_entries()
    contents = [path.read_bytes() for path in paths]
    flipped = contents[0][:-1] + bytes([contents[0][-1] ^ 1])
    for path, content in zip(
        paths, [flipped, b"", contents[2][:-4], contents[3] + bytes(4), contents[5]], strict=False
    ):
        path.write_bytes(content)
    images, decode_count = clinic.load_images()
    assert torch.equal(images, expected) and decode_count == 5 and clinic.load_images()[1] == 0
    pixel_sweeper.sweep_store(store)
    assert store.add_used_bytes(0) == IMAGE_COUNT * ENTRY_BYTES


def test_budget_and_reserve_limit_the_store(clinic, monkeypatch):
    store = clinic.start_store(4 * ENTRY_BYTES + 1)
    assert [clinic.load_images()[1] for _ in range(3)] == [IMAGE_COUNT, 2, 2]
    pixel_sweeper.sweep_store(PixelStore(store.directory, 3 * ENTRY_BYTES))
    assert len(clinic.list_entries()) == 3
    monkeypatch.setattr(PixelStore, "count_spare_disk_bytes", lambda _: -1)
    pixel_sweeper.sweep_store(store)
    assert [clinic.load_images()[1] for _ in range(2)] == [4, 4]


def test_unused_section_makes_room(clinic):
    store = clinic.start_store(IMAGE_COUNT * ENTRY_BYTES)
    clinic.load_images()
    os.utime(next(clinic.cache.glob("*/source.json")), (0, 0))
    for _ in range(IMAGE_COUNT + 1):
        clinic.load_images(reduced_decoding=True)
        pixel_sweeper.sweep_store(store)
    assert clinic.load_images(reduced_decoding=True)[1] == 0


def test_load_of_a_withdrawn_image_deletes_its_entry(clinic):
    clinic.start_store()
    clinic.load_images()
    dataset = clinic.open_dataset()
    replace_labels(clinic.data, clinic.rows[1:])
    (clinic.data / clinic.rows[1][0]).unlink()
    labels_file.allow_label_updates()
    for index in range(2):
        with pytest.raises(UnreadableImageError):
            dataset[index]
    assert len(clinic.list_entries()) == IMAGE_COUNT - 2


def test_sweeper_deletes_withdrawn_images_but_waits_for_an_outage(clinic):
    store = clinic.start_store()
    clinic.load_images()
    (own_file := clinic.cache / "notes.txt").touch()
    replace_labels(clinic.data, clinic.rows[1:])
    (clinic.data / clinic.rows[1][0]).unlink()
    pixel_sweeper.sweep_store(store)
    assert len(clinic.list_entries()) == IMAGE_COUNT - 2
    shutil.rmtree(clinic.data)
    pixel_sweeper.sweep_store(store)
    assert len(clinic.list_entries()) == IMAGE_COUNT - 2
    os.utime(next(clinic.cache.glob("*/source.json")), (0, 0))
    pixel_sweeper.sweep_store(store)
    assert not list(clinic.cache.glob("pixels-*")) and own_file.exists() and store.add_used_bytes(0) == 0


def test_deleted_image_leaves_the_store_while_the_labels_file_is_invalid(clinic):
    store = clinic.start_store()
    clinic.load_images()
    replace_labels(clinic.data, [["a.png", "maybe", 0]])
    (clinic.data / clinic.rows[1][0]).unlink()
    pixel_sweeper.sweep_store(store)
    assert len(clinic.list_entries()) == IMAGE_COUNT - 1


def test_sweeper_process_needs_no_dataset(clinic):
    with start_pixel_store(clinic.cache, 10**6, has_sweeper=False):
        clinic.load_images()
    replace_labels(clinic.data, [["other.png", 0, 0]])
    clinic.start_store(has_sweeper=True)
    wait_until(lambda: not clinic.list_entries())


def test_broken_store_fails_no_load(clinic, caplog):
    clinic.start_store()
    shutil.rmtree(clinic.cache)
    clinic.cache.touch()
    assert clinic.load_images()[1] == IMAGE_COUNT and "cannot write to --pixel-cache-dir" in caplog.text
    with pytest.raises(ConfigurationError, match=r"cannot use --pixel-cache-dir .*: File exists"):
        clinic.start_store()
