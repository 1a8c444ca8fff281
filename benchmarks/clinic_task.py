"""The X-ray example's client half and dataset, with a server half that is too small to limit the rate.

`[task]` also takes `is_plain`, which selects an ordinary dataset class with a random augmentation.
"""

import csv

import imagecodecs
import numpy as np
import pydicom
import torch
from PIL import Image

from examples.chest_xray.xray_task import ChestXrayTask, normalize_image


class PlainDataset(torch.utils.data.Dataset):
    """It declares its ids, and nothing else."""

    def __init__(self, directory, image_size):
        with (directory / "labels.csv").open() as file:
            rows = list(csv.reader(file))[1:]
        self.directory, self.image_size = directory, image_size
        self.sample_ids = [row[0] for row in rows]
        self.labels = torch.tensor([list(map(float, row[2:])) for row in rows])

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        pixel_data = pydicom.dcmread(self.directory / self.sample_ids[index]).PixelData
        pixels = imagecodecs.jpeg8_decode(pydicom.encaps.get_frame(pixel_data, 0, number_of_frames=1))
        image = Image.fromarray(pixels.astype("float32")).resize((self.image_size,) * 2, Image.BILINEAR)
        image = torch.tensor(np.asarray(image))[None] / 4095
        return normalize_image(image.roll(int(torch.randint(8, ())), 2)), self.labels[index]


class ClinicTask(ChestXrayTask):
    def __init__(self):
        self.config = dict(self.config)
        self.is_plain = self.config.pop("is_plain")
        super().__init__()

    def build_server_model(self):
        head = torch.nn.Linear(self.settings.bottleneck_channels, len(self.settings.classes))
        return torch.nn.Sequential(torch.nn.AdaptiveAvgPool2d(1), torch.nn.Flatten(), head)

    def load_dataset(self, client):
        if self.is_plain:
            return PlainDataset(client.data_dir, self.settings.image_size)
        return super().load_dataset(client)
