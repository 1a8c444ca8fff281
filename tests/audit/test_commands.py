"""`gpsl audit` and `gpsl report`."""

import json
import shutil
from html.parser import HTMLParser
from unittest import mock

import msgspec
import numpy as np
import pytest
import typer
from typer.testing import CliRunner

from gpsl.cli.audit import run_audit, write_report
from gpsl.client.datasets.sample_list import compute_list_digest, save_sample_ids
from gpsl.client.records import write_previous_run_id
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.chain import LINK_BYTES
from gpsl.sampling import iterate_batches
from tests.audit.recorded_run import RecordedRun

COUNTS = [200, 30, 70]
MARKUP = "<script>alert('x')&"


def invoke_command(*arguments):
    app = typer.Typer()
    app.command("audit")(run_audit)
    app.command("report")(write_report)
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.attributes, self.text = set(), [], ""
        self.feed(path.read_text("utf-8"))

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.attributes += attributes

    def handle_data(self, data):
        self.text += data + "\n"


def render_page(run, directory):
    run.write_files(directory)
    assert invoke_command("report", directory, "--output", directory / "report.html").exit_code == 0
    return Page(directory / "report.html")


def look_up_sample(directory, sample_id, *options):
    records = directory / "records" / "clinic-1"
    return invoke_command(
        "audit", "--sample-id", sample_id, "--state-dir", directory, "--records", records, *options
    )


def get_expected_uses(index):
    return [
        (step, int(batch.epochs[row]))
        for step, batch in enumerate(iterate_batches(COUNTS, 16, epochs=2), 1)
        for row in np.flatnonzero((batch.clients == 1) & (batch.indices == index))
    ]


def test_exit_code_is_zero_only_if_the_audit_passes(tmp_path):
    RecordedRun(COUNTS, 16).commit_windows().write_files(tmp_path)
    outcome = invoke_command("audit", tmp_path)
    assert outcome.exit_code == 0 and outcome.output.startswith("Audit passed")
    shutil.rmtree(tmp_path / "records" / "clinic-2")
    outcome = invoke_command("audit", tmp_path, "--json")
    assert outcome.exit_code == 1 and json.loads(outcome.output)["unverified_clients"] == ["clinic-2"]


