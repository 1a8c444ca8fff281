"""What a Task does only after the steps that the leader checks, or only in a continued run."""

import random
import sys
from collections import defaultdict

import numpy as np
import pytest
import torch

from gpsl.client.passes.engine import ClientEngine
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.build import describe_task_code
from gpsl.settings import PipelineSettings, RateChange, RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import (
    CPU,
    DIGEST,
    STEP_COUNT,
    SplitRun,
    TrainerFailedError,
    fail_over,
)
from tests.training.reference import assert_weights_close
from tests.training.tasks import ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

CHANGE_STEP = 7
MEMORY_BANK = torch.zeros(2**15)


def build_run(task_class, pipeline=None, **config):
    return SplitRun(config, pipeline, task_name=f"{task_class.__module__}:{task_class.__name__}")


def assert_same_weights(task_class, disturb=fail_over, **config):
    expected = build_run(task_class, **config).train_windows()
    assert_weights_close(build_run(task_class, **config).train_windows(before_window=disturb), expected, 0)
    return expected


class CountingTask(ConfigurableTask):
    step = 0

    def compute_loss(self, outputs, labels):
        self.step += 1
        loss = super().compute_loss(outputs, labels)
        return self.change_loss(loss) if self.step >= CHANGE_STEP else loss

    def change_loss(self, loss):
        return loss


class TwoGeneratorTask(ConfigurableTask):
    def build_client_model(self):
        self.draws = np.random.randint(2, size=64).tolist(), torch.randint(2, (64,)).tolist()
        return super().build_client_model()


@pytest.mark.parametrize("is_new_run", [True, False])
def test_model_builder_draws_independently_from_numpy_and_torch_in_a_new_run(is_new_run):
    training = TrainingSettings(task=f"{__name__}:TwoGeneratorTask")
    numpy_draws, torch_draws = ClientEngine(
        RunSettings(training, has_independent_seeds=is_new_run), CPU
    ).task.draws
    assert (numpy_draws != torch_draws) == is_new_run


def get_default_count():
    return 4


class LateCounterTask(CountingTask):
    counts = None

    def change_loss(self, loss):
        step, variant = self.step, self.variant
        factories = {
            "constant": lambda: 2,
            "closure": lambda scale=0.5: scale * step,
            "instance": lambda: self.step,
            "function": get_default_count,
            "object": lambda: len(variant),
        }
        self.counts = self.counts or defaultdict(factories[self.config["factory"]])
        return loss * self.counts[step]


@pytest.mark.parametrize("factory", ["constant", "closure", "instance", "function"])
def test_defaultdict_that_a_step_creates_with_a_function_is_refused(factory):
    with pytest.raises(TrainerFailedError, match="a defaultdict that a step has created"):
        assert_same_weights(LateCounterTask, factory=factory)


class DescriptorTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.own_descriptor = getattr(sys, self.config["stream"]).fileno()

    def change_loss(self, loss):
        return loss


def test_descriptor_of_the_constructor_is_not_copied():
    run = build_run(DescriptorTask, stream="__stdout__")
    run.train_windows()
    run.settings = RunSettings(run.settings.training, task={"stream": "__stderr__"})
    fail_over(run)
    assert run.trainer._engine.model.task.own_descriptor == sys.__stderr__.fileno()


class LatePenaltyTask(CountingTask):
    def build_client_model(self):
        self.client = super().build_client_model()
        return self.client

    def change_loss(self, loss):
        return loss + self.client[0].weight.abs().sum()


@pytest.mark.parametrize("depth", [1, 2])
def test_late_penalty_on_a_client_side_weight_is_refused_before_its_step_commits(depth):
    run = build_run(LatePenaltyTask, PipelineSettings(1, depth))
    with pytest.raises(TrainerFailedError, match=r"uses the client-side parameter '0\.weight'"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


class SharedCounterTask(CountingTask):
    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 0.1 if self.step > CHANGE_STEP else 1)


def test_scheduler_that_reads_the_server_side_step_count_is_restored():
    assert_same_weights(SharedCounterTask)


class RandomRateTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        generator = random.Random(0)
        return torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda step: generator.random() if step > CHANGE_STEP else 1
        )


def test_generator_in_the_closure_of_a_scheduler_is_seeded():
    assert_same_weights(RandomRateTask)


class SingleInstanceTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        with open(self.config["path"], "x"):
            pass


def test_task_that_cannot_be_checked_is_refused(tmp_path):
    class SeparateHostsRun(SplitRun):
        def replace_trainer(self):
            (tmp_path / "lock").unlink()
            super().replace_trainer()

    with pytest.raises(TrainerFailedError, match=r"a second instance .* FileExistsError"):
        SeparateHostsRun({"path": str(tmp_path / "lock")}, task_name=f"{__name__}:SingleInstanceTask")


class MemoryBankTask(CountingTask):
    def change_loss(self, loss):
        return loss * MEMORY_BANK.add_(0.1)[0].item() * (1 + torch.rand(()))

    def state_dict(self):
        return {"bank": MEMORY_BANK}

    def load_state_dict(self, state):
        MEMORY_BANK.copy_(state["bank"])


