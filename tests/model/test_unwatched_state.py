"""State that first changes after the leader's check, each beside a control that is refused."""

import hashlib
import io
import logging
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import attrgetter

import pytest
from cryptography.hazmat.primitives import hashes
from torch import nn

import gpsl
from gpsl.errors import TaskError
from tests.replica.trainer.test_trainer import TrainerFailedError
from tests.training.tasks import CLASSES, CUT, FEATURES
from tests.training.test_common_recipes import evaluate_batches
from tests.training.test_late_changes import CountingTask, assert_same_weights, build_run


class HashTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.hasher = hashlib.sha256()


class NamedHashTask(HashTask):
    def change_loss(self, loss):
        self.hasher.update(b"step")
        return loss * self.hasher.digest()[0] / 256


class ComputedNameTask(HashTask):
    def change_loss(self, loss):
        state = getattr(self, "HASHER".lower())
        state.update(b"step")
        return loss * state.digest()[0] / 256


@pytest.mark.parametrize("task_class", [NamedHashTask, ComputedNameTask])
def test_changing_extension_object_is_refused_or_restored(task_class):
    try:
        assert_same_weights(task_class)
    except TrainerFailedError as error:
        assert "'hasher'" in str(error)


class UnpicklableTask(CountingTask):
    """Its steps do not read `hasher`, like an OpenCV object that only the dataset uses."""

    def __init__(self):
        super().__init__()
        self.hasher = hashes.Hash(hashes.SHA256())

    def change_loss(self, loss):
        return getattr(nn.functional, "RELU".lower())(loss) * getattr(self, "factor", 1)


def scale_loss(loss, state):
    state.update(b"step")
    return loss * state.copy().finalize()[0] / 256


class GetattrTask(UnpicklableTask):
    def change_loss(self, loss):
        return scale_loss(loss, getattr(self, "HASHER".lower()))


class ConstantGetattrTask(UnpicklableTask):
    def change_loss(self, loss):
        return scale_loss(loss, getattr(self, "hasher", None))


class VarsTask(UnpicklableTask):
    def change_loss(self, loss):
        return scale_loss(loss, (lambda task: vars(task)["HASHER".lower()])(self))


class GetterTask(UnpicklableTask):
    def get_hasher(self):
        return self.hasher

    def change_loss(self, loss):
        return scale_loss(loss, self.get_hasher())


class LoopTask(UnpicklableTask):
    def change_loss(self, loss):
        return sum(scale_loss(loss, state) for state in [self.hasher])


class LibraryAccessTask(UnpicklableTask):
    def change_loss(self, loss):
        return scale_loss(loss, attrgetter("hasher")(self))


class AliasTask(UnpicklableTask):
    def change_loss(self, loss):
        task = self
        return scale_loss(loss, attrgetter("hasher")(task))


class ConstructorTask(UnpicklableTask):
    def __init__(self):
        super().__init__()
        self.get_state = partial(attrgetter("hasher"), self)

    def change_loss(self, loss):
        return scale_loss(loss, self.get_state())


class PartialTask(UnpicklableTask):
    def __init__(self):
        super().__init__()
        self.change_loss = partial(scale_loss, state=self.hasher)


class DataHelper:
    def __init__(self):
        self.hasher, self.loss_weight = hashes.Hash(hashes.SHA256()), 2


class PassedHelperTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.helpers = [DataHelper()]

    def change_loss(self, loss):
        return scale_loss(loss, *map(attrgetter("hasher"), self.helpers))


class ListTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.hashers = [hashes.Hash(hashes.SHA256())]

    def change_loss(self, loss):
        return scale_loss(loss, self.hashers[0])


class ModelAttributeTask(CountingTask):
    def build_server_model(self):
        self.model = super().build_server_model()
        self.model.hasher = hashes.Hash(hashes.SHA256())
        return self.model

    def change_loss(self, loss):
        return scale_loss(loss, attrgetter("hasher")(self.model))


