"""ResNet-18 with timm's keys. The suite runs on the pinned PyTorch, whose CPU build cannot import timm."""

from collections import OrderedDict

import torch
from torch import nn


def build_convolution(in_channels: int, out_channels: int, kernel_size: int, stride: int = 1) -> nn.Conv2d:
    return nn.Conv2d(in_channels, out_channels, kernel_size, stride, padding=kernel_size // 2, bias=False)


class ResidualBlock(nn.Module):
    def __init__(self, in_channels: int, width: int, stride: int) -> None:
        super().__init__()
        self.conv1, self.bn1 = build_convolution(in_channels, width, 3, stride), nn.BatchNorm2d(width)
        self.conv2, self.bn2 = build_convolution(width, width, 3), nn.BatchNorm2d(width)
        self.downsample: nn.Module = nn.Identity()
        if stride != 1:
            self.downsample = nn.Sequential(
                build_convolution(in_channels, width, 1, stride), nn.BatchNorm2d(width)
            )

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = self.bn2(self.conv2(self.bn1(self.conv1(inputs)).relu()))
        return torch.relu(outputs + self.downsample(inputs))


def build_resnet18(class_count: int) -> nn.Sequential:
    layers: OrderedDict[str, nn.Module] = OrderedDict(
        conv1=build_convolution(3, 64, 7, 2),
        bn1=nn.BatchNorm2d(64),
        relu=nn.ReLU(),
        maxpool=nn.MaxPool2d(3, 2, 1),
    )
    for stage, (in_channels, width) in enumerate([(64, 64), (64, 128), (128, 256), (256, 512)], 1):
        layers[f"layer{stage}"] = nn.Sequential(
            ResidualBlock(in_channels, width, width // in_channels), ResidualBlock(width, width, 1)
        )
    layers.update(avgpool=nn.AdaptiveAvgPool2d(1), flatten=nn.Flatten(), fc=nn.Linear(512, class_count))
    return nn.Sequential(layers)
