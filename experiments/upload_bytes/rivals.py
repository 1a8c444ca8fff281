"""Ways to cut a pretrained ResNet-18, named `CUT-BITS-VARIANT[-SIZE]`, such as `layer2-4-adapter-8`."""

import torch
import torchvision
from torch import nn
from torch.nn import functional
from torch.nn.utils import parametrize


def normalize_images(images):
    return torch.cat([(images - 0.485) / 0.229, (images - 0.456) / 0.224, (images - 0.406) / 0.225], 1)


def round_rows(rows, bits):
    """Return `rows` as `gpsl.model.quantization` restores them, for any number of `bits`."""
    if bits == 32:
        return rows.detach()
    rows, max_code = rows.detach(), 2**bits - 1
    low, high = rows.amin((2, 3), keepdim=True).clamp(max=0), rows.amax((2, 3), keepdim=True).clamp(min=0)
    scales = ((high - low) / max_code).clamp(min=torch.finfo(torch.float32).tiny)
    zero_points = (-low / scales).round()
    return (((rows / scales).round() + zero_points).clamp(0, max_code) - zero_points) * scales


class LowRankUpdate(nn.Module):
    def __init__(self, weight, rank):
        super().__init__()
        self.left = nn.Parameter(torch.zeros(len(weight), rank))
        self.right = nn.Parameter(torch.randn(rank, weight[0].numel()) / rank**0.5)

    def forward(self, weight):
        return weight + (self.left @ self.right).view(weight.shape)


def build_convolution(weight, stride=1):
    convolution = nn.Conv2d(weight.shape[1], len(weight), weight.shape[2], stride, bias=False)
    convolution.weight.data = weight.contiguous().clone()
    return convolution


@torch.no_grad()
def build_bottleneck(client, patch_size, channel_count):
    """Return a linear encoder and decoder that start as the principal components on power-law noise."""
    frequencies = torch.hypot(torch.fft.fftfreq(96)[:, None], torch.fft.rfftfreq(96)).clamp(min=1 / 96)
    noise = torch.fft.irfft2(torch.fft.rfft2(torch.randn(16, 1, 96, 96)) / frequencies**1.25)
    patches = functional.pixel_unshuffle(
        client(normalize_images(0.5 + 0.15 * noise / noise.std())), patch_size
    )
    basis = torch.linalg.eigh(patches.transpose(0, 1).flatten(1).cov())[1][:, -channel_count:]
    encoder = build_convolution(basis.T.reshape(channel_count, -1, patch_size, patch_size), patch_size)
    return encoder, nn.Sequential(build_convolution(basis[:, :, None, None]), nn.PixelShuffle(patch_size))


def build_halves(name, weights, class_count):
    """Return the client half, the server half and the bits of an activation."""
    cut, bits, variant, *size = name.split("-")
    model = torchvision.models.resnet18(num_classes=class_count)
    model.load_state_dict(weights | model.fc.state_dict(prefix="fc."))
    layers = [*list(model.children())[:-1], nn.Flatten(), model.fc]
    index = layers.index(getattr(model, cut)) + 1
    client, server = nn.Sequential(*layers[:index]).eval(), nn.Sequential(*layers[index:])
    if variant in ("channels", "patches"):
        encoder, decoder = build_bottleneck(client, 1 if variant == "channels" else 2, int(size[0]))
        client.append(encoder)
        server.insert(0, decoder)
    elif variant == "frozen":
        client.requires_grad_(False)
    elif variant != "all":
        for layer in list((client[-1] if variant == "early" else client).modules()):
            if isinstance(layer, nn.Conv2d) and layer.kernel_size == (3, 3):
                layer.requires_grad_(False)
                if variant == "adapter":
                    update = LowRankUpdate(layer.weight, int(size[0]))
                    parametrize.register_parametrization(layer, "weight", update)
    if variant == "half":
        client[4][0].conv1.requires_grad_(True)
        client[5][0].conv1.requires_grad_(True)
    return client, server, int(bits)
