"""A training run that is deleted from the queue does not bar the continuation of an earlier one."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.cli import run_list
from gpsl.cli.run_package import record_signing_time, renew_package
from gpsl.deployment.packages.signing import sign_package
from gpsl.deployment.provision import provision_cluster
from gpsl.errors import GpslError
from gpsl.ledger.state import PastRun
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings
from gpsl.transport.signatures import Signer
from gpsl.transport.tls import Credentials
from tests.consensus.replica_sets import build_addresses


def test_only_the_deletion_of_every_later_run_permits_the_renewal(tmp_path, monkeypatch):
    provision_cluster(tmp_path / "bundles", build_addresses("a"), ["North"], "task:Task", 400)
    signer = Signer(Credentials.from_directory(bundle := tmp_path / "bundles/operator"))
    runs = []
    for index, name in enumerate(["trained", "second", "third"], 1):
        settings = sign_package(replace(RunSettings(), name=name), b"archive", None, signer, index)
        runs.append(PastRun(bytes([index]) * 16, settings, 0, [], None))
        record_signing_time(runs[-1].run_id, settings, bundle)
    listed_runs = api.RunList(runs[:1], runs[1:])
    monkeypatch.setattr(run_list, "load_operator", Mock())
    monkeypatch.setattr(run_list, "call_leader", lambda *_: listed_runs)
    for name in ("third", "second"):
        with pytest.raises(GpslError, match="suspect the leader"):
            renew_package(runs[0].settings, bundle, listed_runs)
        run_list.delete_run(run_prefix=name, bundle=bundle)
    assert renew_package(runs[0].settings, bundle, listed_runs).signed_at_ms > 3
