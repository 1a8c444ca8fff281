"""Multi-label chest X-ray classification with a pretrained timm model that is split by name."""

from collections import OrderedDict
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec
import safetensors.torch
import timm
import torch
from huggingface_hub import hf_hub_download
from torch.optim.lr_scheduler import CosineAnnealingLR
from torch.utils.data import Dataset

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss
from gpsl.errors import ConfigurationError
from gpsl.model.metrics import compute_default_metrics

IMAGENET_MEAN = torch.tensor([0.485, 0.456, 0.406]).view(3, 1, 1)
IMAGENET_STD = torch.tensor([0.229, 0.224, 0.225]).view(3, 1, 1)
HUB_PREFIX = "hf:"
PATCH_SIZE = 2


class XraySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[task]` table."""

    classes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] = (
        "Cardiomegaly",
        "Pleural Effusion",
        "Mass",
        "Pneumothorax",
    )
    other_findings: tuple[str, ...] = ()
    """The names in a column of findings that are negative for every class."""
    patient_column: str | None = None
    """The column that names each image's patient; by default `patient_id` or a synonym, if there is one."""
    validation_fraction: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """If positive, this share of the patients in `labels.csv` is validated, instead of `validation.csv`."""
    architecture: str = "resnet18"
    """A name from `timm.list_models()`."""
    weights: str | None = None
    """`hf:REPOSITORY`, the path of a safetensors file, or `random`; by default timm's ImageNet weights."""
    cut: str = "layer1"
    """The last client-side module."""
    bottleneck_channels: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The values that a clinic sends for each 2 x 2 patch at the cut. ResNet-18's layer1 has 256.
    Off by default because it adds two layers to timm's model, and costs a short run accuracy. Use it for
    thousands of steps on slow links. See journal/decisions/xray-bytes.md."""
    freeze_client_layers: bool = False
    """Keeps the pretrained weights of the clinics' layers, so that clinics can upload ahead and be offline.
    Off because it costs accuracy at a late cut. See journal/decisions/frozen-xray.md."""
    image_size: Annotated[int, msgspec.Meta(ge=32, le=2048)] = 224
    reduced_decoding: bool = True
    """Decodes JPEG 2000 and JPEG at the lowest resolution that covers `image_size`."""
    learning_rate: Annotated[float, msgspec.Meta(gt=0)] = 1e-3
    dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """The dropout probability before the classifier."""


def normalize_image(image: torch.Tensor) -> torch.Tensor:
    """Convert a (1, height, width) grey image to the three normalized channels of an ImageNet model."""
    return (image - IMAGENET_MEAN) / IMAGENET_STD


def convert_to_channels_last(_: torch.nn.Module, arguments: tuple[torch.Tensor]) -> torch.Tensor:
    """A forward pre-hook. A CPU's convolutions and pooling are much faster in this memory format."""
    return arguments[0].contiguous(memory_format=torch.channels_last)


def read_weights(source: str) -> dict[str, torch.Tensor]:
    """Return the tensors of `source`, which is `hf:REPOSITORY` or the path of a safetensors file."""
    try:
        if source.startswith(HUB_PREFIX):
            return safetensors.torch.load_file(
                hf_hub_download(source.removeprefix(HUB_PREFIX), "model.safetensors")
            )
        return safetensors.torch.load_file(Path(source).expanduser())
    except (OSError, safetensors.SafetensorError) as error:
        raise ConfigurationError(f"cannot load task.weights = {source!r}: {error}") from error


def draw_noise_images(count: int = 16, size: int = 96) -> torch.Tensor:
    """Return normalized images whose amplitude falls with the frequency, as that of a photograph does."""
    noise = torch.randn(count, 1, size, size, generator=torch.Generator().manual_seed(0))
    frequencies = torch.hypot(torch.fft.fftfreq(size)[:, None], torch.fft.rfftfreq(size)).clamp(min=1 / size)
    images = torch.fft.irfft2(torch.fft.rfft2(noise) / frequencies**1.25)
    return normalize_image(0.5 + 0.15 * images / images.std())


@torch.no_grad()
def insert_bottleneck(model: torch.nn.Module, cut: str, channel_count: int) -> None:
    """Follow the module `cut` with a linear `encoder` and `decoder` of its output's patches.

    They start as the principal components on noise, which needs no clinic's images, and then train.
    """
    client_half = gpsl.split_model(model.eval(), cut)[0]
    try:
        features = client_half(draw_noise_images())
        patches = torch.nn.functional.unfold(features, PATCH_SIZE, stride=PATCH_SIZE)
    except (AssertionError, RuntimeError) as error:
        raise ConfigurationError(
            f"task.bottleneck_channels needs a convolutional network; set it to 0 ({error})"
        ) from error
    if features.ndim != 4 or channel_count > patches.shape[1]:
        raise ConfigurationError(
            f"task.bottleneck_channels = {channel_count} needs a feature map with at least a quarter as many "
            f"channels, but the output of {cut!r} has shape {list(features.shape[1:])}"
        )
    basis = torch.linalg.eigh(patches.transpose(0, 1).flatten(1).cov()).eigenvectors[:, -channel_count:]
    encoder = torch.nn.Conv2d(features.shape[1], channel_count, PATCH_SIZE, PATCH_SIZE, bias=False)
    decoder = torch.nn.ConvTranspose2d(channel_count, features.shape[1], PATCH_SIZE, PATCH_SIZE, bias=False)
    for layer in (encoder, decoder):
        layer.weight.copy_(basis.T.reshape(layer.weight.shape))
    layers = OrderedDict(body=model.get_submodule(cut), encoder=encoder, decoder=decoder)
    model.set_submodule(cut, torch.nn.Sequential(layers))
    model.train()


class ChestXrayTask(gpsl.Task):
    """Each clinic's directory holds its images, `labels.csv` and, optionally, `validation.csv`."""

    def __init__(self) -> None:
        try:
            self.settings = msgspec.convert(self.config, XraySettings)
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"[task]: {error}") from error
        if not timm.is_model(self.settings.architecture):
            raise ConfigurationError(
                f"task.architecture = {self.settings.architecture!r} is not in timm.list_models()"
            )

    def build_unsplit_model(self) -> torch.nn.Module:
        """Return the model with its initial weights. A classifier for another class count is not loaded."""
        model = timm.create_model(
            self.settings.architecture,
            num_classes=len(self.settings.classes),
            drop_rate=self.settings.dropout,
        )
        repository = model.pretrained_cfg.get("hf_hub_id", f"timm/{self.settings.architecture}")
        source = self.settings.weights or HUB_PREFIX + repository
        if source != "random":
            weights = read_weights(source)
            names = model.pretrained_cfg["classifier"]
            classifier = {key: value for key, value in model.state_dict().items() if key.startswith(names)}
            if any(key not in weights or weights[key].shape != classifier[key].shape for key in classifier):
                weights |= classifier
            try:
                model.load_state_dict(weights)
            except RuntimeError as error:
                raise ConfigurationError(
                    f"task.weights = {source!r} does not match task.architecture = "
                    f"{self.settings.architecture!r}: {' '.join(str(error).split())[:300]}"
                ) from error
        if self.settings.bottleneck_channels:
            insert_bottleneck(model, self.settings.cut, self.settings.bottleneck_channels)
        return model

    def build_client_model(self) -> torch.nn.Module:
        model = gpsl.freeze_batch_norm(self._build_halves()[0])
        model.register_forward_pre_hook(convert_to_channels_last)
        return model.requires_grad_(False) if self.settings.freeze_client_layers else model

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

    def load_dataset(self, client: gpsl.ClientContext) -> Dataset:
        images, fraction = self._load_images(client, "labels.csv"), self.settings.validation_fraction
        return gpsl.split_dataset(images, fraction)[0] if fraction else images

    def load_validation_dataset(self, client: gpsl.ClientContext) -> Dataset | None:
        if client.data_dir is None:
            return None
        if fraction := self.settings.validation_fraction:
            return gpsl.split_dataset(self._load_images(client, "labels.csv"), fraction)[1]
        if not (client.data_dir / "validation.csv").exists():
            (client.data_dir / "labels.csv").stat()  # Raises if the data is not mounted.
            return None
        return self._load_images(client, "validation.csv")

    def _build_halves(self) -> tuple[torch.nn.Module, torch.nn.Module]:
        if self.settings.bottleneck_channels and self.settings.weights == "random":
            # Each half is built from its own seed, but the decoder must fit the client half's encoder.
            torch.manual_seed(self.training_settings.seed)
        suffix = ".encoder" if self.settings.bottleneck_channels else ""
        return gpsl.split_model(self.build_unsplit_model(), self.settings.cut + suffix)

    def _load_images(self, client: gpsl.ClientContext, labels_file: str) -> ImageDataset:
        return ImageDataset(
            client.data_dir,
            self.settings.classes,
            labels_file=labels_file,
            other_findings=self.settings.other_findings,
            patient_column=self.settings.patient_column,
            image_size=self.settings.image_size,
            reduced_decoding=self.settings.reduced_decoding,
            transform=normalize_image,
        )
