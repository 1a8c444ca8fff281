"""Rehearses a workload with a rival of the client-side update, and prints the result as a line of JSON."""

import argparse
import json
from unittest.mock import patch

from benchmarks.accuracy.measure_accuracy import measure_accuracy
from experiments.client_update import rivals

UPDATE_CLASS = "gpsl.trainer.client_update.NaturalUpdate"
REPLACEMENTS = {
    "no-delay-compensation": ("gpsl.trainer.natural_update.DELAY_COMPENSATION", 0.0),
    "polar": (UPDATE_CLASS, rivals.OrthogonalUpdate),
    "elementwise": (UPDATE_CLASS, rivals.ElementwiseUpdate),
    "soap": (UPDATE_CLASS, rivals.SoapUpdate),
    "shampoo": (UPDATE_CLASS, rivals.ShampooUpdate),
    "momentum": (UPDATE_CLASS, rivals.MomentumUpdate),
    "extrapolation": (UPDATE_CLASS, rivals.ExtrapolatedUpdate),
    "norm-preservation": (UPDATE_CLASS, rivals.NormPreservingUpdate),
    "separate-bias": (UPDATE_CLASS, rivals.SeparateBiasUpdate),
    "averaging": ("gpsl.trainer.engine.ClientUpdater", rivals.AveragingUpdater),
    "centralized": ("gpsl.schedule.controller.ScheduleController.is_exact", False),
}
"""For each rival, the product's attribute that it replaces, and the new value."""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rival", choices=REPLACEMENTS)
    parser.add_argument("workload_path")
    parser.add_argument("overrides", nargs="*", metavar="SECTION.KEY=VALUE")
    options = parser.parse_args()
    overrides = ["training.client_update=natural", *options.overrides]
    if options.rival == "centralized":
        overrides += ["training.window_steps=1", "training.pipeline_depth=1"]
    with patch(*REPLACEMENTS[options.rival]):
        print(json.dumps({"rival": options.rival} | measure_accuracy(options.workload_path, overrides)))


if __name__ == "__main__":
    main()
