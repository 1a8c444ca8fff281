"""Open bugs in the handling of Tasks. README.md lists them."""

import pytest
from torch import nn

import gpsl
from gpsl.model.loading import compute_fingerprint
from tests.training.tasks import CUT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fingerprint depends on the layers' order")
def test_client_half_in_the_layer_order_of_an_earlier_release_keeps_its_fingerprint():
    """Release 0.2.0 registered a layer first if `forward` read its dtype before the other layers ran."""
    client, _ = gpsl.split_model(nn.Sequential(*(nn.Linear(CUT, CUT) for _ in range(3))), "1")
    fingerprint = compute_fingerprint("task", client)
    client._modules["0"] = client._modules.pop("0")
    assert compute_fingerprint("task", client) == fingerprint
