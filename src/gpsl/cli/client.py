"""`gpsl client`."""

import importlib
import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import DEFAULT_TIMEOUT_S, exit_on_signals, print_lines
from gpsl.errors import ConfigurationError, GpslError, TaskError
from gpsl.heap import pause_garbage_collection

if TYPE_CHECKING:
    from gpsl.client.check import DatasetScan
    from gpsl.client.policy import ClientPolicy
    from gpsl.deployment.bundle import Bundle
    from gpsl.settings import RunSettings


class _MissingTaskError(TaskError):
    pass


def run_client(
    context: typer.Context,
    bundle_dir: Annotated[Path, typer.Option("--bundle", metavar="DIR", help="This client's bundle.")],
    state_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Holds the sample lists. Not needed with --check.")
    ] = None,
    data_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Passed to the Task as `client.data_dir`.")
    ] = None,
    device: Annotated[str, typer.Option(help="The PyTorch device of the client-side layers.")] = "cpu",
    task: Annotated[
        str | None,
        typer.Option(metavar="MODULE:CLASS", help="The only installed Task to run. Default: the bundle's."),
    ] = None,
    records_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Holds the audit records. Default: STATE_DIR/records.")
    ] = None,
    max_mbit_per_s: Annotated[
        float | None,
        typer.Option(
            "--max-bandwidth",
            min=0.1,
            max=1e6,
            metavar="MBIT_PER_S",
            help="Cap the upload, and the download.",
        ),
    ] = None,
    policy_path: Annotated[
        Path | None,
        typer.Option(
            "--policy", metavar="FILE", help="The clinic's rules in TOML, which no run can override."
        ),
    ] = None,
    pixel_cache_dir: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Keep the decoded, resized images of an ImageDataset here."),
    ] = None,
    pixel_cache_gb: Annotated[
        float,
        typer.Option("--pixel-cache-size", min=0, max=1e6, metavar="GB", help="The budget of that cache."),
    ] = 100.0,
    check: Annotated[
        bool, typer.Option("--check", help="Read every sample, connect to every replica, and exit.")
    ] = False,
    max_samples: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="With --check, read only N random samples of each dataset."),
    ] = None,
    config: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The settings for --check. Default: the bundle's.")
    ] = None,
    leave: Annotated[
        bool, typer.Option("--leave", help="Depart from the current run, and exit once that has committed.")
    ] = False,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0.1, metavar="SECONDS", help="How long --leave waits.")
    ] = DEFAULT_TIMEOUT_S,
) -> None:
    """Serve one client's data to every run, until SIGTERM or SIGINT."""
    if check and leave:
        context.fail("--check and --leave are mutually exclusive.")
    if config and not check:
        context.fail("--config applies to --check only; a run's settings come from the coordinator.")
    if max_samples and not check:
        context.fail("--max-samples applies to --check only.")
    if state_dir is None and not check:
        context.fail("Missing option '--state-dir'.")
    if not (check or leave):
        exit_on_signals()
    # OpenMP reads it when PyTorch is imported. Waiting threads would spin on the loader processes' cores.
    os.environ.setdefault("GOMP_SPINCOUNT", "1000")
    from gpsl.client.policy import load_policy
    from gpsl.client.restart import resume_after_restart
    from gpsl.deployment.bundle import load_bundle

    # After a restart, absent data or a broken Task is a problem that the client reports and retries.
    restart_state = resume_after_restart()
    environment = dict(os.environ)
    bundle = load_bundle(bundle_dir, "client")
    policy = load_policy(policy_path)
    if data_dir and not (leave or restart_state or data_dir.is_dir()):
        raise ConfigurationError(f"--data-dir {data_dir} is not a directory")
    if pixel_cache_dir and not leave:
        from gpsl.data.pixel_store import start_pixel_store

        context.with_resource(start_pixel_store(pixel_cache_dir, int(1e9 * pixel_cache_gb)))
    if check:
        settings = _load_check_settings(bundle, config, task)
        with _explain_missing_task(settings.training.task, "run `gpsl package check` once a run has started"):
            check_client(bundle, settings, data_dir, device, policy, max_samples)
        return

    with pause_garbage_collection():  # A client imports it again at the start of each run.
        importlib.import_module("torch")

    from gpsl.client.connection.runner import ClientConfig
    from gpsl.client.daemon import ProcessContext, leave_run, serve_client
    from gpsl.client.records import RECORDS_DIRECTORY_NAME
    from gpsl.logs import configure_logging
    from gpsl.model.loading import import_task_class, select_device
    from gpsl.model.task import ClientContext
    from gpsl.processes import run_event_loop
    from gpsl.working_directory import WorkingDirectory

    assert state_dir
    client_config = ClientConfig(
        ClientContext(bundle.identity.name, 0, data_dir),
        bundle.credentials,
        bundle.replicas,
        task or bundle.task,
        state_dir,
        records_dir or state_dir / RECORDS_DIRECTORY_NAME,
        max_mbit_per_s=min(filter(None, (max_mbit_per_s, policy.max_mbit_per_s)), default=None),
        policy=policy,
    )
    configure_logging("client")
    directory = WorkingDirectory()
    if restart_state is None and policy.task_source == "local" and not leave:
        delivery_hint = 'pass a --policy whose task_source is not "local"'
        try:
            with directory, _explain_missing_task(client_config.task_name, delivery_hint):
                import_task_class(client_config.task_name)
        except _MissingTaskError as error:
            if task:
                raise
            # The clinic may expect a package. The client connects, so that the operator sees the cause.
            logging.getLogger(__name__).error("%s", error)
    process = ProcessContext(select_device(device), directory, environment, restart_state)
    if leave:
        run_event_loop(leave_run(client_config, process, timeout_s))
        print_lines("The departure has committed. Starting the client again requests its return.")
    else:
        run_event_loop(serve_client(client_config, process, bundle.expires_at))


