"""Completes the restart with which release 0.2.0 ended a failed trial.

It reset the client-side weights at the verdict, and everything else only after the windows in flight.
"""

from typing import Any

from gpsl.model.state_codec import decode_state


def complete_restart(trees: dict[str, Any]) -> dict[str, Any]:
    """Return `trees` with both halves' initial state if it is from that interval. The schedulers go on."""
    update = trees.get("client_update", {})
    if not (update.get("initial_state") and update["controller"]["mode"] == "exact"):
        return trees
    initial_trees, halves = decode_state(update["initial_state"]), {}
    for name in ("client", "server"):
        halves[name] = initial_trees[name] | {
            "optimizer": trees[name]["optimizer"] | {"state": initial_trees[name]["optimizer"]["state"]},
            "scheduler": trees[name]["scheduler"],
            "scheduler_steps_left": trees[name]["scheduler_steps_left"],
        }
    return trees | halves
