"""Client halves with most of the parameters, under other optimizers. They chose no constant.

Select one with `training.task` in held_out_transformer.toml.
"""

from torch import nn
from torch.optim import SGD, Adam, AdamW
from torch.optim.lr_scheduler import LambdaLR

from benchmarks.accuracy.held_out_tasks import TransformerTask


class ConstantRateTransformerTask(TransformerTask):
    def build_optimizer(self, parameters):
        return Adam(parameters, 5e-4)

    def build_scheduler(self, optimizer, total_steps):
        return LambdaLR(optimizer, lambda step: 1.0)


class NormalizedCnnTask(TransformerTask):
    """Its convolutions are scale-invariant, so SGD's weight decay sets their effective rate."""

    def build_client_model(self):
        layers = []
        for input_size, output_size in ((1, 16), (16, 32), (32, 32)):
            layers += [nn.Conv2d(input_size, output_size, 3, 2, 1), nn.GroupNorm(4, output_size), nn.ReLU()]
        return nn.Sequential(*layers)

    def build_server_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(512, 10))

    def build_optimizer(self, parameters):
        return SGD(parameters, 0.05, momentum=0.9, weight_decay=5e-4, nesterov=True)


class DropoutPerceptronTask(TransformerTask):
    def build_client_model(self):
        return nn.Sequential(
            nn.Flatten(), nn.Linear(784, 96), nn.ReLU(), nn.Dropout(0.2), nn.Linear(96, 64), nn.ReLU()
        )

    def build_server_model(self):
        return nn.Linear(64, 10)

    def build_optimizer(self, parameters):
        return Adam(parameters, 1e-3, weight_decay=1e-4)


class RowEncoder(nn.LSTM):
    def forward(self, images):
        return super().forward(images.reshape(-1, 14, 56))[0][:, -1]


class LstmTask(DropoutPerceptronTask):
    def build_client_model(self):
        return RowEncoder(56, 64, batch_first=True)

    def build_optimizer(self, parameters):
        return AdamW(parameters, 3e-3, weight_decay=0.05)
