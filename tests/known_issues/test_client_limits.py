"""Open bugs of docs/known-issues.md, in a client's checks of a Task."""

import functools
import os
import random
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.utils.data import Dataset

from gpsl.client.checks import global_changes
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.source_code import describe_data_difference
from tests.client import test_client_engine as models
from tests.client import test_shared_task as shared_tasks
from tests.client.test_model_values import build_layer
from tests.model.test_task_data import build_source, read_shared_digests
from tests.training.tasks import FEATURES, TASK_NAME, ConfigurableTask

start_engine, start_client = models.start_engine, shared_tasks.start_client

NOT_REFUSED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the check misses it")
OTHER_RESULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result differs silently")
CPU = torch.device("cpu")
TABLE = torch.zeros(2**15)
FINGERPRINT_PROGRAM = f"""
import torch
from gpsl.client.passes.engine import ClientEngine
from gpsl.settings import RunSettings, TrainingSettings
engine = ClientEngine(RunSettings(TrainingSettings(task="{__name__}:SetOrderTask")), torch.device("cpu"))
print(engine.fingerprint.hex(), "".join(engine._model.columns))
"""


class OnceErasedSamples(Dataset):
    def __init__(self):
        self.inputs, self.erased_indices = torch.ones(8, FEATURES), set()

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, index):
        if index not in self.erased_indices:
            self.erased_indices.add(index)
            self.inputs[index, random.randrange(FEATURES)] = 0
        return self.inputs[index], 0


@NOT_REFUSED
def test_random_erasure_at_a_samples_first_load_is_refused():
    engine = ClientEngine(RunSettings(TrainingSettings(task=TASK_NAME)), CPU)
    with pytest.raises(TaskError, match="in-place augmentation"):
        SampleLoader(OnceErasedSamples(), engine).load_checked_rows(torch.arange(8).numpy(), "step")


class CustomLayerTask(ConfigurableTask):
    """Its client half has code of its own, so the check constructs a second instance."""

    def build_client_model(self):
        return build_layer(lambda _, inputs: inputs)


class LibraryEditingTask(CustomLayerTask):
    def __init__(self):
        super().__init__()
        vars(nn)["instance_count"] += 1


class TableEditingTask(CustomLayerTask):
    def __init__(self):
        super().__init__()
        TABLE[1] += 1


@OTHER_RESULT
@pytest.mark.parametrize("task_class", [LibraryEditingTask, TableEditingTask])
def test_instance_of_the_check_leaves_no_change(monkeypatch, task_class):
    monkeypatch.setattr(nn, "instance_count", 0, raising=False)
    monkeypatch.setattr(global_changes, "MAX_RESTORED_ARRAY_BYTES", TABLE.zero_().nbytes - 1)
    ClientEngine(RunSettings(TrainingSettings(task=f"{__name__}:{task_class.__name__}")), CPU)
    assert nn.instance_count + TABLE[1] == 1


def build_filled_cache_model(task):
    task.value, task.transient_attributes = 0, ["value", "helper"]
    task.filled_cache = functools.cache(lambda key=None: task.value)
    for key in range(1, MAX_SEARCHED_ITEMS + 2):
        task.filled_cache(key)
    return ConfigurableTask.build_client_model(task)


@OTHER_RESULT
def test_simulated_client_has_its_own_copy_of_a_large_cache_that_a_builder_has_filled(
    monkeypatch, start_client
):
    """`monkeypatch` comes first, since the teardown of `start_client` writes the patched method back."""
    monkeypatch.setattr(shared_tasks.StoringTask, "build_client_model", build_filled_cache_model)
    shared_tasks.test_each_client_reads_what_its_own_load_stored(
        start_client, monkeypatch, "filled_cache_new_key", 0
    )


@OTHER_RESULT
def test_stale_cache_file_differs_from_the_leaders(tmp_path):
    statement = "cache = HERE / 'cache'; cache.exists() or cache.write_text('new'); cache.read_text()"
    source = build_source(constructor=statement)
    expected = read_shared_digests(tmp_path / "leader", source)
    stale = read_shared_digests(tmp_path / "client", source | {"cache": "stale"})
    assert describe_data_difference(stale, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hidden cache is not recognized")
def test_client_without_a_hidden_cache_matches_a_restarted_leader(tmp_path):
    statement = "cache = HERE / '.cache'; cache.exists() or cache.write_text((HERE / 'counts').read_text())"
    source = build_source(constructor=statement) | {"counts": "1"}
    restarted = read_shared_digests(tmp_path / "leader", source | {".cache": "1"})
    assert not describe_data_difference(read_shared_digests(tmp_path / "client", source), restarted)


class SetOrderTask(ConfigurableTask):
    def build_client_model(self):
        return build_layer(lambda _, inputs: inputs, columns=list(set("abcdefghijklmnop")))


@OTHER_RESULT
def test_client_half_under_another_hash_seed_has_another_fingerprint_or_the_same_order():
    (fingerprint, order), (other_fingerprint, other_order) = (
        subprocess.check_output(
            [sys.executable, "-c", FINGERPRINT_PROGRAM], env=os.environ | {"PYTHONHASHSEED": seed}
        ).split()
        for seed in "12"
    )
    assert fingerprint != other_fingerprint or order == other_order
