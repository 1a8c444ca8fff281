"""Writes one directory of synthetic chest X-rays for each clinic in a CSV file.

The images are geometric phantoms, for rehearsing a deployment. Clinics differ in size, prevalence, file
format and column order, and some labels are blank or -1.
"""

import argparse
import csv
import sys
from pathlib import Path

import numpy as np
import pydicom
from PIL import Image
from pydicom.uid import SecondaryCaptureImageStorage, generate_uid

from gpsl.deployment.cluster_file import read_client_names
from gpsl.errors import GpslError

CLASSES = ("Cardiomegaly", "Pleural Effusion", "Mass", "Pneumothorax")
FILE_FORMATS = (  # Suffix, bit depth, colour model.
    ("dcm", 12, "MONOCHROME2"),
    ("png", 8, "grey"),
    ("dcm", 16, "MONOCHROME1"),
    ("png", 16, "grey"),
    ("png", 8, "RGB"),
)
UNKNOWN_LABEL_FRACTION = 0.06
IMAGES_PER_PATIENT = 2


def draw_phantom(generator: np.random.Generator, findings: np.ndarray, size: int) -> np.ndarray:
    """Return a (size, size) image from 0 to 1 that shows the `findings`, one flag per entry of CLASSES."""
    has_cardiomegaly, has_effusion, has_mass, has_pneumothorax = findings
    axis = np.linspace(-1, 1, size) * generator.uniform(0.9, 1.1)
    x, y = np.meshgrid(axis + generator.normal(0, 0.04), axis + generator.normal(0, 0.04), sparse=True)

    def draw_ellipse(center_x: float, center_y: float, radius_x: float, radius_y: float) -> np.ndarray:
        return np.clip(8 * (1 - np.hypot((x - center_x) / radius_x, (y - center_y) / radius_y)), 0, 1)

    effusion_x, mass_x, pneumothorax_x = generator.choice([-0.38, 0.38], 3)
    lungs = draw_ellipse(-0.38, -0.05, 0.32, 0.68) + draw_ellipse(0.38, -0.05, 0.32, 0.68)
    lungs *= 1 - draw_ellipse(0.08, 0.3, generator.normal(0.42 if has_cardiomegaly else 0.26, 0.04), 0.3)
    if has_effusion:
        lungs *= 1 - draw_ellipse(effusion_x, 0.7, 0.5, generator.uniform(0.25, 0.55))
    ribs = 0.06 * np.sin(28 * (y - 0.4 * x**2) + generator.uniform(0, 2 * np.pi))
    image = 0.75 * draw_ellipse(0, 0.2, 0.9, 1.4) - lungs * (0.45 + ribs)
    if has_mass:
        radius = generator.uniform(0.06, 0.13)
        image += 0.35 * lungs * draw_ellipse(mass_x, generator.uniform(-0.4, 0), radius, radius)
    if has_pneumothorax:
        image -= 0.2 * lungs * draw_ellipse(pneumothorax_x, -0.7, 0.5, generator.uniform(0.2, 0.45))
    return np.clip(image + generator.normal(0.05, 0.03, image.shape), 0, 1)


def write_image(path: Path, image: np.ndarray, bits: int, colour_model: str) -> None:
    values = 1 - image if colour_model == "MONOCHROME1" else image
    pixels = np.round(values * (2**bits - 1)).astype(np.uint8 if bits == 8 else np.uint16)
    if path.suffix == ".png":
        Image.fromarray(np.dstack([pixels] * 3) if colour_model == "RGB" else pixels).save(
            path, compress_level=1
        )
        return
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = SecondaryCaptureImageStorage, generate_uid()
    dataset.Modality = "OT"
    dataset.set_pixel_data(pixels, colour_model, bits)
    dataset.save_as(path, enforce_file_format=True)


def generate_clinic(directory: Path, index: int, image_count: int, image_size: int, seed: int) -> None:
    """Write `image_count` training images, and a quarter as many validation images."""
    generator = np.random.default_rng([seed, index])
    suffix, bits, colour_model = FILE_FORMATS[index % len(FILE_FORMATS)]
    prevalence = generator.beta(1, 2, len(CLASSES))
    (directory / "images").mkdir(parents=True)
    for split, count, first_patient in (
        ("labels", image_count, 0),
        ("validation", image_count // 4, image_count),
    ):
        with (directory / f"{split}.csv").open("w", encoding="utf-8", newline="") as file:
            writer = csv.DictWriter(file, ["path", "patient_id", *generator.permutation(CLASSES)])
            writer.writeheader()
            for row in range(count):
                path = f"images/{generator.bytes(8).hex()}.{suffix}"
                findings = generator.random(len(CLASSES)) < prevalence
                write_image(
                    directory / path, draw_phantom(generator, findings, image_size), bits, colour_model
                )
                is_unknown = generator.random(len(CLASSES)) < UNKNOWN_LABEL_FRACTION
                labels = np.where(is_unknown, generator.choice(["", "-1"]), np.where(findings, "1", "0"))
                patient = first_patient + row // IMAGES_PER_PATIENT
                writer.writerow(
                    {"path": path, "patient_id": patient, **dict(zip(CLASSES, labels, strict=True))}
                )


def generate_clinics(
    output_dir: Path, names: list[str], image_count: int, image_size: int, seed: int
) -> None:
    """Divide `image_count` training images among the clinics, in proportion to 1, 1/2, 1/3, ..."""
    shares = np.cumsum(1 / np.arange(1, len(names) + 1))
    counts = np.diff(np.round(image_count * shares / shares[-1]).astype(int), prepend=0)
    output_dir.mkdir(parents=True)
    for index, (name, count) in enumerate(zip(names, counts, strict=True)):
        generate_clinic(output_dir / name, index, count, image_size, seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_dir", type=Path, help="a directory that does not exist yet")
    parser.add_argument("--clinics", type=Path, default=Path(__file__).with_name("clinics.csv"))
    parser.add_argument(
        "--image-count", type=int, default=1024, help="training images of all clinics together"
    )
    parser.add_argument("--image-size", type=int, default=256)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if min(arguments.image_count, arguments.image_size) < 1 or arguments.seed < 0:
        parser.error("--image-count and --image-size must be positive, and --seed must not be negative")
    try:
        names = read_client_names(arguments.clinics)
        generate_clinics(
            arguments.output_dir, names, arguments.image_count, arguments.image_size, arguments.seed
        )
    except (GpslError, OSError) as error:
        sys.exit(f"error: {error}")
    print(f"Wrote {len(names)} clinics to {arguments.output_dir}")


if __name__ == "__main__":
    main()
