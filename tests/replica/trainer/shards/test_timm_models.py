"""In float64, a sharded step of timm's models through `split_model` equals one process's."""

import pytest
import torch
from torch.nn import functional

import gpsl
from gpsl.settings import RunSettings, TrainingSettings
from tests.replica.trainer.shards.steps import build_model, compute_gradient_error, open_pool, run_steps

BATCH_SIZE, SHARD_COUNT, CLASS_COUNT, IMAGE_SIZE = 12, 3, 4, 32
MODELS = {
    "resnet18": ("layer1", {}),
    "densenet121": ("features.transition1", {"block_config": (2, 3, 2, 2)}),
    "convnext_atto": ("stages.0", {"ls_init_value": 0.5}),
    "vit_tiny_patch16_224": ("blocks.0", {"img_size": IMAGE_SIZE, "depth": 3}),
}


def compute_pairwise_loss(outputs, labels):
    similarities = (functional.normalize(outputs) @ functional.normalize(outputs).T).log_softmax(1)
    return -similarities[labels[:, None] == labels].mean()


LOSSES = {
    "weighted": lambda x, labels: functional.cross_entropy(x, labels, torch.arange(1, 5).to(x) ** 2),
    "masked": lambda x, labels: functional.cross_entropy(x, labels, ignore_index=0),
    "pairwise": compute_pairwise_loss,
}


class TimmTask(gpsl.Task):
    def __init__(self):
        import timm

        cut, options = MODELS[self.config["model"]]
        model = timm.create_model(self.config["model"], num_classes=CLASS_COUNT, **options)
        self.halves, self.loss_name = gpsl.split_model(model.double(), cut), "weighted"

    def build_client_model(self):
        return gpsl.freeze_batch_norm(self.halves[0])

    def build_server_model(self):
        return self.halves[1]

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return LOSSES[self.loss_name](outputs, labels)

    def load_dataset(self, client):
        raise NotImplementedError


@pytest.mark.timm
@pytest.mark.parametrize("model_name", MODELS)
def test_gradients_equal_those_of_one_process(model_name):
    training = TrainingSettings(BATCH_SIZE, task=f"{__name__}:TimmTask", trainer_shards=SHARD_COUNT)
    settings = RunSettings(training, task={"model": model_name}, has_stable_split=True)
    with open_pool(settings) as pool:
        for loss_name in LOSSES:
            models = build_model(settings), build_model(settings)
            images = torch.randn(2, BATCH_SIZE, 3, IMAGE_SIZE, IMAGE_SIZE, dtype=torch.float64)
            labels = torch.tensor([0, 0, 0, 1, 1, 2, 0, 3, 3, 3, 1, 2])
            batches = [(models[0].client.model(x).detach(), labels) for x in images]
            for model in models:
                model.task.loss_name = loss_name
            # The second step also reaches the branches that start at zero.
            expected = run_steps(models[0], None, batches)
            actual = run_steps(models[1], pool, batches, is_checked=loss_name == "weighted")
            assert compute_gradient_error(actual, expected) < 1e-10, loss_name
            torch.testing.assert_close(actual, expected, rtol=1e-8, atol=1e-10)
