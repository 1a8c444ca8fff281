"""The Tasks on which the automatic schedule's constants were chosen. Each has a workload file beside it."""

import functools
import math
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR

import gpsl
from examples.fashion_mnist.fashion_task import PIXEL_MEAN, PIXEL_STD, FashionTask, ImageDataset, read_split
from gpsl.simulation.synthetic import SyntheticTask

VALIDATION_SAMPLES = 20_000


def hash_indices(source, indices, column_count):
    """Return `column_count` uniform values in (0, 1) for each index, as a pure function of the arguments."""
    counters = (np.asarray(indices, np.uint64) + np.uint64(source << 32))[:, None] * np.uint64(column_count)
    words = (counters + np.arange(column_count, dtype=np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        words = (words ^ words >> np.uint64(shift)) * np.uint64(multiplier)
    return ((words >> np.uint64(12)) + 0.5) / 2.0**52


class GeneratedDataset(torch.utils.data.Dataset):
    """`generate_samples(source, indices)` returns the collated inputs and labels."""

    has_fixed_order = True
    stores_samples = False

    def __init__(self, generate_samples, source, sample_count):
        self._generate_samples, self._source, self._sample_count = generate_samples, source, sample_count

    def __len__(self):
        return self._sample_count

    def __getitem__(self, index):
        inputs, labels = self.load_batch(np.array([index]))
        return inputs[0], labels[0]

    def load_batch(self, indices):
        return self._generate_samples(self._source, indices)


class GeneratedTask(gpsl.Task):
    """A classifier on the samples of `generate_samples`. Client 0 has the validation set."""

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return GeneratedDataset(self.generate_samples, 1 + int(client.client_id), client.sample_count)

    def load_validation_dataset(self, client):
        dataset = GeneratedDataset(self.generate_samples, 0, VALIDATION_SAMPLES * (client.client_id == "0"))
        dataset.is_held_out = True  # Also if it is empty, or the client would hash all its training inputs.
        return dataset


class SyntheticSgdTask(SyntheticTask):
    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.03, momentum=0.9)


class SyntheticWarmupTask(SyntheticTask):
    def build_scheduler(self, optimizer, total_steps):
        return LambdaLR(
            optimizer,
            lambda step: min(20 * step / total_steps, (1 + math.cos(math.pi * step / total_steps)) / 2),
        )


@functools.cache
def read_crops(data_directory):
    """The clients of one process share the padded images."""
    images, labels = read_split(data_directory, "train")
    padded = np.pad(images[:, 0], ((0, 0), (2, 2), (2, 2)))
    return np.lib.stride_tricks.sliding_window_view(padded, (28, 28), axis=(1, 2)), labels


class AugmentedFashionTask(FashionTask):
    """Each sample is a random training image, shifted by up to 2 pixels and mirrored half of the time."""

    def load_dataset(self, client):
        crops, labels = read_crops(Path(self.options.data_dir))

        def generate_samples(source, indices):
            draws = hash_indices(source, indices, 4) * [len(labels), 5, 5, 2]
            rows, tops, lefts, is_mirrored = draws.astype(np.int64).T
            pixels = crops[rows, tops, lefts]
            pixels = np.where(is_mirrored[:, None, None], pixels[:, :, ::-1], pixels)
            inputs = (torch.from_numpy(pixels[:, None]) / 255 - PIXEL_MEAN) / PIXEL_STD
            return inputs, torch.from_numpy(labels[rows])

        return GeneratedDataset(generate_samples, int(client.client_id), client.sample_count)

    def load_validation_dataset(self, client):
        if client.client_id == "0":
            return ImageDataset(*read_split(Path(self.options.data_dir), "t10k"))
        return None


class DocsTask(GeneratedTask):
    """The example of the README, at its constant rate."""

    def build_client_model(self):
        return nn.Sequential(nn.Linear(20, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def generate_samples(self, source, indices):
        inputs = torch.special.ndtri(torch.from_numpy(hash_indices(source, indices, 20))).float()
        return inputs, (inputs.sum(1) > 0).long()


class RecurrentEncoder(nn.Module):
    def __init__(self, vocabulary_size):
        super().__init__()
        self.embedding = nn.Embedding(vocabulary_size, 32)
        self.recurrent = nn.GRU(32, 48, batch_first=True)

    def forward(self, tokens):
        return self.recurrent(self.embedding(tokens))[0][:, -1]


class SequenceTask(GeneratedTask):
    """Zipf-distributed tokens vote for 4 classes. Token 0 negates the next vote, and token 1 triples it."""

    VOCABULARY_SIZE, LENGTH, CLASS_COUNT = 2000, 12, 4
    THRESHOLDS = np.cumsum(1 / np.arange(3, VOCABULARY_SIZE + 3))
    VOTES = np.random.default_rng(0).standard_normal((VOCABULARY_SIZE, CLASS_COUNT))

    def build_client_model(self):
        return RecurrentEncoder(self.VOCABULARY_SIZE)

    def build_server_model(self):
        return nn.Linear(48, self.CLASS_COUNT)

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, self.config.get("learning_rate", 5e-3), weight_decay=0.01)

    def build_scheduler(self, optimizer, total_steps):
        warmup_steps = math.ceil(total_steps / 20)
        return LambdaLR(optimizer, lambda step: min((step + 1) / warmup_steps, 1 - step / total_steps))

    def generate_samples(self, source, indices):
        tokens = self.THRESHOLDS.searchsorted(
            hash_indices(source, indices, self.LENGTH) * self.THRESHOLDS[-1]
        )
        factors = np.select([tokens[:, :-1] == 0, tokens[:, :-1] == 1], [-1, 3], 1)
        scores = (self.VOTES[tokens[:, 1:]] * factors[:, :, None]).sum(1)
        return torch.from_numpy(tokens), torch.from_numpy(scores.argmax(1))


class RecallTask(SequenceTask):
    """The label is the sum of two marked tokens' values. The loss stays on a plateau before it falls."""

    VOCABULARY_SIZE, CLASS_COUNT = 101, 10

    def generate_samples(self, source, indices):
        draws, rows = hash_indices(source, indices, self.LENGTH + 2), np.arange(len(indices))
        tokens = (draws[:, 2:] * 100).astype(np.int64)
        first, second = (draws[:, :2] * 5).astype(np.int64).T + np.array([[0], [6]])
        tokens[rows, first] = tokens[rows, second] = 100
        labels = (tokens[rows, first + 1] % 10 + tokens[rows, second + 1] % 10) // 2
        return torch.from_numpy(tokens), torch.from_numpy(labels)
