"""A Task with validation sets, of which the last client's has wrong labels and so the highest loss."""

from tests.training.tasks import ClientDataset, ConfigurableTask


class ValidatedTask(ConfigurableTask):
    def load_validation_dataset(self, client):
        index = int(client.client_id)
        build_item = _build_mislabelled_item if index == 5 else self.variant.build_item
        return ClientDataset(100 + index, 40, build_item, False, ())


def _build_mislabelled_item(inputs, label):
    return inputs, (label + 1) % 4
