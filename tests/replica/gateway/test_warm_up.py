from unittest.mock import Mock

from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.warm_up import MAX_EXCHANGES, WarmUpQueue


def test_each_remote_client_gets_padding_once_and_few_at_a_time():
    queue, peers = WarmUpQueue(), [Mock(is_silent=False) for _ in range(MAX_EXCHANGES + 3)]
    local_peer = Mock(flow=None, is_silent=False)

    def count_exchanges():
        return sum(peer.channel.send.call_count for peer in peers)

    for peer in (local_peer, *peers, *peers):
        queue.handle_message(peer, wire.PaddingRequest())
    assert count_exchanges() == MAX_EXCHANGES
    queue.handle_message(peers[0], *peers[0].channel.send.call_args.args)
    queue.remove_peer(peers[1])
    queue.handle_heartbeat_timer()
    assert count_exchanges() == MAX_EXCHANGES + 2
    queue.handle_heartbeat_timer()
    assert count_exchanges() == len(peers) and not local_peer.channel.send.called
