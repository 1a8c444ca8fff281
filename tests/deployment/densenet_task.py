"""A DenseNet that `gpsl.split_model` splits by name: timm's DenseNet-121, or a small one without timm."""

import importlib
from collections import OrderedDict

import torch
from torch import nn

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss
from tests.cli.image_task import CLASSES

TASK_NAME = f"{__name__}:DenseNetTask"
IMAGE_SIZE = 32
GROWTH_RATE = 4


def build_convolution(input_channels, output_channels, kernel_size):
    convolution = nn.Conv2d(input_channels, output_channels, kernel_size, padding="same", bias=False)
    return nn.Sequential(nn.BatchNorm2d(input_channels), nn.ReLU(), convolution)


class DenseBlock(nn.ModuleList):
    def __init__(self, channels):
        super().__init__(
            build_convolution(channels + index * GROWTH_RATE, GROWTH_RATE, 3) for index in (0, 1)
        )

    def forward(self, features):
        for layer in self:
            features = torch.cat([features, layer(features)], dim=1)
        return features


class SmallDenseNet(nn.Module):
    def __init__(self):
        super().__init__()
        layers = OrderedDict(
            conv0=nn.Conv2d(1, 8, 3, stride=2, padding=1),
            denseblock1=DenseBlock(8),
            transition1=build_convolution(16, 8, 1).append(nn.AvgPool2d(2)),
            denseblock2=DenseBlock(8),
        )
        self.features = nn.Sequential(layers)
        self.classifier = nn.Linear(16 * (IMAGE_SIZE // 4) ** 2, len(CLASSES))

    def forward(self, images):
        return self.classifier(self.features(images).flatten(1))


def build_unsplit_model(library):
    if library == "torch":
        return SmallDenseNet()
    return importlib.import_module(library).create_model("densenet121", in_chans=1, num_classes=len(CLASSES))


def load_images(directory, labels_file):
    return ImageDataset(directory, CLASSES, labels_file=labels_file, image_size=IMAGE_SIZE)


class DenseNetTask(gpsl.Task):
    def build_halves(self):
        return gpsl.split_model(build_unsplit_model(self.config["library"]), "features.transition1")

    def build_client_model(self):
        return gpsl.freeze_batch_norm(self.build_halves()[0])

    def build_server_model(self):
        return self.build_halves()[1]

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.001)

    def compute_loss(self, outputs, labels):
        return compute_masked_bce_loss(outputs, labels)

    def load_dataset(self, client):
        return load_images(client.data_dir, "labels.csv")

    def load_validation_dataset(self, client):
        return load_images(client.data_dir, "validation.csv")
