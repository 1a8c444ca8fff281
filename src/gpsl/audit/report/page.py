"""One self-contained HTML page for an auditor, with no scripts and no external resources."""

from collections import Counter, defaultdict
from datetime import UTC, datetime
from importlib import resources
from xml.etree.ElementTree import Element, tostring

from gpsl.audit.replay.history import History
from gpsl.audit.report.activity import create_activity_section, create_build_section, create_lead_section
from gpsl.audit.report.markup import create_details, create_element, create_note, create_table
from gpsl.audit.report.sampling import create_sampling_section
from gpsl.audit.report.training import (
    create_evaluation_section,
    create_history_section,
    create_progress_section,
    create_schedule_section,
    find_failovers,
)
from gpsl.audit.result import AuditResult, Drop, Status
from gpsl.deployment.packages.signing import compute_package_id

_CONTENT_POLICY = "default-src 'none'; style-src 'unsafe-inline'"


def render_report(result: AuditResult, history: History) -> str:
    sections = {
        "Promises": _create_verdicts(result),
        "Training": create_progress_section(history),
        "Schedule": create_schedule_section(history),
        "Slowest clinics": create_activity_section(history) + create_lead_section(history),
        "Sampling": create_sampling_section(result),
        "Validation history": create_history_section(history),
        "Validation by clinic size": create_evaluation_section(history),
        "Epochs": _create_epoch_section(result),
        "Drops": _create_drop_section(result),
        "Builds": create_build_section(history),
    }
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", http_equiv="Content-Security-Policy", content=_CONTENT_POLICY),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        create_element("title", f"gpsl audit of run {result.run_id[:12]}: {result.status}"),
        create_element("style", resources.files(__package__).joinpath("report.css").read_text("utf-8")),
    )
    body = create_element("body", _create_header(result, history))
    for title, content in sections.items():
        body.append(create_element("section", create_element("h2", title), *content))
    return "<!DOCTYPE html>\n" + tostring(
        create_element("html", head, body, lang="en"), "unicode", method="html"
    )


def _create_badge(status: Status) -> Element:
    return create_element("span", status, class_=f"badge {status}")


def _create_header(result: AuditResult, history: History) -> Element:
    facts = [f"Run {result.run_id}", result.progress]
    if history.commits:
        committed_at = datetime.fromtimestamp(history.commits[-1:]["time"][0], UTC)
        facts.append(f"last commit {committed_at:%Y-%m-%d %H:%M} UTC")
    facts.append(f"task {history.settings.training.task}")
    if package_id := compute_package_id(history.settings):
        facts.append(f"package {package_id}")
    facts.append("exact training" if history.is_exact else "approximate training")
    facts += result.recovery_losses
    if predecessor := history.predecessor:
        facts.append(f"before it, {predecessor.run}")
        if predecessor.learning_rate_factor != 1:
            facts.append(f"starts at {predecessor.learning_rate_factor:g} times the Task's learning rates")
    figures = {
        "committed steps": result.committed_steps,
        "samples used": result.committed_steps * result.batch_size,
        "clinics": len(history.client_names),
        "samples dropped": result.dropped_samples,
        "failovers": len(find_failovers(history)),
    }
    if history.schedule:
        figures["steps of staleness"] = history.schedule.max_staleness_steps
    tiles = [
        create_element("div", create_element("b", f"{value:,}"), label) for label, value in figures.items()
    ]
    return create_element(
        "header",
        create_element("h1", "Training audit", _create_badge(result.status)),
        create_note(" · ".join(facts)),
        create_element("div", *tiles, class_="tiles"),
    )


def _create_verdicts(result: AuditResult) -> list[Element]:
    elements = [
        create_element(
            "div",
            create_element("b", verdict.promise),
            _create_badge(verdict.status),
            create_element("span", verdict.statement),
            create_element("span", verdict.summary, class_="note"),
            create_element("ul", *(create_element("li", detail) for detail in verdict.details)),
            class_="verdict",
        )
        for verdict in result.verdicts
    ]
    if names := result.unverified_clients:
        summary = create_element("summary", f"Clinics with missing or incomplete records ({len(names):,})")
        elements.append(create_element("details", summary, create_note(", ".join(names))))
    return elements


def _create_epoch_section(result: AuditResult) -> list[Element]:
    table = create_table(
        [
            "Epoch",
            "State",
            "Clinics",
            "Absent",
            "Registered",
            "Used",
            "Dropped",
            "Remaining",
            "Lent to the previous epoch",
        ],
        [
            (
                epoch.epoch,
                "closed" if epoch.is_closed else "open",
                epoch.client_count,
                len(epoch.absent_clients),
                epoch.registered,
                epoch.used,
                epoch.dropped,
                epoch.registered - epoch.used - epoch.dropped,
                epoch.borrowed,
            )
            for epoch in result.epochs
        ],
        text_columns=(0, 1),
    )
    text = (
        "An epoch's last step is completed with the first samples of the next epoch, after the run's last "
        "epoch too. That extra epoch stays open."
    )
    return [table, create_note(text)]


def _create_drop_section(result: AuditResult) -> list[Element]:
    losses = [create_element("li", str(loss)) for loss in result.epoch_losses if not loss.is_complete]
    if not (result.drops or losses):
        return [create_note("No clinic departed and no sample was dropped.")]
    deciles = create_table(
        ["Size decile", *(str(decile.decile) for decile in result.deciles)],
        [
            ["Dropped samples", *(decile.dropped for decile in result.deciles)],
            ["Share of registered", *(f"{d.dropped / max(1, d.registered):.2%}" for d in result.deciles)],
        ],
    )
    membership_changes = [drop for drop in result.drops if drop.kind != "unreadable"]
    unreadable_drops = [drop for drop in result.drops if drop.kind == "unreadable"]
    elements = [deciles, create_element("ul", *losses)]
    if membership_changes:
        elements.append(
            create_details("Departures, deferrals and returns", _create_membership_table(membership_changes))
        )
    if unreadable_drops:
        title = "Unreadable samples, by clinic, epoch and error"
        elements.append(create_details(title, _create_unreadable_table(unreadable_drops)))
    return elements


def _create_membership_table(drops: list[Drop]) -> Element:
    return create_table(
        ["Clinic", "Event", "Reason", "Epoch", "After step", "Change of the pool"],
        [
            (
                drop.client,
                drop.kind,
                ": ".join(filter(None, [drop.reason.replace("_", " "), drop.detail])),
                "" if drop.epoch is None else drop.epoch,
                drop.step,
                f"{drop.sample_count if drop.kind == 'return' else -drop.sample_count:+,}",
            )
            for drop in drops
        ],
        text_columns=(0, 1, 2),
    )


def _create_unreadable_table(drops: list[Drop]) -> Element:
    """A row for each drop would make 30,000 rows of 0.1% corrupt files in 30 million. Largest rows first."""
    groups: defaultdict[tuple[str, int | None, str], Counter[int]] = defaultdict(Counter)
    for drop in drops:
        groups[drop.client, drop.epoch, drop.detail][drop.step] += drop.sample_count
    return create_table(
        ["Clinic", "Epoch", "Samples", "Error", "After steps (samples, if several)"],
        [
            (
                client,
                "" if epoch is None else epoch,
                counts.total(),
                detail,
                ", ".join(f"{step}" if count == 1 else f"{step} ({count})" for step, count in counts.items()),
            )
            for (client, epoch, detail), counts in sorted(groups.items(), key=lambda item: -item[1].total())
        ],
        text_columns=(0, 3, 4),
    )
