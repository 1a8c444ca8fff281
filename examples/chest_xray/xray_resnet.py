"""ResNet-18, -34 and -50 with the `state_dict` keys of torchvision and timm, as a sliceable Sequential."""

from collections import OrderedDict
from typing import Literal

import torch
from torch import nn

Architecture = Literal["resnet18", "resnet34", "resnet50"]

BLOCK_COUNTS = {"resnet18": (2, 2, 2, 2), "resnet34": (3, 4, 6, 3), "resnet50": (3, 4, 6, 3)}


def build_convolution(in_channels: int, out_channels: int, kernel_size: int, stride: int = 1) -> nn.Conv2d:
    return nn.Conv2d(in_channels, out_channels, kernel_size, stride, padding=kernel_size // 2, bias=False)


class ResidualBlock(nn.Module):
    """A basic block (3x3, 3x3), or a bottleneck block (1x1, 3x3, 1x1) with 4 x `width` output channels."""

    def __init__(self, in_channels: int, width: int, stride: int, is_bottleneck: bool) -> None:
        super().__init__()
        self.is_bottleneck = is_bottleneck
        self.out_channels = 4 * width if is_bottleneck else width
        self.conv1 = build_convolution(in_channels, width, *((1, 1) if is_bottleneck else (3, stride)))
        self.bn1 = nn.BatchNorm2d(width)
        self.conv2 = build_convolution(width, width, 3, stride if is_bottleneck else 1)
        self.bn2 = nn.BatchNorm2d(width)
        if is_bottleneck:
            self.conv3 = build_convolution(width, self.out_channels, 1)
            self.bn3 = nn.BatchNorm2d(self.out_channels)
        self.downsample: nn.Module = nn.Identity()
        if stride != 1 or in_channels != self.out_channels:
            self.downsample = nn.Sequential(
                build_convolution(in_channels, self.out_channels, 1, stride),
                nn.BatchNorm2d(self.out_channels),
            )

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = self.bn2(self.conv2(self.bn1(self.conv1(inputs)).relu()))
        if self.is_bottleneck:
            outputs = self.bn3(self.conv3(outputs.relu()))
        return torch.relu(outputs + self.downsample(inputs))


def build_resnet(architecture: Architecture, class_count: int, dropout: float = 0.0) -> nn.Sequential:
    layers: OrderedDict[str, nn.Module] = OrderedDict(
        conv1=build_convolution(3, 64, 7, 2),
        bn1=nn.BatchNorm2d(64),
        relu=nn.ReLU(),
        maxpool=nn.MaxPool2d(3, 2, 1),
    )
    channels = 64
    for stage, block_count in enumerate(BLOCK_COUNTS[architecture]):
        blocks = []
        for index in range(block_count):
            stride = 2 if stage > 0 and index == 0 else 1
            blocks.append(ResidualBlock(channels, 64 * 2**stage, stride, architecture == "resnet50"))
            channels = blocks[-1].out_channels
        layers[f"layer{stage + 1}"] = nn.Sequential(*blocks)
    layers.update(
        avgpool=nn.AdaptiveAvgPool2d(1),
        flatten=nn.Flatten(),
        dropout=nn.Dropout(dropout),
        fc=nn.Linear(channels, class_count),
    )
    return nn.Sequential(layers)
