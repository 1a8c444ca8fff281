"""The inventory round of a continued run with a row store, whose clients may never be online together.

Each answer is a ledger entry. It stands in for a client without a session, and any other is asked again.
"""

from typing import Any

import msgspec

from gpsl.ledger.commands import RecordRecount
from gpsl.protocol.client_messages import Inventory
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.proposer import Proposer


class Recount(InventoryRound):
    def __init__(self, proposer: Proposer, *arguments: Any) -> None:
        """`arguments` are those of `InventoryRound`."""
        assert proposer.proposed.run
        self._proposer, self._proposed_run = proposer, proposer.proposed.run
        self._adopted_clients: set[int] = set()
        super().__init__(*arguments)

    def adopt_recorded_answers(self) -> None:
        answers = self._proposed_run.recounts
        for client in sorted(self.missing_clients & answers.keys()):
            if client not in self._sessions:
                self._adopted_clients.add(client)
                super()._accept_answer(client, msgspec.msgpack.decode(answers[client], type=Inventory))

    def handle_session_opened(self, client: int) -> None:
        if client in self._adopted_clients:
            self._adopted_clients.remove(client)
            self.discard_inventory(client)
        super().handle_session_opened(client)

    def _accept_answer(self, client: int, inventory: Inventory) -> None:
        super()._accept_answer(client, inventory)
        answer = msgspec.msgpack.encode(msgspec.structs.replace(inventory, request_id=0))
        if answer != self._proposed_run.recounts.get(client):
            self._proposer.propose(RecordRecount(client, answer))
