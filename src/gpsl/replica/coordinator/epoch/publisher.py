"""Publishes the weights of a frozen client half while the first inventory round still awaits clients.

The initial state depends on the run's length, and so on every client's sample count. The client-side weights
normally do not. If they do, or anything here fails, the clients only upload their rows later.
"""

import math

from gpsl.ledger.commands import PublishWeights
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import PipelineSettings

PROVISIONAL_TOTAL_STEPS = 100_000
PUBLICATION_DELAY_S = 1.0
"""The delay after the first report. A round that completes meanwhile needs no provisional state."""


class WeightsPublisher:
    def __init__(self, proposer: Proposer, prepared: trainer.Prepared, environment: Environment) -> None:
        assert proposer.proposed.run
        self._run = run = proposer.proposed.run
        self._proposer = proposer
        self._environment = environment
        self._is_enabled = (
            bool(run.settings.training.max_prefetch_bytes) and not prepared.sizes.client_gradient_bytes
        )
        self._due_at = math.inf
        self._training_pass: int | None = None

    def request_weights(self, inventory: InventoryRound, now: float) -> None:
        """Call it on each tick while `inventory` awaits clients."""
        run = self._run
        if not self._is_enabled or self._training_pass or run.publication or run.initialization:
            return
        if inventory.get_majority_layout():
            self._due_at = min(self._due_at, now + PUBLICATION_DELAY_S)
            if now >= self._due_at:
                self._training_pass = next(self._proposer.ids)
                self._environment.send_to_trainer(
                    trainer.Initialize(
                        self._training_pass,
                        PipelineSettings(),
                        PROVISIONAL_TOTAL_STEPS,
                        run.initial_weights_digest,
                    )
                )

    def handle_initialized(self, reply: trainer.Initialized, inventory: InventoryRound | None) -> None:
        if reply.training_pass != self._training_pass:
            return
        self._training_pass = None
        if inventory and (layout := inventory.get_majority_layout()) and not self._run.initialization:
            # The median of all clients may be below that of the first ones by the same factor.
            margin = math.sqrt(self._run.settings.cluster.max_input_ratio)
            input_limit, label_limit = (limit and limit / margin for limit in inventory.compute_limits())
            client_count = len(inventory.inventories) + len(inventory.missing_clients)
            command = PublishWeights(reply.weights.digest, layout, input_limit, label_limit, client_count)
            self._proposer.propose(command, [reply.weights])
