"""Times one real clinic beside a plain DataLoader: `.venv-xray/bin/python -m benchmarks.clinic_rate`.

Both run the frozen X-ray example's client layers on the same cores and the same full-size DICOM phantoms
(3000 x 2500, 12 bits). The clinic also quantizes and uploads its rows to a replica on other cores. Its time
runs from its first inventory to the run's end. A decode is counted as an open of an image file.
"""

import argparse
import ctypes
import json
import os
import struct
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import imagecodecs
import numpy as np
import psutil
import pydicom
import torch
from PIL import Image
from pydicom import uid

from examples.chest_xray.generate_clinics import draw_phantom
from gpsl.deployment.cluster_file import ClusterFile
from gpsl.model.loading import build_client_model, load_task
from gpsl.model.precision import run_client_model
from gpsl.model.task import ClientContext
from gpsl.settings import load_toml
from tests.cli import harness

PHANTOM_COUNT = 24
"""The other images are hard links, which no cache of gpsl identifies with each other."""
CLASSES = ["Cardiomegaly", "Pleural Effusion", "Mass", "Pneumothorax"]
SETTINGS = """[training]
task = "benchmarks.clinic_task:ClinicTask"
batch_size = 64
epochs = {epochs}
client_threads = {cores}
client_mixed_precision = true
activation_dtype = "qint4"
max_prefetch_bytes = 4_000_000_000
[task]
weights = "random"
bottleneck_channels = 80
freeze_client_layers = true
is_plain = {is_plain}
[cluster]
election_timeout_ms = 1000
"""
OFF_PERIOD_S = 15
IN_OPEN, IN_CLOSE_NOWRITE = 0x20, 0x10


def write_phantom(path, syntax, index):
    generator = np.random.default_rng(index)
    phantom = draw_phantom(generator, generator.random(len(CLASSES)) < 0.4, 384).astype("float32")
    image = np.asarray(Image.fromarray(phantom).resize((2500, 3000), Image.BICUBIC))
    noise = generator.standard_normal(image.shape, dtype="float32") * 8
    pixels = np.clip(image * 4095 + noise, 0, 4095).astype("uint16")
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = uid.ComputedRadiographyImageStorage, uid.generate_uid()
    dataset.set_pixel_data(pixels, "MONOCHROME2", 12)
    if syntax != "uncompressed":
        if syntax == "jpeg2000":
            frame = imagecodecs.jpeg2k_encode(pixels, codecformat="J2K", reversible=True, bitspersample=12)
            dataset.file_meta.TransferSyntaxUID = uid.JPEG2000Lossless
        else:
            frame = imagecodecs.jpeg8_encode(pixels, lossless=True, predictor=1, bitspersample=12)
            dataset.file_meta.TransferSyntaxUID = uid.JPEGLosslessSV1
        dataset.PixelData = pydicom.encaps.encapsulate([frame])
        dataset["PixelData"].VR, dataset["PixelData"].is_undefined_length = "OB", True
    dataset.save_as(path, enforce_file_format=True)


def write_clinic(directory, syntax, image_count):
    directory.mkdir(parents=True)
    paths = [directory / f"image-{index:05d}.dcm" for index in range(image_count)]
    with ProcessPoolExecutor(4) as pool:
        list(pool.map(write_phantom, paths[:PHANTOM_COUNT], [syntax] * PHANTOM_COUNT, range(PHANTOM_COUNT)))
    for index, path in enumerate(paths[PHANTOM_COUNT:]):
        path.hardlink_to(paths[index % PHANTOM_COUNT])
    labels = np.random.default_rng(0).integers(0, 2, (image_count, len(CLASSES)))
    rows = [[path.name, f"patient-{index}", *map(str, labels[index])] for index, path in enumerate(paths)]
    lines = map(",".join, [["path", "patient_id", *CLASSES], *rows])
    (directory / "labels.csv").write_text("\n".join(lines) + "\n")


def watch_opens(directory):
    """Return a list that grows by each opened image. The close events keep equal opens from merging."""
    library, names = ctypes.CDLL(None), []
    descriptor = library.inotify_init1(os.O_CLOEXEC)
    assert library.inotify_add_watch(descriptor, bytes(directory), IN_OPEN | IN_CLOSE_NOWRITE) > 0

    def read_events():
        while events := os.read(descriptor, 2**16):
            while events:
                _, mask, _, length = struct.unpack_from("iIII", events)
                name, events = events[16 : 16 + length], events[16 + length :]
                if mask & IN_OPEN and b".dcm" in name:
                    names.append(name)

    threading.Thread(target=read_events, daemon=True).start()
    return names