def test_validation_does_not_roll_back_a_large_global():
    states = []

    def validate_initial_state(run):
        states.append(run.state)
        evaluator = run.trainer._evaluator
        request = messages.BeginEvaluation(
            evaluation_id=0, state_digest=DIGEST, layout=run.layout, thread_count=1
        )
        assert isinstance(evaluator.handle_request(request, lambda _: states[0]), messages.EvaluationBegun)

    MEMORY_BANK.zero_()
    expected = build_run(MemoryBankTask).train_windows()
    MEMORY_BANK.zero_()
    assert_weights_close(
        build_run(MemoryBankTask).train_windows(before_window=validate_initial_state), expected, 0
    )


class SchedulerCounterTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        self.count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]


def test_new_leader_validates_before_its_task_has_a_state_dict():
    run = build_run(SchedulerCounterTask)
    run.replace_trainer()
    request = messages.BeginEvaluation(0, state_digest=DIGEST, layout=run.layout, thread_count=1)
    assert isinstance(*run.send_request(request), messages.EvaluationBegun)


class LayerScheduleTask(CountingTask):
    def build_server_model(self):
        self.server = super().build_server_model()
        return self.server

    def build_optimizer(self, parameters):
        return torch.optim.SGD([{"params": [parameter]} for parameter in parameters], 0.02)

    def build_scheduler(self, optimizer, total_steps):
        factors = [self.config["decay"] ** index for index in range(len(optimizer.param_groups))]
        return torch.optim.lr_scheduler.LambdaLR(optimizer, [lambda _, f=f: f for f in reversed(factors)])

    def change_loss(self, loss):
        self.server.requires_grad_(True)
        return loss


def test_unfrozen_layer_joins_one_of_several_equal_groups_only_if_their_rates_are_equal():
    assert_same_weights(LayerScheduleTask, variant="partly_frozen", decay=1)
    with pytest.raises(TrainerFailedError, match="has no group for it"):
        build_run(LayerScheduleTask, variant="partly_frozen", decay=0.5).train_windows()


class RandomLossTask(ConfigurableTask):
    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs + torch.randn_like(outputs), labels)


def test_random_validation_loss_does_not_depend_on_the_progress_of_training():
    run, losses = build_run(RandomLossTask), set()
    state, evaluator, (inputs, labels) = run.state, run.trainer._evaluator, run.batches[0]
    for batch in run.batches[:3]:
        run.train_window([batch])
        weights, _ = evaluator.load_state(state, run.layout)
        evaluator.add_rows(0, run.engine.run_validation(weights, inputs), labels.numpy().data.cast("B"))
        losses.add(evaluator.compute_metrics([0])[1]["loss"])
    assert len(losses) == 1 and not evaluator._rows.clients[0].check.has_auxiliary_loss


class OwnRateTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        def set_rate(*_):
            group = optimizer.param_groups[0]
            group["lr"] = group["lr"] * 0.9 if self.config["is_relative"] else self.config["rate"]

        optimizer = torch.optim.SGD(parameters, self.config["rate"])
        if self.config["caller"] == "loss":
            self.rate_setters = [*getattr(self, "rate_setters", ())[-1:], set_rate]
        else:
            getattr(optimizer, f"register_step_{self.config['caller']}_hook")(set_rate)
        return optimizer

    def compute_loss(self, outputs, labels):
        for set_rate in getattr(self, "rate_setters", ()):
            set_rate()
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize("is_relative", [False, True])
@pytest.mark.parametrize("caller", ["loss", "pre", "post"])
def test_rate_factor_refuses_a_rate_that_the_task_sets(caller, is_relative):
    run = build_run(OwnRateTask, caller=caller, is_relative=is_relative, rate=0.1)
    plan = messages.RunPlan(run.pipeline, STEP_COUNT, run.layout, 3.0, RateChange(0, STEP_COUNT, 1.0))
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    with pytest.raises(TrainerFailedError, match="--lr-factor 3 is ambiguous"):
        run.train_windows()
    assert run.completed_steps == 0


class MasterWeightSgd(torch.optim.SGD):
    def __init__(self, parameters):
        self.pairs = [(p, p.detach().double().requires_grad_()) for p in parameters]
        super().__init__([master for _, master in self.pairs], 0.02)

    @torch.no_grad()
    def step(self):
        for parameter, master in self.pairs:
            master.copy_(self.state[master].get("master", parameter))
            master.grad = parameter.grad.double()
        super().step()
        for parameter, master in self.pairs:
            self.state[master]["master"] = master.clone()
            parameter.copy_(master)


class MasterWeightTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        return MasterWeightSgd(parameters)


def test_optimizer_with_master_weights_trains():
    assert_weights_close(assert_same_weights(MasterWeightTask), SplitRun({}).train_windows())


@pytest.mark.parametrize("is_mixed", [False, True])
def test_build_names_the_bfloat16_instructions_only_if_the_run_uses_them(monkeypatch, is_mixed):
    descriptions = set()
    for has_amx in (False, True):
        monkeypatch.setattr(torch.cpu, "_is_amx_tile_supported", has_amx.__bool__)
        descriptions.add(describe_task_code(TrainingSettings(mixed_precision=is_mixed), CPU))
    assert len(descriptions) == 1 + is_mixed
