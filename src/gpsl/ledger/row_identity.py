"""What all of a run's rows, inventories and validation uploads depend on.

The identity is derived from the state after every command, so no command has to be listed as changing it.
A stream's key adds the client, the epoch, the sample list and the weights.
"""

from typing import NamedTuple, Self

from msgspec.structs import replace

from gpsl.ledger.commands import Build
from gpsl.ledger.layout import Layout
from gpsl.ledger.run_state import RunState
from gpsl.settings import RunSettings


class RowIdentity(NamedTuple):
    run_id: bytes
    settings: RunSettings
    build: Build | None
    layout: Layout | None

    @classmethod
    def from_run(cls, run: RunState) -> Self:
        return cls(run.run_id, run.settings, run.build, run.row_layout)

    def has_same_task(self, previous: "RowIdentity") -> bool:
        """Compare the code, and every setting but the `[cluster]` table and the package's signature."""
        settings, former = self.settings, previous.settings
        if settings is former and self.build is previous.build:
            return True
        has_same_code = not (self.build and previous.build) or self.build.has_same_code(previous.build)
        digests = {item.package and item.package.digest for item in (settings, former)}
        has_same_settings = replace(settings, cluster=former.cluster, package=former.package) == former
        return has_same_code and has_same_settings and len(digests) == 1

    def has_same_rows(self, previous: "RowIdentity") -> bool:
        return (self.run_id, self.layout) == (previous.run_id, previous.layout) and self.has_same_task(
            previous
        )
