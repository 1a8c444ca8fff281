"""A Task with validation sets, of which the last client's has wrong labels and so the highest loss."""

from pathlib import Path

from tests.training.tasks import ClientDataset, ConfigurableTask


class ValidatedTask(ConfigurableTask):
    def load_validation_dataset(self, client):
        """The file at `outage_path`, if any, holds the count of the last client's unreadable samples."""
        if (index := int(client.client_id)) < 5:
            return ClientDataset(100 + index, 40, self.variant.build_item, False, ())
        path = self.config.get("outage_path")
        unreadable_indices = range(int(Path(path).read_text()) if path else 0)
        return ClientDataset(100 + index, 40, _build_mislabelled_item, False, unreadable_indices)


def _build_mislabelled_item(inputs, label):
    return inputs, (label + 1) % 4
