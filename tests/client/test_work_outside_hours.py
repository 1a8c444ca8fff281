"""A client's scheduled work ends with its hours."""

from unittest.mock import Mock

from gpsl.client.connection.protocol import VALIDATION_PRIORITY, ClientProtocol


def test_validation_ends_with_the_hours():
    client, chunks = ClientProtocol("clinic", environment := Mock(get_time=lambda: 0.0), Mock()), []
    client._schedule(VALIDATION_PRIORITY, (chunks.append(index) for index in range(9)), lambda: True)
    job = environment.schedule_job.call_args.args[1]
    next(job)
    client.set_availability(False)
    assert list(job) == [] and chunks == [0]
