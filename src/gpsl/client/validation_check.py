"""Finds out before training whether an evaluation could use a client's validation dataset."""

import logging

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_errors import describe_kind
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.errors import GpslError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors

logger = logging.getLogger(__name__)


class ValidationCheck:
    def __init__(self, source: DatasetSource) -> None:
        self._source = source
        self._problem = ""

    def find_problem(self, training_layout: Layout | None, is_first_epoch: bool) -> str:
        """Return a text for the leader, which names no file. Later epochs only repeat a failed check."""
        if self._source.has_validation and (is_first_epoch or self._problem):
            problem, detail = self._check_dataset(training_layout)
            if problem and problem != self._problem:
                logger.warning("an evaluation will lack this client: %s", detail or problem)
            self._problem = problem
        return self._problem

    def _check_dataset(self, training_layout: Layout | None) -> tuple[str, str]:
        """Return the problem, and any longer description for the client's own log."""
        try:
            with convert_task_errors("load_validation_dataset"):
                if (dataset := self._source.load_validation_dataset()) is None:
                    return "", ""
                loader = SampleLoader(dataset, self._source.engine)
        except (GpslError, OSError) as error:
            kind = describe_kind(error.__cause__ or error)
            return f"its validation dataset does not load ({kind}); see the client's log", str(error)
        if (layout := loader.layout) is None:
            return (
                f"its validation dataset {'has no readable sample' if loader.row_count else 'is empty'}",
                "",
            )
        if training_layout and not training_layout.accepts_validation_layout(layout):
            return f"its validation samples have {layout}, but its training samples {training_layout}", ""
        return "", ""
