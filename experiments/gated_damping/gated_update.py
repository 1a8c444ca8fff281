"""The integrated update, with less damping in the directions in which successive windows' gradients agree."""

import collections
from unittest.mock import patch

import torch

from gpsl.replica.trainer.stale_update.integrated_update import TRIAL_SETTINGS, IntegratedUpdate


def compute_sign_gate(gradients):
    """Return 0 where all `gradients`, which dimension 0 indexes, have one sign, and 1 elsewhere."""
    return (gradients.sign().sum(0).abs() < len(gradients)).float()


def compute_variance_gate(gradients):
    """Return the share of the mean square of `gradients` that is variance: 0 if they are equal."""
    return (gradients.var(0) / gradients.square().mean(0)).nan_to_num(1.0).clamp(max=1)


GATES = {"sign": compute_sign_gate, "variance": compute_variance_gate}


class GatedUpdate(IntegratedUpdate):
    """Multiplies each eigenvalue of the curvature by a gate of the last `round_count` rounds' gradients.

    The gradients are not saved, so this works only in a rehearsal. A trial keeps its own update.
    """

    def __init__(self, compute_gate, round_count, *arguments):
        super().__init__(*arguments)
        self._compute_gate, self._round_count = compute_gate, round_count
        self._gradients = collections.defaultdict(list)

    def _update_block(self, index, gradient, noise, window):
        state, window_count = self._states[index], self._round_count * window.depth
        self._gradients[index] = gradients = [*self._gradients[index], gradient][-window_count:]
        if len(gradients) < window_count or window.settings == TRIAL_SETTINGS:
            return super()._update_block(index, gradient, noise, window)
        # The basis is that of the preconditioned gradients. SGD's `square_mean` is 0, which gives a scalar.
        preconditioner_root = (state.square_mean.sqrt() + 1e-8).rsqrt()
        covariance, get_eigenvalues = state.covariance, state.covariance.get_eigenvalues
        gate = self._compute_gate(covariance.rotate_into_basis(preconditioner_root * torch.stack(gradients)))
        with patch.object(covariance, "get_eigenvalues", lambda: gate * get_eigenvalues()):
            return super()._update_block(index, gradient, noise, window)
