"""`gpsl export`."""

import contextlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    RunOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
    resolve_output_file,
    select_trained_run,
)
from gpsl.cli.export_records import record_export
from gpsl.cli.metrics import fetch_evaluations
from gpsl.cli.run_package import fetch_signed_archive
from gpsl.errors import ConfigurationError, GpslError, TaskError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.commands import RecordEvaluation
    from gpsl.ledger.run_state import Checkpoint
    from gpsl.ledger.state import PastRun
    from gpsl.model.state.codec import EncodedState
    from gpsl.transport.shared_buffer import StateWithParts


def run_export(
    output: Annotated[Path, typer.Option(metavar="FILE", help="The safetensors file to write.")],
    bundle: OperatorBundleOption,
    step: Annotated[int | None, typer.Option(help="A checkpoint's step. Default: the last commit.")] = None,
    best_metric: Annotated[
        str | None,
        typer.Option("--best", metavar="METRIC[:min|:max]", help="The checkpoint with the best validation."),
    ] = None,
    run_prefix: RunOption = "",
    is_prefixed: Annotated[
        bool, typer.Option("--prefixed", help="Use the keys `client.*` and `server.*`; needs no Task.")
    ] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
    allows_changed_task: Annotated[
        bool, typer.Option("--allow-changed-task", help="Use a Task with other code than that of the step.")
    ] = False,
    uses_local_task: Annotated[
        bool, typer.Option("--local-task", help="Import the Task from this host, not from the run's package.")
    ] = False,
) -> None:
    """Write committed weights, under the keys that the Task's export_state_dict returns."""
    from gpsl.deployment.packages.archive import install_temporarily
    from gpsl.processes import run_event_loop

    target = resolve_output_file(output)
    operator = load_operator(bundle, timeout_s)
    if best_metric is not None:
        if step is not None:
            raise ConfigurationError("--best excludes --step")
        run_prefix, step = _find_best_step(operator, run_prefix, best_metric)
    run, checkpoint, state = run_event_loop(fetch_state(operator, run_prefix, step))
    with contextlib.ExitStack() as stack:
        if run.settings.package and not (is_prefixed or uses_local_task):
            archive = fetch_signed_archive(operator, run.settings, bundle)
            stack.enter_context(install_temporarily(archive, run.settings.training.task))
        try:
            _write_weights(run, checkpoint, state, target, is_prefixed, allows_changed_task)
        except OSError as error:
            raise GpslError(f"cannot write --output {output}: {error.strerror}") from error
    record_export(bundle, target, run.run_id)
    print_lines(f"Wrote step {checkpoint.step:,} of run {run.run_id.hex()} to {output}")
    if run.abandonment:
        print_lines(f"Warning: {run.abandonment}", to_stderr=True)


def _write_weights(
    run: "PastRun",
    checkpoint: "Checkpoint",
    state: "StateWithParts",
    target: Path,
    is_prefixed: bool,
    allows_changed_task: bool,
) -> None:
    import torch

    from gpsl.model.export import export_weights
    from gpsl.model.loading import import_task_class
    from gpsl.model.state.codec import remove_optimizer_state
    from gpsl.replica.trainer.state.exporting_task import load_exporting_task

    torch.set_num_threads(1)  # More threads are far slower on busy cores.
    task, state = None, state._replace(index_blob=remove_optimizer_state(state.index_blob))
    try:
        if not is_prefixed:
            import_task_class(run.settings.training.task)
            if not allows_changed_task:
                _check_task_code(run.settings.training.task, state, checkpoint.step)
            task = load_exporting_task(run.settings, state)
            if not allows_changed_task:
                _check_task_data(run.settings.training.task, state, checkpoint.step)
    except TaskError as error:
        raise TaskError(f"{error}; --prefixed exports without the Task") from error
    export_weights(state, checkpoint.step, target, task, checkpoint.is_exact)


def _check_task_code(task_name: str, state: "EncodedState", step: int) -> None:
    from gpsl.model.state.codec import decode_state
    from gpsl.model.task_modules import TASK_MODULES
    from gpsl.replica.trainer.state.built_values import read_built_values

    code, stored_digest = TASK_MODULES.get_code(task_name), read_built_values(decode_state(state)).code_digest
    if not code.has_digest(stored_digest):
        raise GpslError(
            f"Task code {stored_digest} has trained step {step:,}, but this host has {code.digest}, whose "
            "export_state_dict may convert the weights differently; restore that code, or pass --prefixed or "
            "--allow-changed-task"
        )


def _check_task_data(task_name: str, state: "EncodedState", step: int) -> None:
    from gpsl.model.state.codec import decode_state
    from gpsl.replica.trainer.state.built_values import read_built_values

    if names := read_built_values(decode_state(state)).list_changed_files(task_name):
        raise GpslError(
            f"the Task's file {names[0]} differs from the one that trained step {step:,}; restore it, or "
            "pass --prefixed or --allow-changed-task"
        )


