"""Unpaced uploads fill the queue of the leader's link, and the followers' replies wait behind them."""

import pytest

from gpsl.protocol.client_messages import needs_pacing

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="pacing starts at 32 clients")


@pytest.mark.parametrize("client_count", [pytest.param(5, marks=OPEN_BUG), 32])
def test_uploads_of_a_few_clients_that_fill_a_slow_link_are_paced(client_count):
    assert needs_pacing(client_count, 80 * 2**20)
