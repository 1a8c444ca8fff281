"""A `ClientWorker` with the part of the ledger that its validation depends on."""

import shutil
from types import SimpleNamespace

from msgspec.structs import replace

from gpsl.client.worker import ClientWorker
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.epoch.inventory import build_allocation
from tests.client.test_sample_identity import get_numbers
from tests.client.test_worker import WEIGHTS, create_work, finish_job, start_worker


class Clinic:
    """Each epoch is one step. A sample's label is its number, from which `trained` is recorded."""

    def __init__(self, directory, load_datasets=None):
        self.directory, self.state_directory = directory, directory / "state"
        self.load_datasets = load_datasets or (lambda: self.datasets)
        self.salt, self.summary, self.trained = b"secret", b"", set()
        self.run_index, self.is_evaluation, self.past_summaries = -1, False, {}
        self.has_export_sources = True
        self.start_run()

    def start_run(self, has_initial_weights=False, is_evaluation=False, source_index=None):
        """`source_index` is the run whose export an evaluation validates."""
        if not self.is_evaluation:
            self.past_summaries[self.run_index] = self.summary
        self.summary = self.past_summaries.get(source_index) or self.past_summaries[max(self.past_summaries)]
        self.is_evaluation, self.source_index = is_evaluation, source_index
        self.run_index, self.has_initial_weights = self.run_index + 1, has_initial_weights
        self.step, self.allocation = 0, None
        self.trained = self.trained if has_initial_weights else set()
        self.restart_client()

    def restart_client(self):
        source = start_worker(
            self.directory,
            epochs=100,
            load_dataset=lambda _: self.load_datasets()[0],
            load_validation_dataset=lambda _: self.load_datasets()[1],
        )._source
        source.engine.is_model_checked = True
        if self.is_evaluation:
            source_id = b"" if self.source_index is None else bytes([self.source_index] * 16)
            source.engine.settings = replace(
                source.engine.settings.disable_training(), weights_run_id=source_id
            )
        run = wire.Announcement(1, bytes([self.run_index] * 16), source.engine.settings, 0, 0)
        directories = self.state_directory, self.state_directory / "records"
        self.worker = ClientWorker(source.engine, run, source.context, *directories, self.salt, False)

    def replace_host(self, salt=None):
        shutil.rmtree(self.state_directory)
        self.salt = salt or self.salt
        self.restart_client()

    def build_context(self, step):
        return wire.SplitContext(
            step, self.summary, self.has_initial_weights, has_export_sources=self.has_export_sources
        )

    def take_inventory(self):
        context = self.build_context(self.step)
        self.request_id = getattr(self, "request_id", 0) + 1
        request = wire.InventoryRequest(self.request_id, self.step, self.allocation, [], context)
        return self.worker.take_inventory(request)

    def open_epoch(self, *datasets):
        if datasets:
            self.datasets = datasets
        inventory, run = self.take_inventory(), SimpleNamespace(accepted_input_clients=())
        self.allocation = build_allocation(run, 0, self.step, inventory, 0, None, None)
        self.summary = inventory.split_summary

    def request_rows(self, attempt=1):
        job = create_work(self.allocation, range(self.allocation.sample_count))
        job.request.spec = wire.WindowSpec(attempt, self.step, self.step, 0, bytes(32))
        return get_numbers(finish_job(self.worker.run_forward(job)))

    def commit_step(self):
        self.trained.update(self.request_rows(attempt=2))
        self.step += 1

    def run_epoch(self, *datasets):
        self.open_epoch(*datasets)
        self.commit_step()
        return self.run_evaluation()

    def run_evaluation(self, *datasets, step=None):
        """Return the sorted numbers of the validated samples. Without `step`, none may have been trained."""
        if datasets:
            self.datasets = datasets
        context = self.build_context(step or self.step)
        numbers, self.skipped_count, first_row = [], 0, 0
        while first_row == 0 or first_row < self.reply.total_rows:
            request = wire.ValidationRequest(1, 0, WEIGHTS, first_row, 70, split_context=context)
            self.reply = finish_job(self.worker.run_validation(request))
            numbers += get_numbers(self.reply)
            self.skipped_count += self.reply.skipped_count
            first_row += 70
        assert step or self.trained.isdisjoint(numbers)
        return sorted(numbers)
