"""A Task with validation whose client-side updates change no weight after the first ones."""

import torch

from tests.end_to_end.validated_task import ValidatedTask

EFFECTIVE_UPDATE_COUNT = 2


class ConvergingOptimizer(torch.optim.SGD):
    def step(self, closure=None):
        state = self.state[self.param_groups[0]["params"][0]]
        state["update_count"] = state.get("update_count", torch.zeros(())) + 1
        if state["update_count"] <= EFFECTIVE_UPDATE_COUNT:
            super().step(closure)


class ConvergedTask(ValidatedTask):
    def build_client_optimizer(self, parameters):
        return ConvergingOptimizer(parameters, 0.1)
