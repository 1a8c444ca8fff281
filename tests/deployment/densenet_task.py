"""timm's DenseNet-121, which `gpsl.split_model` splits by name."""

import torch

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss
from tests.cli.image_task import CLASSES

TASK_NAME = f"{__name__}:DenseNetTask"
IMAGE_SIZE = 32


def build_unsplit_model():
    import timm  # `make test` collects this module without timm.

    return timm.create_model("densenet121", in_chans=1, num_classes=len(CLASSES))


def load_images(directory, labels_file):
    return ImageDataset(directory, CLASSES, labels_file=labels_file, image_size=IMAGE_SIZE)


class DenseNetTask(gpsl.Task):
    def build_halves(self):
        return gpsl.split_model(build_unsplit_model(), "features.transition1")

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