def build_policy(shift_s):
    """Return hours that end for `OFF_PERIOD_S` after each `shift_s`, 50 times."""
    starts = time.time() + (shift_s + OFF_PERIOD_S) * np.arange(50)
    periods = [
        "-".join(time.strftime("%X", time.gmtime(t)) for t in (start, start + shift_s)) for start in starts
    ]
    return f'training_hours = "{", ".join(periods)}"\ntime_zone = "UTC"' if shift_s else ""


def measure_clinic(deployment, options, clinic_cores, other_cores):
    directory = deployment.get_data_directory("clinic")
    opened_names = watch_opens(directory)
    os.sched_setaffinity(0, clinic_cores)
    cache_options = ["--pixel-cache-dir", deployment.directory / "pixels"] * options.pixel_cache
    (policy_path := deployment.directory / "policy.toml").write_text(build_policy(options.shift_s))
    task_options = "--task", "benchmarks.clinic_task:ClinicTask", "--policy", policy_path
    deployment.start_client("clinic", *task_options, *cache_options)
    os.sched_setaffinity(0, other_cores)
    deployment.start_replica(0)
    deployment.wait_for_leader()
    deployment.run_operator("run", "start", deployment.cluster_file, "--no-check")
    harness.wait_until(lambda: "reported" in deployment.read_log("clinic"))
    client = psutil.Process(deployment.processes["clinic"].pid)
    started_at, started_cpu_s = time.monotonic(), sum(client.cpu_times()[:2])
    deployment.run_operator("run", "wait")
    elapsed_s, sample_count = time.monotonic() - started_at, options.images * options.epochs
    return {
        "clinic_images_per_s": round(sample_count / elapsed_s, 1),
        "decodes_per_sample": round(len(opened_names) / sample_count, 3),
        "main_process_ms_per_row": round(
            1e3 * (sum(client.cpu_times()[:2]) - started_cpu_s) / sample_count, 1
        ),
    }


def measure_data_loader(deployment, options):
    """Return the best rate with 1 thread and with all threads for the layers."""
    settings = load_toml(deployment.cluster_file, ClusterFile).get_run_settings()
    task, device = load_task(settings), torch.device("cpu")
    model = build_client_model(task, 0, device)
    dataset = task.load_dataset(ClientContext("clinic", 0, deployment.get_data_directory("clinic")))
    rates = []
    for thread_count in (1, options.cores):
        torch.set_num_threads(thread_count)
        started_at = time.monotonic()
        with torch.no_grad():
            for inputs, _ in torch.utils.data.DataLoader(dataset, 8, True, num_workers=options.cores):
                run_client_model(model, inputs, settings.training, device)
        rates.append(len(dataset) / (time.monotonic() - started_at))
    return {"data_loader_images_per_s": round(max(rates), 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--syntax", choices=["jpeg2000", "lossless", "uncompressed"], default="lossless")
    parser.add_argument("--images", type=int, default=2048, help="A multiple of 64.")
    parser.add_argument("--epochs", type=int, default=1)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--plain", action="store_true", help="An ordinary dataset class; JPEG lossless only.")
    parser.add_argument("--pixel-cache", action="store_true")
    parser.add_argument("--shift-s", type=int, default=0, help="The length of the clinic's hours.")
    parser.add_argument("--no-data-loader", action="store_true")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    clinic_cores, other_cores = cores[-options.cores :], cores[: -options.cores]
    with tempfile.TemporaryDirectory() as name, harness.Deployment(Path(name), 1, ["clinic"]) as deployment:
        write_clinic(deployment.get_data_directory("clinic"), options.syntax, options.images)
        _, separator, replicas = deployment.cluster_file.read_text().partition("[[replicas]]")
        settings = SETTINGS.format(**vars(options), is_plain=json.dumps(options.plain))
        deployment.cluster_file.write_text(settings + separator + replicas)
        results = measure_clinic(deployment, options, clinic_cores, other_cores)
        deployment.terminate_nodes("clinic", 0)
        if not options.no_data_loader:
            os.sched_setaffinity(0, clinic_cores)
            results |= measure_data_loader(deployment, options)
    print(json.dumps(vars(options) | results))


if __name__ == "__main__":
    main()
