"""The settings of a training run, and the loader for TOML files."""

import datetime
import hashlib
import math
import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import msgspec.inspect
from msgspec import Meta

from gpsl.errors import ConfigurationError, TaskError

SYNTHETIC_TASK = "gpsl.simulation.synthetic:SyntheticTask"
STORE_DEPARTURE_TIMEOUT_S = 86_400.0
"""The default `departure_timeout_s` with `max_prefetch_bytes`. The store starts empty, so the first step
waits for every client, including those that are off for the night."""

MAX_TRAINER_SHARDS = 256

PositiveInt = Annotated[int, Meta(ge=1, le=2**53)]
NonNegativeInt = Annotated[int, Meta(ge=0, le=2**53)]
PositiveFloat = Annotated[float, Meta(gt=0, le=1e12)]
AssignedRates = Literal["refuse", "keep", "discard", "repeat"]
"""Only stored runs have "repeat", which counts as "refuse"."""
Fraction = Annotated[float, Meta(ge=0, le=1)]
ClientUpdate = Literal["integrated", "optimizer", "natural"]
"""Only stored runs have "natural"."""

SettingValue = bool | int | float | str

T = TypeVar("T")

_LITERAL_KEY = "$toml"


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table in which an unknown key is an error."""


class TrainingSettings(Table, frozen=True):
    """The `[training]` table. For the meaning of None, see docs/reference/configuration.md."""

    batch_size: PositiveInt = 256
    epochs: PositiveInt = 1
    seed: NonNegativeInt = 1
    max_steps: PositiveInt | None = None
    task: str = SYNTHETIC_TASK
    window_steps: PositiveInt | None = None
    pipeline_depth: PositiveInt | None = None
    window_ramp_steps: NonNegativeInt | None = None
    client_update: ClientUpdate | None = None
    client_lr_power: Fraction | None = None
    client_lr_gain: PositiveFloat | None = None
    """Only stored runs have it."""
    client_training_fraction: Annotated[float, Meta(gt=0, le=1)] | None = None
    max_in_flight_bytes: PositiveInt = 4 * 2**30
    max_prefetch_bytes: NonNegativeInt = 0
    """The disk space for rows that clients upload ahead, with which training outlasts their outages. Off
    because stored rows can be inverted to inputs. Set it if the client layers are frozen or finish early,
    and clients are offline at times. See journal/decisions/row-store.md."""
    activation_dtype: Literal["float32", "float16", "bfloat16", "qint8", "qint4"] = "float32"
    gradient_dtype: Literal["float32", "bfloat16", "qint8", "qint4"] | None = None
    mixed_precision: bool = False
    """Off because it changes the rounding, and is slower without bfloat16 hardware.
    See journal/decisions/gpu.md."""
    client_mixed_precision: bool = False
    """Halves a CNN's time on CPUs with bfloat16 instructions. Off because it changes the rounding, which
    hardly matters with quantized activations. See journal/decisions/xray-bytes.md."""
    channels_last: bool = False
    """Off because a model that calls `view` on its feature maps fails with it.
    See journal/decisions/gpu.md."""
    client_chunk_size: PositiveInt | None = None
    client_threads: PositiveInt = 1
    trainer_threads: PositiveInt | None = None
    checkpoint_interval_steps: PositiveInt = 10_000
    keep_checkpoints: PositiveInt | None = None
    """None keeps all, since a deleted checkpoint cannot be recomputed."""
    early_stopping_metric: str | None = None
    early_stopping_evaluations: PositiveInt = 3
    max_gradient_norm: PositiveFloat | None = None
    """Of each half. None clips nothing."""
    ema_decay: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    """Per step. 0 keeps no average. See journal/decisions/split-model.md."""
    sample_order_seed: Annotated[int, Meta(ge=0, lt=2**54)] | None = None
    """The seed of the sample order. Its range holds every `seed` with other low bits, which a run from
    initial weights gets."""
    trial: bool = True
    """Whether the automatic schedule may begin with a trial, whose failure abandons the run."""
    automatic_schedule: bool = False
    """Chooses stale windows for the model, which can save most of the time under stalls. Off because some
    models lose accuracy. Turn it on if `gpsl tune` selects it. See journal/decisions/exact-default.md."""
    trainer_shards: Annotated[int, Meta(ge=1, le=MAX_TRAINER_SHARDS)] | msgspec.UnsetType = msgspec.UNSET
    """Lets `gpsl worker` processes share each step. Off because one machine is slower with it, and because it
    changes the rounding. Set it if the trainer limits the run. See journal/decisions/sharded-step.md."""

    def __post_init__(self) -> None:
        if self.trainer_shards and self.batch_size % self.trainer_shards:
            raise ValueError(
                f"training.trainer_shards = {self.trainer_shards} must divide "
                f"training.batch_size = {self.batch_size}"
            )
        if self.automatic_schedule and self.has_explicit_windows:
            raise ValueError(
                "training.automatic_schedule = true conflicts with training.window_steps and "
                "training.pipeline_depth; remove either it or them"
            )

    @property
    def has_explicit_windows(self) -> bool:
        return bool(self.window_steps or self.pipeline_depth)

    def apply_former_default(self) -> "TrainingSettings":
        """Up to release 0.3.0, a run without explicit windows had the automatic schedule."""
        return msgspec.structs.replace(self, automatic_schedule=not self.has_explicit_windows)

    def get_order_seed(self) -> int:
        """Return the seed of the slots and of each client's permutation."""
        return self.seed if self.sample_order_seed is None else self.sample_order_seed


