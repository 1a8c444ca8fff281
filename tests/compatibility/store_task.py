"""The Task of the run with a row store that 0.5.0 stored. Its ledger holds a digest of this code."""

from tests.compatibility.frozen_task import TaskWithIds


class StoreTask(TaskWithIds):
    def build_client_model(self):
        return super().build_client_model()[:2].requires_grad_(False)
