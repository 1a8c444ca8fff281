"""Rehearses a workload with a rival of the client-side update, and prints the result as a line of JSON."""

import argparse
import functools
import json
from pathlib import Path
from unittest.mock import patch

from benchmarks.accuracy.measure_accuracy import measure_accuracy
from experiments.client_update import rivals
from experiments.client_update.natural import NaturalUpdate, StepSettings
from gpsl.simulation.workload_files import load_workload

GAIN = 5.0
RIVALS = {
    "natural": NaturalUpdate,
    "polar": rivals.OrthogonalUpdate,
    "elementwise": rivals.ElementwiseUpdate,
    "soap": rivals.SoapUpdate,
    "shampoo": rivals.ShampooUpdate,
    "momentum": rivals.MomentumUpdate,
    "extrapolation": rivals.ExtrapolatedUpdate,
    "norm-preservation": rivals.NormPreservingUpdate,
    "separate-bias": rivals.SeparateBiasUpdate,
}


class RivalAdapter:
    """Gives a rival the interface of `IntegratedUpdate`. A rehearsal restores only the state of step 0."""

    def __init__(self, rival_class, batch_size, model, optimizer, max_gradient_norm):
        self._rival, self._peak_rates = rival_class(model, optimizer, batch_size), []

    def apply_gradients(self, gradients, window):
        rates = [rate_sum / window.step_count for rate_sum in window.rate_sums]
        self._peak_rates = peaks = list(map(max, rates, self._peak_rates or rates))
        rates = [min(rate, window.scale * peak) for rate, peak in zip(rates, peaks, strict=True)]
        settings = StepSettings(window.step_count, window.depth - 1, window.depth, GAIN, rates, peaks)
        self._rival.apply_gradients(gradients, settings)

    def save_state(self):
        return {}

    def load_state(self, tree):
        assert not tree


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rival", choices=RIVALS)
    parser.add_argument("workload_path")
    parser.add_argument("overrides", nargs="*", metavar="SECTION.KEY=VALUE")
    options = parser.parse_args()
    overrides = ["training.trial=false", *options.overrides]
    batch_size = load_workload(Path(options.workload_path), overrides, None).training.batch_size
    build_update = functools.partial(RivalAdapter, RIVALS[options.rival], batch_size)
    with patch("gpsl.replica.trainer.stale_update.updater.IntegratedUpdate", build_update):
        print(json.dumps({"rival": options.rival} | measure_accuracy(options.workload_path, overrides)))


if __name__ == "__main__":
    main()
