import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from PIL import Image, ImageFile
from pydicom.uid import RLELossless

from gpsl.data import decoder_process, image_files
from gpsl.data.image_files import UnreadableImageError, load_image
from tests.data.test_image_files import EXPECTED, HEIGHT, WIDTH, WRITERS, quantize_image, write_dicom


def write_compressed_dicom(path):
    WRITERS["dicom-jpeg-lossless"](path)
    return path


def assert_image_loads(path):
    np.testing.assert_allclose(load_image(path, HEIGHT, WIDTH), EXPECTED, atol=0.51 / 4095)


@pytest.mark.parametrize(
    ("signal_name", "expected_error"), [("SIGSEGV", UnreadableImageError), ("SIGKILL", ChildProcessError)]
)
def test_crash_costs_only_its_file_and_an_oom_kill_none(tmp_path, monkeypatch, signal_name, expected_error):
    (tmp_path / "sitecustomize.py").write_text(
        "import signal, pydicom\n"
        "read = pydicom.dcmread\n"
        "pydicom.dcmread = lambda file, **options: (\n"
        f"    read(file, **options) if file.getvalue() else signal.raise_signal(signal.{signal_name}))"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(image_files, "_decoder_pool", decoder_process.DecoderPool())
    (tmp_path / "empty").touch()
    with pytest.raises(expected_error, match=r"decoder (crashed|process exited)"):
        load_image(tmp_path / "empty", 8, 8)
    assert_image_loads(write_compressed_dicom(tmp_path / "intact"))


def test_killed_decoder_is_replaced_without_losing_a_sample(tmp_path):
    assert_image_loads(write_compressed_dicom(tmp_path / "image"))
    for child in image_files._decoder_pool._idle_children:
        child.kill()
    assert_image_loads(tmp_path / "image")


def test_decoding_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(decoder_process, "DECODE_TIMEOUT_S", 0)
    with pytest.raises(ValueError, match="not decoded within 0 s"):
        decoder_process.DecoderPool().load_image(write_compressed_dicom(tmp_path / "image"), 8, 8)


def test_child_that_cannot_start_is_an_error_of_the_host(tmp_path, monkeypatch):
    monkeypatch.setattr(image_files, "_decoder_pool", decoder_process.DecoderPool())
    monkeypatch.setattr(sys, "executable", str(tmp_path / "absent"))
    with pytest.raises(ChildProcessError, match="cannot start"):
        load_image(write_compressed_dicom(tmp_path / "image"), 8, 8)


def test_stalled_storage_does_not_time_out(tmp_path, monkeypatch):
    WRITERS["png-8"](tmp_path / "image")
    expected = load_image(tmp_path / "image", 8, 8)
    monkeypatch.setattr(decoder_process, "DECODE_TIMEOUT_S", 1)
    os.mkfifo(tmp_path / "stalled")
    threading.Timer(1.2, (tmp_path / "stalled").write_bytes, [(tmp_path / "image").read_bytes()]).start()
    np.testing.assert_array_equal(load_image(tmp_path / "stalled", 8, 8), expected)


def test_global_settings_of_the_task_do_not_change_the_result(tmp_path, monkeypatch):
    WRITERS["jpeg-grey"](path := tmp_path / "image")
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", 10)
    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", True)
    assert load_image(path, 8, 8).shape == (8, 8)
    path.write_bytes(path.read_bytes()[:-100])
    with pytest.raises(UnreadableImageError, match="truncated"):
        load_image(path, 8, 8)


def test_concurrent_threads_get_their_own_pixels(tmp_path):
    images = [np.roll(EXPECTED, shift, axis=1) for shift in range(12)]
    paths = [tmp_path / str(index) for index in range(len(images))]
    for path, image in zip(paths, images, strict=True):
        write_dicom(path, quantize_image(12, image), bits=12, compression=RLELossless)
    with ThreadPoolExecutor(2) as executor:
        actual = list(executor.map(lambda path: load_image(path, HEIGHT, WIDTH), paths))
    np.testing.assert_allclose(actual, images, atol=0.51 / 4095)


def test_forked_data_loader_workers_decode_independently(tmp_path):
    assert_image_loads(write_compressed_dicom(tmp_path / "image"))
    loader = torch.utils.data.DataLoader(
        [tmp_path / "image"] * 20,
        num_workers=2,
        collate_fn=lambda paths: load_image(paths[0], HEIGHT, WIDTH),
        multiprocessing_context="fork",
    )
    np.testing.assert_allclose(list(loader), [EXPECTED] * 20, atol=0.51 / 4095)


def test_file_that_timed_out_is_decoded_again_only_after_a_change(tmp_path, monkeypatch):
    pool, path = decoder_process.DecoderPool(), write_compressed_dicom(tmp_path / "image")
    for timeout_s in (0, 60):
        monkeypatch.setattr(decoder_process, "DECODE_TIMEOUT_S", timeout_s)
        with pytest.raises(ValueError, match="not decoded within"):
            pool.load_image(path, 8, 8)
    assert pool.load_image(write_compressed_dicom(path), 8, 8).shape == (8, 8)


@pytest.mark.parametrize("pauses_client", [False, True])
def test_pause_does_not_count_toward_the_timeout(tmp_path, monkeypatch, pauses_client):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, subprocess, pydicom\n"
        "read = pydicom.dcmread\n"
        "def read_after_pause(file, **options):\n"
        f"    process_id = os.{'getppid' if pauses_client else 'getpid'}()\n"
        "    command = f'sleep .1; kill -STOP {process_id}; sleep 2.1; kill -CONT {process_id}; sleep .1'\n"
        "    subprocess.run(command, shell=True)\n"
        "    pydicom.dcmread = read\n"
        "    return read(file, **options)\n"
        "pydicom.dcmread = read_after_pause"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    code = (
        "import pathlib, sys; from gpsl.data import decoder_process; decoder_process.DECODE_TIMEOUT_S = 2\n"
        "decoder_process.DecoderPool().load_image(pathlib.Path(sys.argv[1]), 8, 8)"
    )
    subprocess.run([sys.executable, "-c", code, write_compressed_dicom(tmp_path / "image")], check=True)
