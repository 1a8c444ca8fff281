"""Measures the trainer's part of a commit and of a restore, for a server half in the shapes of ViT-B.

The steps do no arithmetic but AdamW's. Usage: python benchmarks/state_commit.py [--layers 12] [--frozen 0]
"""

import argparse
import hashlib
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch

import gpsl
from gpsl.heap import retain_freed_memory
from gpsl.ledger.layout import Layout, RowType
from gpsl.processes import count_usable_cores
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowShape, WindowSpan
from gpsl.replica.trainer.core import Trainer
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from gpsl.storage.blobs import get_blob_path, read_blob
from gpsl.transport.arena import Arena

LAYOUT = Layout(RowType("float32", (4,)), RowType("float32", (4,)), "float32")
PLAN = messages.RunPlan(PipelineSettings(), 100, LAYOUT)
WINDOW_COUNT = 8


class Encoder(torch.nn.Module):
    def __init__(self, layer_count, frozen_count):
        super().__init__()
        self.layers = torch.nn.ModuleList(
            torch.nn.TransformerEncoderLayer(768, 12, 3072) for _ in range(layer_count)
        )
        self.layers[:frozen_count].requires_grad_(False)
        self.head = torch.nn.Linear(4, 4)

    def forward(self, inputs):
        return self.head(inputs) + 1e-6 * sum(x.square().sum() for x in self.parameters() if x.requires_grad)


class EncoderTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Linear(4, 4).requires_grad_(False)

    def build_server_model(self):
        return Encoder(self.config["layers"], self.config["frozen"])

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 1e-4)

    def compute_loss(self, outputs, labels):
        return (outputs - labels).square().mean()

    def load_dataset(self, client):
        return []


class MeasuredTrainer:
    def __init__(self, settings, device, directory):
        self.replies, self.trained_at, self.device = [], 0.0, device
        self._trainer = Trainer(
            device, self.replies.append, Arena.create(), lambda x: read_blob(directory, x)
        )
        self.send_request(messages.Prepare(b"", settings))
        self._trainer.is_task_checked = True
        engine = self._trainer._engine
        save_server_state = engine.save_server_state

        def save_state(snapshot):
            torch.get_device_module(device).synchronize()
            self.trained_at = time.perf_counter()
            save_server_state(snapshot)

        engine.save_server_state = save_state

    def send_request(self, request):
        """Return the training thread's time."""
        started_at = time.perf_counter()
        self._trainer.handle_request(request)
        while self._trainer.has_work:
            self._trainer.run_next_step()
        assert not any(hasattr(reply, "detail") for reply in self.replies), self.replies
        return time.perf_counter() - started_at

    def commit_state(self):
        """Hold the blobs of the last reply's state, as a replica does. Return their new bytes."""
        reply = self.replies[-1]()
        self.replies.clear()
        self.digest, blobs = reply.state.digest, [reply.state, *getattr(reply, "state_parts", ())]
        self.blobs = {digest: content or self.blobs[digest] for digest, content in blobs}
        return sum(len(content or b"") for _, content in blobs)

    def write_state(self, directory):
        for digest, content in self.blobs.items():
            (directory / get_blob_path(digest)).parent.mkdir(exist_ok=True)
            (directory / get_blob_path(digest)).write_bytes(content)
        return self.digest


def measure_limits(byte_count):
    thread_count, source = min(8, count_usable_cores()), np.ones(byte_count, np.uint8)
    pairs = list(zip(np.array_split(source.copy(), 64), np.array_split(source, 64), strict=True))
    operations = {"memcpy": lambda x: np.copyto(*x), "SHA-256": lambda x: hashlib.sha256(x[1]).digest()}
    with ThreadPoolExecutor(thread_count) as threads:
        for name, operation in operations.items():
            durations = []
            for _ in range(3):
                started_at = time.perf_counter()
                list(threads.map(operation, pairs))
                durations.append(time.perf_counter() - started_at)
            print_time(f"limit: {name} on {thread_count} threads", durations)


def print_time(name, durations):
    print(f"{name:44}{1000 * statistics.median(durations):7.0f} ms (at most {1000 * max(durations):.0f})")


def measure_commits(trainer, directory):
    """Return the digest and the new bytes of the last state."""
    trainer.send_request(messages.Initialize(0, PLAN.pipeline, PLAN.total_steps, None))
    trainer.commit_state()
    trainer.send_request(messages.Restore(0, PLAN, trainer.write_state(directory)))
    span, pauses, delays = WindowSpan(0, WindowShape(LAYOUT, 2, 0, 0)), [], []
    for window in range(WINDOW_COUNT):
        trainer.send_request(messages.TrainWindow(0, window, window, span, window, trains_client=False))
        trainer.send_request(messages.ApplyGradient(0, window, [], GradientFormat.from_layout(LAYOUT, ())))
        pauses.append(time.perf_counter() - trainer.trained_at)
        byte_count = trainer.commit_state()
        delays.append(time.perf_counter() - trainer.trained_at)
    print(f"each commit has {byte_count / 1e6:,.2f} MB of new blobs")
    print_time("the first commit's pause", pauses[:1])
    print_time("the training thread's pause", pauses[3:])
    print_time("from the last step to a hashed state", delays[3:])
    return trainer.write_state(directory), byte_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--frozen", type=int, default=0, help="How many of the layers are frozen.")
    parser.add_argument("--device", type=torch.device, default="cpu")
    arguments = parser.parse_args()
    retain_freed_memory()
    task = {"layers": arguments.layers, "frozen": arguments.frozen}
    settings = RunSettings(TrainingSettings(2, task="state_commit:EncoderTask"), task=task)
    with tempfile.TemporaryDirectory() as name:
        trainer = MeasuredTrainer(settings, arguments.device, directory := Path(name))
        digest, byte_count = measure_commits(trainer, directory)
        restore = messages.Restore(1, PLAN, digest)
        print_time("Restore on the leader", [trainer.send_request(restore) for _ in range(3)])
        trainers = [trainer]  # A follower has no freed memory to reuse.
        trainers.append(trainer := MeasuredTrainer(settings, arguments.device, directory))
        print_time("Restore from the page cache", [trainer.send_request(restore)])
        if hasattr(messages, "PreloadState"):
            trainer = MeasuredTrainer(settings, arguments.device, directory)
            print_time("PreloadState", [trainer.send_request(messages.PreloadState(digest))])
            print_time("Restore on a standby", [trainer.send_request(restore)])
    measure_limits(byte_count)


if __name__ == "__main__":
    main()