class ClusterSettings(Table, frozen=True):
    """The `[cluster]` table."""

    replicas: Annotated[int, Meta(ge=1, le=9)] = 3
    departure_timeout_s: PositiveFloat = 300.0
    deferral_timeout_s: PositiveFloat | None = None
    """Only stored runs have a value, which has no effect. See journal/decisions/deferral-removed.md."""
    max_drop_fraction: Fraction = 0.05
    max_input_ratio: Annotated[float, Meta(ge=1, le=1e30)] = 100.0
    election_timeout_ms: Annotated[int, Meta(ge=50, le=600_000)] = 400
    training_hours: str = ""
    time_zone: str = ""
    assigned_rates: AssignedRates = "refuse"
    """Whether a changed `total_steps` keeps the saved schedulers or discards them, if the Task's own code has
    set a rate. By default the run pauses.
    See journal/decisions/ambiguous-rates.md."""


class DeclaredRow(msgspec.Struct, frozen=True):
    """What one sample sends, as the operator has measured it. A client refuses rows with more values."""

    description: str
    value_count: int


class ArchiveSegment(msgspec.Struct, frozen=True, array_like=True):
    byte_count: PositiveInt
    digest: bytes


class TaskPackage(msgspec.Struct, frozen=True):
    """The signed description of a run's archive. See `gpsl.deployment.packages.signing`."""

    digest: bytes
    """The archive's SHA-256, which names its blob."""
    byte_count: PositiveInt
    row: DeclaredRow | None
    certificate: bytes
    """The operator's, in DER."""
    signature: bytes
    signed_at_ms: int = 0
    """The Unix time of the signature. It increases from run to run, so a client detects a replayed one."""
    single_replica_signature: bytes = b""
    """With this, the operator states that the cluster has no second replica to confirm `signed_at_ms`."""
    segments: tuple[ArchiveSegment, ...] = ()
    """The archive's consecutive parts. They only shorten a download, so the signature does not cover them."""


class RunSettings(Table, frozen=True):
    """Everything that an operator chooses for one run."""

    training: TrainingSettings = TrainingSettings()
    cluster: ClusterSettings = ClusterSettings()
    task: dict[str, Any] = {}
    has_independent_seeds: bool = False
    """Set for every new run. Without it, NumPy and PyTorch share a seed in the Task's builders."""
    has_first_read_order: bool = False
    """Unused. Release 0.4.0 stored it, always as False."""
    has_first_run_order: bool = False
    """Set by the leader if `seed` determines the sample order only because it knows of no earlier run."""
    client_version: int = 5
    """The protocol version that every client of the run must speak. The leader sets it."""
    package: TaskPackage | None = None
    """Set by `gpsl run start --task-dir`."""
    name: str | None = None
    """Set by `gpsl run start --name`. Only the run that replaces an abandoned one has the same name."""
    is_evaluation: bool = False
    """Set by `gpsl evaluate`. The run validates its initial weights, and ends without a step."""
    weights_run_id: bytes = b""
    """The run of which the initial weights are an export, if the operator knows it."""
    has_stable_split: bool | msgspec.UnsetType = msgspec.UNSET
    """Set for every new run. Only clients of 0.6.0 read it."""
    has_sample_seeds: bool | msgspec.UnsetType = msgspec.UNSET
    """Set for every new run. Without it, the samples of a chunk draw from one random state, in turn, and
    the clients' classes are not compared."""

    def disable_training(self) -> "RunSettings":
        """Return the settings of an evaluation, without those that store rows or alter the weights."""
        training = msgspec.structs.replace(
            self.training,
            window_steps=1,
            pipeline_depth=1,
            automatic_schedule=False,
            trial=False,
            max_prefetch_bytes=0,
            early_stopping_metric=None,
            ema_decay=0.0,
        )
        return msgspec.structs.replace(self, training=training, is_evaluation=True)

    def derive_successor(self) -> "RunSettings":
        """Return the settings of the run that replaces this one if it is abandoned, with another order."""
        seed = derive_order_seed(b"successor %d" % self.training.get_order_seed())
        training = msgspec.structs.replace(self.training, trial=False, sample_order_seed=seed)
        return msgspec.structs.replace(self, training=training, has_first_run_order=False)


