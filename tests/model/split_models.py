"""Models whose `forward` or `train` does more than call layers, and a Task that splits them."""

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

import gpsl
from tests.training.tasks import CLASSES, FEATURES, ConfigurableTask

WIDTH = 8
CUT = "body.1"


class Plain(nn.Module):
    def __init__(self):
        super().__init__()
        self.head = nn.Linear(WIDTH, CLASSES)
        self.body = nn.Sequential(nn.Linear(FEATURES, WIDTH), nn.Softplus(), nn.Linear(WIDTH, WIDTH))
        self.norm = nn.BatchNorm1d(WIDTH)
        self.call_count = 0

    def forward(self, inputs):
        return self.head(self.body(inputs))


class Aliased(Plain):
    def __init__(self):
        super().__init__()
        self.stem, self.encoder, self.classifier = self.body[0], self.body, self.head
        self.stem_bias = self.body[0].bias
        self.auxiliary_head = nn.Linear(WIDTH, 1)


class CalledByAlias(Plain):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(*self.body, self.head)

    def forward(self, inputs):
        return self.layers(inputs)


class FrozenByNoGrad(Plain):
    def forward(self, inputs):
        with torch.no_grad():
            features = self.body(inputs)
        return self.head(features)


class FrozenByTrain(Plain):
    def train(self, mode=True):
        super().train(mode)
        self.norm.eval()
        self.body[0].weight.requires_grad = False
        return self

    def forward(self, inputs):
        return self.head(self.norm(self.body(inputs)))


class Autocast(Plain):
    def forward(self, inputs):
        with torch.autocast(inputs.device.type, torch.bfloat16):
            features = self.body(inputs)
        return self.head(features.float())


class ReverseGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs.view_as(inputs)

    @staticmethod
    def backward(context, gradient):
        return -2 * gradient


class CustomBackward(Plain):
    def forward(self, inputs):
        features = self.body[1](ReverseGradient.apply(self.body[0](inputs)))
        if features.requires_grad:
            features.register_hook(lambda gradient: gradient / 3)
        return self.head(ReverseGradient.apply(features))


class Checkpointed(Plain):
    def forward(self, inputs):
        features = self.body[1](checkpoint(self.body[0], inputs, use_reentrant=False))
        return checkpoint(self.head, features, use_reentrant=False)


class Counting(Plain):
    def forward(self, inputs):
        self.call_count += self.training
        features = min(1, self.call_count / 4) * self.body(inputs)
        return self.head(self.norm(features.tanh()) if self.call_count > 6 else features)


class RunningMean(Plain):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(WIDTH))
        self.register_buffer("step", torch.zeros(()), persistent=False)

    def forward(self, inputs):
        features = self.body(inputs)
        self.step += 1
        self.mean = self.mean + (features.detach().mean(0) - self.mean) / self.step
        return self.head(features - self.mean)


class LazyBuffer(Plain):
    def forward(self, inputs):
        features = self.body(inputs / np.sqrt(inputs.shape[1]))
        if not hasattr(self, "mean"):
            self.register_buffer("mean", features.detach().mean(0), persistent=False)
        return self.head(features - self.mean)


class InPlace(Plain):
    def forward(self, inputs):
        inputs[:, :2] *= 3
        features = alias = self.body(inputs)
        features += 1
        features[:, 0] = 0
        return self.head(alias)


class InputChecks(Plain):
    def forward(self, inputs):
        if not isinstance(inputs, torch.Tensor) or len(inputs.shape) != 2:
            raise ValueError(f"inputs has the shape {tuple(inputs.shape)}")
        row_count, feature_count = inputs.shape
        assert feature_count == FEATURES
        if inputs.dtype != self.head.weight.dtype:
            inputs = inputs.to(self.head.weight.dtype)
        if inputs.max().item() > 255:
            inputs = inputs / 255
        offsets = torch.arange(WIDTH, device=inputs.device)
        return self.head(self.body(inputs).view(row_count, -1) + offsets)


class Hooked(Plain):
    def __init__(self):
        super().__init__()
        self.register_forward_pre_hook(lambda module, args: args[0] / 2)
        self.body[1].register_forward_hook(lambda module, args, output: output - 1)
        self.body.register_forward_hook(lambda module, args, output: functional.relu(output))


MODEL_CLASSES = {model_class.__name__: model_class for model_class in (Plain, *Plain.__subclasses__())}


class SplitTask(ConfigurableTask):
    def build_unsplit_model(self):
        with torch.random.fork_rng():
            torch.manual_seed(0)
            return MODEL_CLASSES[self.config["model"]]()

    def build_client_model(self):
        return gpsl.split_model(self.build_unsplit_model(), CUT)[0]

    def build_server_model(self):
        return gpsl.split_model(self.build_unsplit_model(), CUT)[1]

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.05, momentum=0.5, weight_decay=self.config.get("decay", 0.1))

    build_client_optimizer = build_optimizer

    def build_scheduler(self, optimizer, total_steps):
        return None

    def compute_loss(self, outputs, labels):
        return functional.cross_entropy(outputs, labels)


TASK_NAME = f"{__name__}:SplitTask"
