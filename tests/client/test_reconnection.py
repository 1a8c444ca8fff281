from unittest.mock import Mock

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.client.connection.upload_loss import BACKOFF_DURATION_S, UploadLossDetector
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


def measure_detection_s(detector, start_s):
    detector.begin_session()
    return next(index / 2 for index in range(100) if detector.record_probe(500, start_s + index / 2))


def test_timeout_for_lost_uploads_doubles_after_each_detection():
    detector = UploadLossDetector()
    start_times = 0.0, 100.0, 200.0, 300.0 + BACKOFF_DURATION_S
    assert [measure_detection_s(detector, start_s) for start_s in start_times] == [4, 8, 16, 4]


def test_probes_that_a_blocked_client_reads_late_are_no_upload_loss():
    detector = UploadLossDetector()
    assert not any(detector.record_probe(500, now) for now in [0.0, *[30.0] * 50, *[60.0] * 50])


def test_probes_with_a_growing_or_absent_byte_count_are_no_upload_loss():
    detector = UploadLossDetector()
    assert not any(detector.record_probe(index // 7, index / 2) for index in range(100))
    assert not any(detector.record_probe(None, 50 + index / 2) for index in range(100))