class RateChange(Table, frozen=True):
    """A continuation that the committed state does not reflect yet, with the values that it replaces."""

    completed_steps: int
    previous_total_steps: int
    previous_factor: float
    previous_training: TrainingSettings | None = None


class WindowSchedule(Table, frozen=True):
    """How the windows are planned from one commit on. The trainer may replace it with each commit."""

    window_steps: PositiveInt
    pipeline_depth: PositiveInt
    trains_client: bool = True
    """If False, the windows have no backward phase and leave the client-side weights unchanged."""
    reason: str = ""
    abandons_run: bool = False
    """If True, the run ends for `reason`, and its successor starts instead of the commit."""
    awaits_verdict: bool = False
    """If True, the run may still be abandoned, and is if departures exhaust its samples."""

    def __str__(self) -> str:
        kind = "" if self.trains_client else ", without a backward phase"
        return f"{self.window_steps} x {self.pipeline_depth}{kind}{self.reason and f' ({self.reason})'}"


class PipelineSettings(Table, frozen=True):
    """The pipeline settings of a run with every automatic value resolved. Fixed at initialization.

    `window_steps` and `pipeline_depth` apply until the trainer returns a `WindowSchedule`.
    """

    window_steps: int = 1
    pipeline_depth: int = 1
    window_ramp_steps: int = 0
    client_lr_power: float = 0.5
    is_automatic: bool = False
    """If True, `window_steps` and `pipeline_depth` are the limits of a schedule that the trainer chooses."""
    client_update: ClientUpdate = "optimizer"
    client_training_steps: int | None = None
    """The client layers train for at most this many steps. None: until the end."""
    prefetch_depth: int = 1
    """The depth after that."""
    trial: bool = False
    """Whether the automatic schedule begins with a trial."""
    round_factor: float = 16.0
    """The automatic schedule has this many times the rounds that it gives a small client half."""
    trial_round_factor: float = 1.0
    limit_reason: str = ""
    """Why the limits are below the staleness that the automatic schedule would reach, if they are."""
    client_optimizer_steps: int = 1
    client_lr_gain: float = 1.0
    """Only stored runs have other values of these two."""
    automatic_trainer_threads: int = 1
    client_learning_rate: float = 0.0
    """See `TensorSizes`. It limits the staleness outside a trial, as does any higher rate of a scheduler."""

    @property
    def may_abandon_run(self) -> bool:
        """Whether the schedule may replace the run by a successor, which needs the initial weights."""
        return self.trial

    @property
    def is_integrated(self) -> bool:
        """A stored run whose update rule no longer exists continues with the integrated update."""
        return self.client_update != "optimizer" or self.client_optimizer_steps > 1

    @property
    def max_staleness_steps(self) -> int:
        return self.window_steps * self.pipeline_depth

    def get_trainer_threads(self, training: TrainingSettings) -> int:
        return training.trainer_threads or self.automatic_trainer_threads

    def get_window_steps(self, completed_steps: int, planned_steps: int | None = None) -> int:
        """Return the length that the ramp leaves of a window that starts after `completed_steps`."""
        window_steps = planned_steps or self.window_steps
        if self.window_ramp_steps == 0:
            return window_steps
        return min(window_steps, 1 + completed_steps // self.window_ramp_steps)


def derive_order_seed(source: bytes) -> int:
    """Hash `source` to a `sample_order_seed` of 48 bits, which every JSON reader keeps exact."""
    return int.from_bytes(hashlib.sha256(source).digest()[:6])


def split_task_name(name: str) -> tuple[str, str]:
    """Return the module and the class of `training.task`."""
    module_name, _, class_name = name.partition(":")
    if not module_name or not class_name:
        raise TaskError(f"training.task = {name!r} must have the form 'module:Class'")
    return module_name, class_name


def load_toml(path: Path, schema: type[T], overrides: Sequence[str] = ()) -> T:
    """Read `path`, apply `section.key=value` overrides and validate the result against `schema`."""
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8 ({error})") from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise ConfigurationError(f"{path} is not valid TOML: {error}") from error
    return convert_toml(document, schema, overrides, str(path))


def convert_toml(document: dict[str, Any], schema: type[T], overrides: Sequence[str], source: str) -> T:
    """`source` names the origin of `document` in an error."""
    _remove_overridden_schedule(document.get("training"), parse_overrides(overrides).get("training"))
    for override in overrides:
        _apply_override(document, override)
    _refuse_deferral(document)
    _add_store_timeout(document)
    if "task" in document:
        document["task"] = _encode_task_value(document["task"])
    try:
        return msgspec.convert(document, schema)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"{source}: {_describe_invalid_value(error, schema)}") from error