class ResourceTask(UnpicklableTask):
    """Only `load_dataset` passes the Task on."""

    def __init__(self):
        UnpicklableTask.__init__(self)
        self.helper, self.lock, self.pattern = DataHelper(), threading.Lock(), re.compile("a")
        self.logger, self.pool = logging.getLogger(type(self).__name__), ThreadPoolExecutor(1)
        self.file, self.transforms = io.StringIO(), [self.hasher.update]

    def load_dataset(self, client):
        attrgetter("hasher")(self).update(b"dataset")
        return super().load_dataset(client)

    def build_optimizer(self, parameters):
        optimizer = super().build_optimizer(parameters)
        optimizer.register_step_post_hook(lambda *_: self.logger.debug("step"))
        return optimizer

    def change_loss(self, loss):
        with self.lock:
            print(self.pattern.findall("a"), file=self.file)
        return loss * self.helper.loss_weight


class DeclaredTask(UnpicklableTask):
    def change_loss(self, loss):
        return loss * attrgetter("hasher")(self).copy().finalize()[0] / 256

    def state_dict(self):
        return {"hasher": None}

    def load_state_dict(self, state):
        pass


@pytest.mark.parametrize(
    "task_class",
    [
        GetattrTask,
        ConstantGetattrTask,
        VarsTask,
        GetterTask,
        LoopTask,
        LibraryAccessTask,
        AliasTask,
        ConstructorTask,
        PartialTask,
    ],
)
def test_unpicklable_object_that_is_read_indirectly_is_refused(task_class):
    with pytest.raises((TrainerFailedError, TaskError), match="hasher is an extension's object"):
        assert_same_weights(task_class)


@pytest.mark.parametrize(
    ("task_class", "name"),
    [(ListTask, r"hashers\[0\]"), (PassedHelperTask, r"helpers\[0\].hasher"), (ModelAttributeTask, "hasher")],
)
def test_unpicklable_object_in_a_list_or_a_model_is_refused(task_class, name):
    with pytest.raises((TrainerFailedError, TaskError), match=f"{name} is an extension's object"):
        assert_same_weights(task_class)


@pytest.mark.parametrize("task_class", [UnpicklableTask, ResourceTask])
def test_unpicklable_object_that_is_transient_is_accepted(monkeypatch, task_class):
    monkeypatch.setattr(task_class, "transient_attributes", ["hasher", "transforms"])
    assert_same_weights(task_class)


class FlagModel(nn.Module):
    def __init__(self, is_read_in_training):
        super().__init__()
        self.is_read_in_training, self.doubles_inputs = is_read_in_training, False
        self.stem, self.head = nn.Linear(FEATURES, CUT), nn.Linear(CUT, CLASSES)

    def forward(self, inputs):
        if (self.is_read_in_training or not self.training) and self.doubles_inputs:
            inputs = 2 * inputs
        return self.head(self.stem(inputs))


class FlagTask(CountingTask):
    def build_client_model(self):
        return gpsl.split_model(FlagModel(self.config["is_read_in_training"]), "stem")[0]

    def build_server_model(self):
        self.model = FlagModel(self.config["is_read_in_training"])
        return gpsl.split_model(self.model, "stem")[1]

    def change_loss(self, loss):
        self.model.doubles_inputs = True
        return loss


def test_changed_flag_before_the_cut_pauses_training():
    with pytest.raises(TrainerFailedError, match="state that training has changed"):
        build_run(FlagTask, is_read_in_training=True).train_windows()


def test_changed_flag_that_only_evaluation_reads_before_the_cut_fails_the_evaluation():
    run = build_run(FlagTask, is_read_in_training=False)
    assert evaluate_batches(run, run.batches[:1])["loss"] > 0
    run.train_windows()
    with pytest.raises(TaskError, match=r"training has changed .* in evaluation mode"):
        evaluate_batches(run, run.batches[:1])


def test_unpicklable_object_that_is_a_key_of_the_state_dict_is_accepted():
    assert_same_weights(DeclaredTask)
