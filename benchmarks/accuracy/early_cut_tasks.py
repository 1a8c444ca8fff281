"""Held-out models, cut so early that the automatic schedule tries staleness on them.

Each has a workload file `early_cut_*.toml` beside it. Nothing was tuned on them.
"""

from torch import nn

import gpsl
from benchmarks.accuracy.held_out_tasks import (
    PatchEmbedding,
    PerceptronTask,
    PretrainedResnetTask,
    TransformerTask,
)
from benchmarks.accuracy.suite_tasks import SequenceTask


class ResnetStemTask(PretrainedResnetTask):
    def build_client_model(self):
        return gpsl.freeze_batch_norm(self._build_model()[:4])

    def build_server_model(self):
        return self._build_model()[4:]


class PatchEmbeddingTask(TransformerTask):
    def build_client_model(self):
        return PatchEmbedding(self.WIDTH)

    def build_server_model(self):
        return nn.Sequential(self._build_layer(), self._build_layer(), super().build_server_model())


class BottleneckTask(PerceptronTask):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(28 * 28, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Sequential(
            nn.Linear(16, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, 10)
        )


class RecurrentClassifier(nn.Module):
    def __init__(self, input_size, class_count):
        super().__init__()
        self.recurrent, self.output = nn.GRU(input_size, 104, batch_first=True), nn.Linear(104, class_count)

    def forward(self, embeddings):
        return self.output(self.recurrent(embeddings)[0][:, -1])


class TokenEmbeddingTask(SequenceTask):
    def build_client_model(self):
        return nn.Embedding(self.VOCABULARY_SIZE, 8)

    def build_server_model(self):
        return RecurrentClassifier(8, self.CLASS_COUNT)
