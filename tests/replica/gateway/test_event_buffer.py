from unittest.mock import Mock

import pytest

from gpsl.replica.gateway.event_buffer import MAX_RESULT_DELAY_S, EventBuffer
from gpsl.replica.messages import gateway_messages as local

RESULTS = [local.BackwardResult(client, 1, 7) for client in range(3)]


@pytest.mark.parametrize(
    ("last_events", "is_delayed"),
    [
        ([], True),
        ([RESULTS[2]], False),
        ([local.SessionClosed(2)], False),
        ([local.BackwardResult(0, 1, 8)], False),
    ],
)
def test_results_wait_only_for_the_rest_of_their_batch(last_events, is_delayed):
    loop, messages, events = Mock(), [], [*RESULTS[:2], *last_events]
    buffer = EventBuffer(messages.append, loop)
    buffer.expect_results(local.BackwardBatch(1, 7, [0, 1, 2], 0, None, [0, 1, 2], 1, None))
    for event in events:
        buffer.add_event(event)
    ((delay_s, flush_events),) = (call.args for call in loop.call_later.call_args_list)
    assert delay_s == MAX_RESULT_DELAY_S
    assert loop.call_soon.call_count == loop.call_later.return_value.cancel.call_count == 1 - is_delayed
    flush_events()
    assert messages == [local.GatewayEvents(events)]
