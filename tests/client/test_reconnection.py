from unittest.mock import Mock

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.protocol import client_messages as wire


def test_late_and_repeated_reconnection_requests_spare_the_new_connection():
    environment = Mock(get_silence_s=lambda _: 0.0)
    protocol = ClientProtocol("clinic", environment, Mock())
    environment.get_time.return_value = 100.0
    protocol.handle_connected(0)
    reconnection_counts = []
    for time, follower in [(100.4, 1), (110.0, 1), (110.2, 2), (120.0, 2)]:
        environment.get_time.return_value = time
        protocol.handle_message(follower, wire.Probe(unreachable_replica=0))
        reconnection_counts.append(environment.reconnect.call_count)
    assert reconnection_counts == [0, 1, 1, 2]
