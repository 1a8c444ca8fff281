"""The three ways to train a Task: exactly, with stale windows, or with a frozen client half and prefetch."""

import math
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from gpsl.planning.timing import Timing
from gpsl.settings import RunSettings, TrainingSettings, convert_toml
from gpsl.simulation.workload import Workload

SCHEDULE_KEYS = (
    "automatic_schedule",
    "window_steps",
    "pipeline_depth",
    "window_ramp_steps",
    "client_training_fraction",
    "max_prefetch_bytes",
)
MAX_STORE_SLOWDOWN = 1.1
"""The recommended store is the smallest with which a run takes at most this many times its bound."""
MIN_STORE_BYTES = 2**26


class Recipe(msgspec.Struct, frozen=True):
    name: str
    settings: dict[str, Any]
    """The keys of `[training]` that replace all of `SCHEDULE_KEYS`."""
    train_s: float
    upload_bytes: int
    download_bytes: int
    """Like `upload_bytes`, of all clients."""
    dropped_samples: int
    """The samples that clients are expected to lose by their timeouts."""

    @classmethod
    def from_timing(cls, name: str, workload: Workload, timing: Timing) -> "Recipe":
        values = {key: getattr(workload.training, key) for key in SCHEDULE_KEYS}
        return cls(
            name,
            {key: value for key, value in values.items() if value},
            timing.train_s,
            int(timing.upload_bytes.sum()),
            int(timing.download_bytes.sum()),
            round(timing.dropped_samples),
        )


def replace_schedule(workload: Workload, **settings: Any) -> Workload:
    """Return `workload` with `settings`, and with the defaults of the other `SCHEDULE_KEYS`."""
    workload = replace_store(workload, 0)
    defaults = {key: getattr(TrainingSettings(), key) for key in SCHEDULE_KEYS}
    return replace(workload, training=replace(workload.training, **defaults | settings))


def replace_store(workload: Workload, store_bytes: int) -> Workload:
    """Set `max_prefetch_bytes`. A default `departure_timeout_s` depends on it, and changes with it."""
    old_default_s, new_default_s = (
        convert_toml(
            {"training": {"max_prefetch_bytes": size}}, RunSettings, [], ""
        ).cluster.departure_timeout_s
        for size in (workload.training.max_prefetch_bytes, store_bytes)
    )
    if workload.cluster.departure_timeout_s == old_default_s:
        workload = replace(workload, cluster=replace(workload.cluster, departure_timeout_s=new_default_s))
    return replace(workload, training=replace(workload.training, max_prefetch_bytes=store_bytes))


def choose_store_bytes(run_bytes: int, estimate_train_s: Callable[[int], float]) -> tuple[int, float]:
    """Return the recommended `max_prefetch_bytes`, and the time with room for all `run_bytes` of rows."""
    store_bytes = max(MIN_STORE_BYTES, 2 ** math.ceil(math.log2(max(1, run_bytes))))
    bound_s = estimate_train_s(store_bytes)
    while (
        store_bytes > MIN_STORE_BYTES and estimate_train_s(store_bytes // 2) <= MAX_STORE_SLOWDOWN * bound_s
    ):
        store_bytes //= 2
    return store_bytes, bound_s
