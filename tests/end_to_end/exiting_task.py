"""A Task that ends its process in the method that the file at `method_path` names."""

import os
from pathlib import Path

from tests.training.tasks import ConfigurableTask

TASK_NAME = "tests.end_to_end.exiting_task:ExitingTask"


class ExitingTask(ConfigurableTask):
    def build_server_model(self):
        self.exit_on_request("build_server_model")
        return super().build_server_model()

    def compute_loss(self, outputs, labels):
        self.exit_on_request("compute_loss")
        return super().compute_loss(outputs, labels)

    def exit_on_request(self, method_name):
        if Path(self.config["method_path"]).read_text() == method_name:
            os._exit(7)