def _refuse_deferral(document: dict[str, Any]) -> None:
    if isinstance(cluster := document.get("cluster"), dict) and cluster.get("deferral_timeout_s") is not None:
        raise ConfigurationError(
            "cluster.deferral_timeout_s was removed, because it biased the batches; delete it. To wait less "
            "for absent clients, lower cluster.departure_timeout_s, or set training.max_prefetch_bytes"
        )


def _add_store_timeout(document: dict[str, Any]) -> None:
    training, cluster = document.get("training"), document.get("cluster", {})
    if isinstance(training, dict) and training.get("max_prefetch_bytes") and isinstance(cluster, dict):
        document["cluster"] = {"departure_timeout_s": STORE_DEPARTURE_TIMEOUT_S, **cluster}


def _describe_invalid_value(error: msgspec.ValidationError, schema: type) -> str:
    """For a key with a fixed set of values, add those values to msgspec's message."""
    text = str(error).replace("`$.", "`")
    if match := re.fullmatch(r"Invalid enum value .* - at `(.*)`", text):
        node: Any = msgspec.inspect.type_info(schema)
        for key in re.findall(r"\w+", match[1]):
            node = node.item_type if key.isdigit() else {f.encode_name: f.type for f in node.fields}[key]
            if isinstance(node, msgspec.inspect.UnionType):
                node = next(member for member in node.types if member != msgspec.inspect.NoneType())
        text += f"; the valid values are {', '.join(map(repr, node.values))}"
    return text


def parse_overrides(overrides: Sequence[str]) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for override in overrides:
        _apply_override(document, override)
    return document


def check_cluster_changes(document: dict[str, Any]) -> dict[str, SettingValue]:
    """Return the `[cluster]` table of `document`, if a run in progress can take all its values."""
    _refuse_deferral(document)
    fixed_keys = "replicas", "election_timeout_ms", "deferral_timeout_s"
    keys = [key for key in ClusterSettings.__struct_fields__ if key not in fixed_keys]
    values = document.get("cluster")
    if len(document) > 1 or not isinstance(values, dict) or values.keys() - keys:
        raise ConfigurationError(f"a run can change only {', '.join(f'cluster.{key}' for key in keys)}")
    try:
        msgspec.convert(document, RunSettings)
    except msgspec.ValidationError as error:
        raise ConfigurationError(_describe_invalid_value(error, RunSettings)) from error
    return values


def decode_task_value(value: Any) -> Any:
    """Return a value of `RunSettings.task` as `tomllib` read it."""
    if isinstance(value, dict):
        if value.keys() == {_LITERAL_KEY}:
            return tomllib.loads(f"value = {value[_LITERAL_KEY]}")["value"]
        return {key: decode_task_value(item) for key, item in value.items()}
    return list(map(decode_task_value, value)) if isinstance(value, list) else value


def _encode_task_value(value: Any) -> Any:
    """Keep the values that JSON or MessagePack would change or refuse as TOML literals."""
    if (
        isinstance(value, datetime.date | datetime.time)
        or (isinstance(value, float) and not math.isfinite(value))
        or (isinstance(value, int) and not -(2**63) <= value < 2**64)
    ):
        return {_LITERAL_KEY: str(value)}
    if isinstance(value, dict):
        return {key: _encode_task_value(item) for key, item in value.items()}
    return list(map(_encode_task_value, value)) if isinstance(value, list) else value


def _remove_overridden_schedule(training: Any, overrides: Any) -> None:
    """Explicit windows in `overrides` replace a file's automatic schedule, and the reverse."""
    if isinstance(training, dict) and isinstance(overrides, dict):
        for key in ("window_steps", "pipeline_depth"):
            if key in overrides:
                training.pop("automatic_schedule", None)
            elif overrides.get("automatic_schedule"):
                training.pop(key, None)


def _apply_override(document: dict[str, Any], override: str) -> None:
    dotted_key, separator, text = override.partition("=")
    *sections, key = dotted_key.strip().split(".")
    if not separator or not key:
        raise ConfigurationError(f"--set {override!r} must have the form section.key=value")
    table = document
    for section in sections:
        table = table.setdefault(section, {})
        if not isinstance(table, dict):
            raise ConfigurationError(f"--set {override!r}: {section!r} is not a table")
    try:
        table[key] = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table[key] = text  # Shells remove the quotes around a string.