def test_run_id_that_is_not_hexadecimal_is_refused(tmp_path):
    RecordedRun(COUNTS, 16).write_files(tmp_path)
    with pytest.raises(GpslError, match="the ledger has no run xyz"):
        invoke_command("audit", tmp_path, "--run-id", "xyz")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["audit"], "either the output directory"),
        (["audit", ".", "--bundle", "."], "either the output directory"),
        (["audit", "."], "cannot read the ledger"),
        (["audit", ".", "--records", "missing"], "--records missing is not a directory"),
        (["audit", "--sample-id", "7"], "--sample-id and --state-dir go together"),
        (["audit", "--sample-id", "7", "--state-dir", "."], "cannot read records"),
        (["report", ".", "--output", "missing/report.html"], "in an existing directory"),
    ],
)
def test_bad_input_names_the_cause(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(GpslError, match=message):
        invoke_command(*arguments)


def test_report_groups_a_clinics_unreadable_samples_below_the_departures(tmp_path):
    run = RecordedRun(COUNTS, 16)
    run.drop_samples(1, [20])
    run.commit_windows(1).drop_samples(1, [21, 22])
    run.depart_client(2)
    drops = render_page(run.commit_windows(), tmp_path).text.partition(
        "Departures, deferrals and returns (2)"
    )[2]
    assert drops.partition("Builds\n")[0].endswith("clinic-1\n0\n3\nOSError\n0, 4 (2)\n")


def test_lookup_by_dataset_index_ignores_obsolete_attempts(tmp_path):
    run = RecordedRun(COUNTS, 16, epochs=2).commit_windows()
    run.records[1] += [msgspec.structs.replace(r, attempt=0, completed_steps=99) for r in run.records[1]]
    run.write_files(tmp_path)
    uses = json.loads(look_up_sample(tmp_path, 7, "--json").output)["uses"]
    assert [(use["step"], use["epoch"]) for use in uses] == get_expected_uses(7)
    assert look_up_sample(tmp_path, 30).exit_code == 1
    assert "no sample list is saved" in look_up_sample(tmp_path, "a.png").output


def test_lookup_by_sample_id_reads_the_saved_list(tmp_path):
    run = RecordedRun(COUNTS, 16, epochs=2).commit_windows()
    ids = [f"image-{row:02d}.png" for row in range(30)]
    save_sample_ids(tmp_path / "sample-lists", digest := compute_list_digest(ids, b""), ids, b"")
    for record in run.records[1]:
        record.segments = [(epoch, digest, row_count) for epoch, _, row_count in record.segments]
    run.write_files(tmp_path)
    outcome = look_up_sample(tmp_path, "image-07.png")
    assert outcome.exit_code == 0
    assert outcome.output.splitlines() == [
        f"sample 'image-07.png' was used in run {run.run_id.hex()}, epoch {epoch}, step {step}"
        for step, epoch in get_expected_uses(7)
    ]
    assert "no saved sample list has that id" in look_up_sample(tmp_path, "07.png").output
    for spelling in (".\\image-07.png", "/srv/data/image-07.png", "IMAGE-07.PNG"):
        outcome = look_up_sample(tmp_path, spelling)
        assert outcome.exit_code == 1 and outcome.output.endswith("did you mean 'image-07.png'?\n")
    assert look_up_sample(tmp_path, 7).exit_code == 1

    run.chains[1] = run.links[:LINK_BYTES]
    run.write_files(tmp_path)
    outcome = look_up_sample(tmp_path, "image-07.png")
    assert outcome.exit_code == 3 and "has not seen the commit" in outcome.output


def test_report_is_self_contained_and_keeps_user_text_as_text(tmp_path):
    run = RecordedRun(COUNTS, 16, names=["a", MARKUP, "c"]).commit_windows(2)
    run.term += 1
    run.drop_samples(1, [29], f"detail {MARKUP}")
    run.commit_windows()
    clients = [
        commands.ClientMetrics(client, 9, {MARKUP: value})
        for client, value in enumerate([0.5, 0.625, np.nan])
    ]
    run.append(commands.RecordEvaluation(19, 27, {MARKUP: 0.6}, clients, []))
    page = render_page(run, tmp_path)
    assert "script" not in page.tags and {"src", "href"}.isdisjoint(dict(page.attributes))
    assert page.attributes.count(("class", "badge passed")) == 6
    assert page.attributes.count(("class", "marker")) == 2
    for text in ("Failover after step 8", f"detail {MARKUP}", f"{MARKUP}: 0.625", "Classes (3)"):
        assert text in page.text


def test_report_without_records_shows_the_ledger_as_unverified(tmp_path):
    run = RecordedRun(COUNTS, 16).commit_windows()
    run.records.clear()
    page = render_page(run, tmp_path)
    assert page.attributes.count(("class", "badge unverified")) == 6
    assert "Training loss" in page.text and "clinic-0, clinic-1, clinic-2" in page.text


@pytest.mark.parametrize(("counts", "window_count"), [([1], 0), ([1], 1), ([0, 5000], 2)])
def test_report_of_a_degenerate_run_has_finite_coordinates(tmp_path, counts, window_count):
    page = render_page(RecordedRun(counts, 1).commit_windows(window_count), tmp_path)
    assert "Promises" in page.text
    assert not any("nan" in value or "inf" in value for _, value in page.attributes)


@pytest.mark.parametrize("is_ledger_restored", [True, False], ids=["restored", "training continues"])
def test_live_ledger_must_have_the_commits_that_clients_saw_before_the_audit(tmp_path, is_ledger_restored):
    run = RecordedRun(COUNTS, 16).commit_windows(1)
    entries = list(run.entries)
    run.commit_windows(2 if is_ledger_restored else 0).write_files(tmp_path)

    def read_ledger():
        run.commit_windows(1).write_files(tmp_path)
        return entries

    with mock.patch("gpsl.cli.audit.load_operator", return_value=mock.Mock(iterate_ledger=read_ledger)):
        outcome = invoke_command("audit", "--bundle", tmp_path, "--records", tmp_path / "records")
    assert outcome.exit_code == is_ledger_restored, outcome.output
    assert ("saw 2 commits that the cluster's ledger lacks" in outcome.output) == is_ledger_restored


def audit_live_ledger(directory, entries, during_read=lambda: None, options=()):
    def read_ledger():
        during_read()
        return entries

    with mock.patch("gpsl.cli.audit.load_operator", return_value=mock.Mock(iterate_ledger=read_ledger)):
        return invoke_command("audit", "--bundle", directory, "--records", directory / "records", *options)


def start_evaluation(run, run_id):
    run.append(commands.StartRun(run_id, run.state.settings.disable_training(), None))


@pytest.mark.parametrize("case", ["lost", "in ledger", "other cluster", "started during audit"])
def test_live_ledger_must_have_the_next_run_that_clients_saw_before_the_audit(tmp_path, case):
    first = RecordedRun(COUNTS, 16).commit_windows()
    first.write_files(tmp_path)
    second = RecordedRun(COUNTS, 16, previous=first).commit_windows()
    third = RecordedRun(COUNTS, 16, previous=second).commit_windows(1)

    def write_later_runs():
        second.write_files(tmp_path)
        third.write_files(tmp_path)
        previous_run_id = bytes(16) if case == "other cluster" else first.run_id
        write_previous_run_id(second.get_run_directory(tmp_path, 0), previous_run_id)
        write_previous_run_id(third.get_run_directory(tmp_path, 1), second.run_id)

    if case != "started during audit":
        write_later_runs()
    entries, options = (
        (third.entries, ["--run-id", first.run_id.hex()]) if case == "in ledger" else (first.entries, [])
    )
    outcome = audit_live_ledger(tmp_path, entries, write_later_runs, options)
    status = {"lost": "failed", "other cluster": "unverified"}.get(case, "passed")
    assert outcome.output.startswith(f"Audit {status}") and outcome.exit_code == (status != "passed")
    for run in (second, third):
        assert (f"the next run {run.run_id.hex()}" in outcome.output) == (case == "lost")


@pytest.mark.parametrize("has_chain", [True, False])
@pytest.mark.parametrize("successor", ["evaluation", "training"])
def test_lost_run_is_found_after_another_has_started(tmp_path, successor, has_chain):
    run = RecordedRun(COUNTS, 16).commit_windows()
    run.write_files(tmp_path)
    lost_directory = run.get_run_directory(tmp_path, 0).with_name("abcd")
    shutil.copytree(run.get_run_directory(tmp_path, 0), lost_directory)
    write_previous_run_id(lost_directory, run.run_id)
    if not has_chain:
        (lost_directory / "chain").unlink()
    if successor == "evaluation":
        start_evaluation(run, b"evaluation")
    else:
        (run := RecordedRun(COUNTS, 16, previous=run).commit_windows()).write_files(tmp_path)
    outcome = audit_live_ledger(tmp_path, run.entries)
    assert outcome.output.startswith("Audit failed" if has_chain else "Audit unverified")
    assert "run abcd, which the cluster's ledger lacks" in outcome.output


@pytest.mark.parametrize("is_continuation_lost", [True, False])
def test_finished_run_may_be_continued_during_the_audit(tmp_path, is_continuation_lost):
    run = RecordedRun(COUNTS, 16, max_steps=8).commit_windows()
    entries = list(run.entries)
    run.write_files(tmp_path)
    run.append(commands.ContinueRun(b"id", 1, 16, 16, 1.0, False))
    run.training = run.state.settings.training
    run.commit_windows()
    if is_continuation_lost:
        run.write_files(tmp_path)
    outcome = audit_live_ledger(tmp_path, entries, lambda: run.write_files(tmp_path))
    assert outcome.exit_code == is_continuation_lost, outcome.output
    assert ("saw 2 commits that the cluster's ledger lacks" in outcome.output) == is_continuation_lost
