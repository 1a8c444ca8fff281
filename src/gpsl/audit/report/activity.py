"""The report's sections on the clinics' speed and traffic, and on the leaders' builds."""

from xml.etree.ElementTree import Element

from gpsl.audit.replay.history import History
from gpsl.audit.report.markup import create_details, create_note, create_table
from gpsl.ledger.commands import rank_activities

_OPEN_ROW_COUNT = 10
_HEADERS = ["Clinic", "Samples", "Waited for (s)", "Share of the wait", "Uploaded (MB)", "Downloaded (MB)"]


def create_activity_section(history: History) -> list[Element]:
    if not history.activities:
        return [create_note("The ledger has no waiting times for this run.")]
    total_s = sum(activity.waited_s for activity in history.activities.values())
    rows: list[tuple[str | int, ...]] = [
        (
            history.client_names[client],
            int(history.client_sizes[client]),
            f"{activity.waited_s:,.1f}",
            f"{activity.waited_s / (total_s or 1):.1%}",
            f"{activity.uploaded_bytes / 1e6:,.1f}",
            f"{activity.downloaded_bytes / 1e6:,.1f}",
        )
        for client, activity in rank_activities(history.activities)
    ]
    elements = [
        create_note(f"The trainer was idle for {total_s:,.1f} s while a commit lacked a clinic's reply."),
        create_table(_HEADERS, rows[:_OPEN_ROW_COUNT]),
    ]
    if other_rows := rows[_OPEN_ROW_COUNT:]:
        elements.append(create_details("The other clinics", create_table(_HEADERS, other_rows)))
    return elements


def create_lead_section(history: History) -> list[Element]:
    """Return nothing for a run whose clients have never uploaded ahead."""
    rows: list[tuple[str | int, ...]] = [
        (
            lead.step,
            lead.min_lead_steps,
            lead.mean_lead_steps,
            ", ".join(history.client_names[client] for client in lead.limiting_clients),
        )
        for lead in history.leads
    ]
    headers = ["Up to step", "Least lead (steps)", "Mean lead (steps)", "Limited most often by"]
    table = create_table(headers, rows, text_columns=(3,))
    return [create_details("The lead of the stored rows", table)] if rows else []


def create_build_section(history: History) -> list[Element]:
    if not history.builds:
        return [create_note("The ledger has no builds for this run.")]
    rows: list[tuple[str | int, ...]] = [
        (record.step, record.replica_id, str(record.build)) for record in history.builds
    ]
    return [
        create_table(["After step", "Leader", "Build"], rows, text_columns=(2,)),
        create_note("The weights can be reproduced bit for bit only with the same builds at the same steps."),
    ]
