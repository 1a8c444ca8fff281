"""Multi-label chest X-ray classification with a pretrained ResNet that is split at a configurable cut."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import safetensors.torch
import torch
from torch.optim.lr_scheduler import CosineAnnealingLR
from xray_resnet import Architecture, build_resnet

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss
from gpsl.errors import ConfigurationError
from gpsl.model.metrics import compute_default_metrics

Cut = Literal["maxpool", "layer1", "layer2", "layer3", "layer4"]

IMAGENET_MEAN = torch.tensor([0.485, 0.456, 0.406]).view(3, 1, 1)
IMAGENET_STD = torch.tensor([0.229, 0.224, 0.225]).view(3, 1, 1)
HUB_PREFIX = "hf:"


class XraySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[task]` table."""

    classes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] = (
        "Cardiomegaly",
        "Pleural Effusion",
        "Mass",
        "Pneumothorax",
    )
    architecture: Architecture = "resnet18"
    weights: str | None = None
    """`hf:REPOSITORY`, the path of a safetensors file, or `random`; by default timm's ImageNet weights."""
    cut: Cut = "layer1"
    """The last client-side layer."""
    image_size: Annotated[int, msgspec.Meta(ge=32, le=2048)] = 224
    learning_rate: Annotated[float, msgspec.Meta(gt=0)] = 1e-3
    dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """The dropout probability before the classifier."""


def normalize_image(image: torch.Tensor) -> torch.Tensor:
    """Convert a (1, height, width) grey image to the three normalized channels of an ImageNet model."""
    return (image - IMAGENET_MEAN) / IMAGENET_STD


def read_weights(source: str) -> dict[str, torch.Tensor]:
    """Return the tensors of `source`, which is `hf:REPOSITORY` or the path of a safetensors file."""
    try:
        if source.startswith(HUB_PREFIX):
            from huggingface_hub import hf_hub_download

            return safetensors.torch.load_file(
                hf_hub_download(source.removeprefix(HUB_PREFIX), "model.safetensors")
            )
        return safetensors.torch.load_file(Path(source).expanduser())
    except ImportError as error:
        raise ConfigurationError(
            f"task.weights = {source!r} needs the `xray` extra, `gpsl[xray]`: {error}"
        ) from error
    except (OSError, safetensors.SafetensorError) as error:
        raise ConfigurationError(f"cannot load task.weights = {source!r}: {error}") from error


class ChestXrayTask(gpsl.Task):
    """Each clinic's directory holds its images, `labels.csv` and, optionally, `validation.csv`."""

    def __init__(self) -> None:
        try:
            self.settings = msgspec.convert(self.config, XraySettings)
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"[task]: {error}") from error

    def build_unsplit_model(self) -> torch.nn.Sequential:
        """Return the model with its initial weights. A classifier for another class count is not loaded."""
        model = build_resnet(self.settings.architecture, len(self.settings.classes), self.settings.dropout)
        source = self.settings.weights or f"{HUB_PREFIX}timm/{self.settings.architecture}.a1_in1k"
        if source != "random":
            weights = read_weights(source)
            if "fc.bias" not in weights or len(weights["fc.bias"]) != len(self.settings.classes):
                weights.update(model[-1].state_dict(prefix="fc."))
            try:
                model.load_state_dict(weights)
            except RuntimeError as error:
                raise ConfigurationError(
                    f"task.weights = {source!r} does not match task.architecture = "
                    f"{self.settings.architecture!r}: {' '.join(str(error).split())[:300]}"
                ) from error
        return model

    def build_client_model(self) -> torch.nn.Module:
        return gpsl.freeze_batch_norm(self._build_halves()[0])

    def build_server_model(self) -> torch.nn.Module:
        return self._build_halves()[1]

    def build_optimizer(self, parameters: Iterable[torch.nn.Parameter]) -> torch.optim.Optimizer:
        return torch.optim.AdamW(parameters, lr=self.settings.learning_rate)

    def build_scheduler(self, optimizer: torch.optim.Optimizer, total_steps: int) -> CosineAnnealingLR:
        return CosineAnnealingLR(optimizer, total_steps)

    def compute_loss(self, outputs: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        return compute_masked_bce_loss(outputs, labels)

    def compute_metrics(self, outputs: torch.Tensor, labels: torch.Tensor) -> dict[str, float]:
        return compute_default_metrics(outputs, labels, self.settings.classes)

    def load_dataset(self, client: gpsl.ClientContext) -> ImageDataset:
        return self._load_images(client, "labels.csv")

    def load_validation_dataset(self, client: gpsl.ClientContext) -> ImageDataset | None:
        if client.data_dir is None or not (client.data_dir / "validation.csv").exists():
            return None
        return self._load_images(client, "validation.csv")

    def export_state_dict(
        self, client_state: dict[str, torch.Tensor], server_state: dict[str, torch.Tensor]
    ) -> dict[str, torch.Tensor]:
        return client_state | server_state  # A slice of a Sequential keeps the layers' names.

    def _build_halves(self) -> tuple[torch.nn.Module, torch.nn.Module]:
        model = self.build_unsplit_model()
        split_index = [name for name, _ in model.named_children()].index(self.settings.cut) + 1
        return model[:split_index], model[split_index:]

    def _load_images(self, client: gpsl.ClientContext, labels_file: str) -> ImageDataset:
        return ImageDataset(
            client.data_dir,
            self.settings.classes,
            labels_file=labels_file,
            image_size=self.settings.image_size,
            transform=normalize_image,
        )
