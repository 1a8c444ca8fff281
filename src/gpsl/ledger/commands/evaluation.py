"""The result of an evaluation, as the ledger stores it."""

import msgspec

from gpsl.ledger.commands.base import BaseCommand


class ClientMetrics(msgspec.Struct, frozen=True):
    client: int
    sample_count: int
    metrics: dict[str, float]


class RecordEvaluation(BaseCommand, frozen=True, tag="RecordEvaluation"):
    step: int
    sample_count: int
    metrics: dict[str, float]
    clients: list[ClientMetrics]
    missing_clients: list[int]
    error: str = ""
    unreadable_samples: dict[int, int] = {}
    """The count of unreadable validation samples, by client. Optional in both formats."""
    is_partial: bool = False
    """Whether `missing_clients` has a client that had not departed, but failed or did not answer in time."""
    non_finite_metrics: list[str] = []
    """The names that `metrics` lacks because the value is NaN or infinite."""
    is_compared_by_client: bool = False
    """False before format 4, whose early stopping compared the pooled values even of different clients."""
    is_ranked: bool = False
    """False before format 5, whose early stopping compared it only with the best one so far."""
    skipped_samples: dict[int, int] = {}
    """By client, the count of validation samples that are left out because they may have been trained on."""
    samples_digest: bytes = b""
    """Names a `gpsl.ledger.sample_results` blob, which the run's next evaluation or its deletion releases."""
    samples_problem: str = ""
    """Why there is no such blob, although the evaluation is of the last committed step."""


class DeleteSampleResults(BaseCommand, frozen=True, tag="DeleteSampleResults"):
    """Releases the per-sample results that `ClusterState.withdrawn_results` names."""