async def fetch_state(
    operator: "Operator", run_prefix: str, step: int | None
) -> "tuple[PastRun, Checkpoint, StateWithParts]":
    from gpsl.deployment.operator import RequestFailedError
    from gpsl.protocol import operator_messages as api

    run = select_trained_run(await operator.call_leader(api.ListRuns(), api.RunList), run_prefix)
    checkpoint = _select_checkpoint(run, step)
    if step is None:
        with contextlib.suppress(RequestFailedError):  # It is a past run, or the leader's copy is corrupt.
            blob = await operator.call_leader(api.ReadLastState(run.run_id), api.Blob)
            assert blob.checkpoint
            return run, blob.checkpoint, blob.split_state(blob.checkpoint)
    return run, checkpoint, await operator.read_state(checkpoint)


def _find_best_step(operator: "Operator", run_prefix: str, metric: str) -> tuple[str, int]:
    """Return the run's id and the step of its best state. Of equal ones, the earliest kept one is best."""
    from gpsl.ledger.metric_goal import MetricGoal
    from gpsl.ledger.ranking import Ranking
    from gpsl.protocol import operator_messages as api

    goal = MetricGoal.parse(metric)
    run = select_trained_run(call_leader(operator, api.ListRuns(), api.RunList), run_prefix)
    kept_steps = {checkpoint.step for checkpoint in run.checkpoints}
    evaluations = {e.step: e for e in fetch_evaluations(operator, run.run_id, is_single_code=True)}
    candidates = [e for _, e in sorted(evaluations.items()) if goal.get_score(e) is not None]
    if not candidates:
        names = ", ".join({name: None for e in evaluations.values() for name in e.metrics}) or "none"
        raise GpslError(f"no checkpoint has a validation result for {goal.name!r}; the metrics are: {names}")
    partial_steps = [e.step for e in candidates if e.is_partial]
    if 0 < len(partial_steps) < len(candidates):
        candidates = [e for e in candidates if not e.is_partial]
        print_lines(
            "Skipped, because a client failed or did not answer in time: the results of steps "
            + "; ".join(f"{step:,}" for step in partial_steps),
            to_stderr=True,
        )

    ranking, first_index = Ranking(), 0
    for index, candidate in enumerate(candidates):  # Early stopping starts a new ranking at the same results.
        if ranking.is_incomparable(candidate):
            ranking, first_index = Ranking(), index
        ranking.add_evaluation(candidate, goal)
    if first_index:
        candidates = candidates[first_index:]
        print_lines(
            "Skipped, because skipped samples have changed the validation sets: the results before step "
            f"{candidates[0].step:,}",
            to_stderr=True,
        )

    def select_best(evaluations: "list[RecordEvaluation]") -> "RecordEvaluation":
        ranking = Ranking()
        best = [e for e in evaluations if ranking.add_evaluation(e, goal)][-1]
        kept = (e for e in evaluations if e.step >= best.step and e.step in kept_steps)
        return next((e for e in kept if goal.compute_improvement(e, best) == 0), best)

    best = select_best(candidates)
    if best.step not in kept_steps:
        kept_candidates = [e for e in candidates if e.step in kept_steps]
        kept = select_best(kept_candidates) if kept_candidates else None
        raise GpslError(
            f"step {best.step:,} had the best {goal.name}, {best.metrics[goal.name]:.4f}, but "
            f"training.keep_checkpoints = {run.settings.training.keep_checkpoints} has deleted it; "
            + (
                f"--step {kept.step} exports the best kept checkpoint, with {kept.metrics[goal.name]:.4f}"
                if kept
                else "no kept checkpoint has a result yet"
            )
        )
    print_lines(
        f"Of {len(candidates):,} evaluated checkpoints, step {best.step:,} has the best {goal.name}: "
        f"{best.metrics[goal.name]:.4f} on {best.sample_count:,} samples"
    )
    if best.missing_clients:
        print_lines(
            f"This result omits {len(best.missing_clients):,} clients. It was compared with the others on "
            "their common clients; see `gpsl run metrics --history`",
            to_stderr=True,
        )
    return run.run_id.hex(), best.step


def _select_checkpoint(run: "PastRun", step: int | None) -> "Checkpoint":
    if not run.checkpoints:
        raise GpslError(f"run {run.run_id.hex()} has no committed state yet")
    for checkpoint in reversed(run.checkpoints):
        if step in (None, checkpoint.step):
            return checkpoint
    steps = ", ".join(str(checkpoint.step) for checkpoint in run.checkpoints)
    raise GpslError(f"run {run.run_id.hex()} has no state for --step {step}; the kept steps are {steps}")
