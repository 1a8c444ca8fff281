"""Prodigy (Mishchenko and Defazio, 2023): Adam that estimates its own learning rate."""

import math

import torch


class Prodigy(torch.optim.Optimizer):
    """The rate is `lr` times `distance`, a growing lower bound on the distance to the solution."""

    def __init__(self, parameters, lr=1.0, betas=(0.9, 0.999), eps=1e-8):
        super().__init__(
            parameters, {"lr": lr, "betas": betas, "eps": eps, "distance": 1e-6, "numerator": 0.0}
        )

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            (beta1, beta2), distance = group["betas"], group["distance"]
            beta3, rate = math.sqrt(beta2), group["lr"] * distance
            numerator, denominator = beta3 * group["numerator"], 0.0
            for parameter in group["params"]:
                gradient, state = distance * parameter.grad, self.state[parameter]
                if not state:
                    state.update({key: torch.zeros_like(parameter) for key in ("mean", "square", "sum")})
                    state["initial"] = parameter.clone()
                numerator += rate * (gradient * (state["initial"] - parameter)).sum().item()
                state["mean"].lerp_(gradient, 1 - beta1)
                state["square"].lerp_(gradient.square(), 1 - beta2)
                denominator += state["sum"].mul_(beta3).add_(gradient, alpha=rate).abs().sum().item()
                parameter.addcdiv_(
                    state["mean"], state["square"].sqrt() + distance * group["eps"], value=-rate
                )
            group["numerator"] = numerator
            group["distance"] = max(distance, numerator / denominator if denominator else 0)
