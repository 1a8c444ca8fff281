import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from types import SimpleNamespace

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


def replace_poll(monkeypatch, poll):
    """The timeout of 1 s is measured by `poll`, which need not count the real time of a decoding."""
    monkeypatch.setattr(decoder_process, "DECODE_TIMEOUT_S", 1)
    monkeypatch.setattr(
        decoder_process, "Connection", type("ScriptedConnection", (Connection,), {"poll": poll})
    )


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
    os.mkfifo(tmp_path / "stalled")
    is_available = threading.Event()

    def end_stall():
        is_available.set()
        (tmp_path / "stalled").write_bytes((tmp_path / "image").read_bytes())

    # Only the stall takes time: each poll during it expires at once.
    replace_poll(
        monkeypatch, lambda connection, _: is_available.is_set() and Connection.poll(connection, None)
    )
    timer = threading.Timer(1.2, end_stall)
    timer.daemon = True
    timer.start()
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


def test_pause_of_the_client_does_not_count_toward_the_timeout(tmp_path, monkeypatch):
    pauses_s = [1.1]

    def poll(connection, timeout_s):
        if pauses_s:
            time.sleep(pauses_s.pop())
            return False
        return Connection.poll(connection, None)

    replace_poll(monkeypatch, poll)
    path = write_compressed_dicom(tmp_path / "image")
    assert decoder_process.DecoderPool().load_image(path, 8, 8).shape == (8, 8)
    assert not pauses_s


def test_pause_of_the_decoder_does_not_count_toward_the_timeout(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import signal, pydicom\n"
        "read = pydicom.dcmread\n"
        "def read_after_pause(file, **options):\n"
        "    signal.raise_signal(signal.SIGSTOP)\n"
        "    pydicom.dcmread = read\n"
        "    return read(file, **options)\n"
        "pydicom.dcmread = read_after_pause"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    child, clock = decoder_process._start_decoder(), SimpleNamespace(now=0.0)
    monkeypatch.setattr(decoder_process, "_start_decoder", lambda: child)

    def poll(connection, timeout_s):
        os.waitid(os.P_PID, child.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        clock.now += timeout_s
        if clock.now < 10 * decoder_process.DECODE_TIMEOUT_S:
            return False
        child.process.send_signal(signal.SIGCONT)
        return Connection.poll(connection, None)

    replace_poll(monkeypatch, poll)
    path = write_compressed_dicom(tmp_path / "image")
    assert decoder_process.DecoderPool().load_image(path, 8, 8).shape == (8, 8)
    assert clock.now >= 10 * decoder_process.DECODE_TIMEOUT_S
    child.kill()
