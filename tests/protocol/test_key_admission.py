"""A gateway refuses a masking key from which a neighbor could derive no mask."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.messages import gateway_messages as local
from gpsl.settings import RunSettings
from gpsl.transport.key_agreement import KeyAgreement, is_valid_masking_key
from gpsl.transport.tls import Identity
from tests.ledger.chains import RUN_ID, build_chain
from tests.protocol.test_masking import issue_credentials, start_masker
from tests.replica.gateway.test_gateway import EXPIRES_AT, LINK_COUNT, TERM, RecordingChannel, build_join
from tests.simulations.cluster.model import FINGERPRINT


@pytest.mark.parametrize("defect", [None, "truncated signature", "other run", "point of small order"])
def test_only_a_usable_masking_key_opens_a_session(tmp_path, monkeypatch, defect):
    if defect == "point of small order":
        private_key = Mock(public_key=lambda: Mock(public_bytes_raw=lambda: bytes(32)))
        monkeypatch.setattr(KeyAgreement, "_load_private_key", lambda *_: private_key)
    key = start_masker(
        issue_credentials(tmp_path), tmp_path, b"" if defect == "other run" else RUN_ID
    ).own_key
    if defect == "truncated signature":
        key = replace(key, signature=key.signature[:-1])
    events = []
    gateway = Gateway(events.append, lambda _: build_chain(LINK_COUNT), None, None, is_valid_masking_key)
    gateway.handle_command(local.Roster([ClientEntry("0", [1])], 300.0))
    gateway.handle_command(local.Leadership(TERM, RUN_ID, RunSettings(), FINGERPRINT, LINK_COUNT))
    peer = gateway.add_peer(Identity("client", "0", 1), key.certificate, EXPIRES_AT, RecordingChannel())
    for message in (wire.HELLO, build_join(masking_key=key)):
        gateway.handle_peer_message(peer, message)
    assert (local.SessionOpened in map(type, events)) == (defect is None)
    assert defect is None or "masking key is invalid" in events[-1].event.detail
