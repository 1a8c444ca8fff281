"""Candidate optimizers for the client-side layers, as switches of one class."""

import torch


class CandidateOptimizer(torch.optim.Optimizer):
    """Adam, or an orthogonalized update (Muon), with decoupled weight decay and delay compensation.

    `compensation` pulls the weights toward the stale version that produced the gradient, by that fraction
    of their distance per `depth` windows. `optimism` adds that multiple of the last change of the update.
    """

    def __init__(
        self,
        parameters,
        depth,
        kind="adam",
        lr=1e-3,
        beta1=0.9,
        beta2=0.999,
        weight_decay=0.0,
        bias_lr_scale=1.0,
        compensation=0.0,
        optimism=0.0,
    ):
        super().__init__(parameters, {"lr": lr})
        self.depth, self.kind, self.beta1, self.beta2 = depth, kind, beta1, beta2
        self.weight_decay, self.bias_lr_scale = weight_decay, bias_lr_scale
        self.compensation, self.optimism = compensation, optimism

    @torch.no_grad()
    def step(self):
        lr = self.param_groups[0]["lr"]
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            update = self._compute_update(parameter.grad, state)
            if self.optimism:
                change = update - state.get("last_update", update)
                state["last_update"] = update
                update = update + self.optimism * change
            if self.compensation:
                state["versions"] = [*state.get("versions", []), parameter.clone()][-self.depth :]
                parameter.lerp_(state["versions"][0], self.compensation / self.depth)
            if parameter.ndim == 2:
                parameter.mul_(1 - lr * self.weight_decay).sub_(update, alpha=lr)
            else:
                parameter.sub_(update, alpha=lr * self.bias_lr_scale)

    def _compute_update(self, gradient, state):
        state["step"] = state.get("step", 0) + 1
        mean = state.setdefault("mean", torch.zeros_like(gradient)).lerp_(gradient, 1 - self.beta1)
        mean = mean / (1 - self.beta1 ** state["step"])
        if self.kind == "muon" and gradient.ndim == 2:
            left, singular_values, right = torch.linalg.svd(mean, full_matrices=False)
            is_nonzero = singular_values > 1e-4 * singular_values[0]
            return (left * is_nonzero) @ right * max(gradient.shape) ** 0.5
        variance = state.setdefault("variance", torch.zeros_like(gradient))
        variance.lerp_(gradient.square(), 1 - self.beta2)
        return mean / ((variance / (1 - self.beta2 ** state["step"])).sqrt() + 1e-8)