@contextmanager
def _explain_missing_task(task_name: str, delivery_hint: str) -> Iterator[None]:
    """Append the remedies to a `TaskError` if the Task's own module, and not a library, is missing."""
    try:
        yield
    except TaskError as error:
        cause, module_name = error.__cause__, task_name.partition(":")[0]
        if not (isinstance(cause, ModuleNotFoundError) and f"{module_name}.".startswith(f"{cause.name}.")):
            raise
        raise _MissingTaskError(
            f"{error}. Put the Task in the working directory or on PYTHONPATH. If the operator delivers it, "
            + delivery_hint
        ) from cause


def _load_check_settings(bundle: "Bundle", config: Path | None, task: str | None) -> "RunSettings":
    from msgspec.structs import replace

    from gpsl.deployment.cluster_file import ClusterFile
    from gpsl.settings import load_toml

    settings = load_toml(config, ClusterFile).get_run_settings() if config else bundle.settings
    if settings is None:
        raise ConfigurationError("the bundle has no settings; pass --config with the cluster file")
    training = replace(settings.training, task=task or settings.training.task)
    return replace(
        settings, training=training, has_stable_split=True, has_sample_seeds=True
    )  # A bundle omits those.


def check_client(
    bundle: "Bundle",
    settings: "RunSettings",
    data_dir: Path | None,
    device: str,
    policy: "ClientPolicy",
    max_samples: int | None = None,
) -> None:
    from gpsl.client.check import DatasetScan, check_connections
    from gpsl.client.datasets.dataset_source import DatasetSource
    from gpsl.client.passes.engine import ClientEngine
    from gpsl.client.validation.split_listing import list_split
    from gpsl.data.pixel_cache import keep_recent_pixels
    from gpsl.data.pixel_digests import PixelCollector
    from gpsl.model.loading import convert_task_errors, select_device
    from gpsl.model.task import ClientContext
    from gpsl.processes import run_event_loop
    from gpsl.transport.congestion import can_avoid_slow_start_after_idle

    if not can_avoid_slow_start_after_idle():
        print_lines(
            "note: TCP's slow start delays each step, because BBR is unavailable; ask the administrator for "
            "`sysctl net.ipv4.tcp_slow_start_after_idle=0`"
        )
    connections = run_event_loop(check_connections(bundle))
    results = connections.values()
    for replica, result in connections.items():
        print_lines(f"Replica {replica} ({result.address[0]}:{result.address[1]}): {result.detail}")
    problems = []
    if failure_count := sum(not result.is_authenticated for result in results):
        problems.append(f"no TLS connection to {failure_count} of {len(results)} replicas")

    engine = ClientEngine(settings, select_device(device), policy=policy)
    keep_recent_pixels()
    engine.loader_process_count = policy.count_loader_processes()
    client_index = next((result.admission.client_index for result in results if result.admission), None)
    if client_index is None:
        print_lines(
            "note: no replica has admitted the client, so a random split may differ from that of a run"
        )
    datasets = DatasetSource(engine, ClientContext(bundle.identity.name, 0, data_dir), client_index or 0)
    with convert_task_errors("load_dataset"):
        training = DatasetScan.from_dataset(datasets.load_training_dataset(0), engine, max_samples)
    datasets.track_reader(training.loader, is_validation=False)
    if layout := training.loader.layout:
        print_lines(
            f"Each sample sends {layout}: {layout.activation.row_bytes:,} bytes of activations "
            f"and {layout.label.row_bytes:,} bytes of labels"
        )
    if training.sample_ids is None:
        print_lines(
            "note: the dataset has no sample_ids, so the client identifies its samples by their content"
        )
    with PixelCollector() as training_images:
        problems += _scan_samples("training", training)
    with convert_task_errors("load_validation_dataset"):
        reader = datasets.open_validation_reader()
        validation = reader and DatasetScan.from_dataset(reader.dataset, engine, max_samples)
    if validation:
        datasets.track_reader(validation.loader, is_validation=True)
        problems += _scan_samples("validation", validation, training_images)
        with convert_task_errors("comparing the validation and training datasets"):
            listing = list_split(datasets, training.loader, validation.loader)
        problems += validation.describe_overlap(listing)
        if layout and (other := validation.loader.layout) and other != layout:
            if not layout.accepts_validation_layout(other):
                problems.append(f"validation samples have {other}, expected {layout}")
            elif other.label != layout.label:
                print_lines(f"note: validation labels have type {other.label}, which all clients must share")
    if not (training.loader.row_count or (validation and validation.loader.row_count)):
        problems.append("the client has no samples")
    if problems:
        raise GpslError(f"the check failed: {'; '.join(problems)}")
    if any(scan and len(scan.rows) < scan.loader.row_count for scan in (training, validation)):
        print_lines(
            "note: the other samples were not read, so they may be unreadable, or copies of each other"
        )
    print_lines("The check passed.")


def _scan_samples(
    split_name: str, scan: "DatasetScan", training_images: dict[int, tuple[int, ...]] | None = None
) -> list[str]:
    """Print each unreadable sample and the totals. Return the problems for the summary."""
    from rich.console import Console
    from rich.progress import track

    console, row_count = Console(stderr=True), len(scan.rows)
    results = track(
        scan.check_samples(training_images or {}),
        f"Reading {split_name} samples",
        row_count,
        console=console,
        transient=True,
        disable=not console.is_terminal,
    )
    error_count = 0
    for error in filter(None, results):  # A scan can take hours, so an interrupted one must leave a result.
        print_lines(f"  {error}")
        error_count += 1
    total = f" read of {scan.loader.row_count:,}" if row_count < scan.loader.row_count else ""
    print_lines(
        f"{split_name.capitalize()} samples: {row_count:,}{total}, of which {error_count:,} are unreadable"
    )
    return [f"{error_count:,} of {row_count:,} {split_name} samples are unreadable"] if error_count else []
