"""Tells whether a client process spends most of its time waiting for the images of an `ImageDataset`."""

import time

MIN_LIMITING_SHARE = 0.5


class DecodingMeter:
    def __init__(self) -> None:
        self.waited_s, self._started_at = 0.0, time.monotonic()

    def finish_interval(self) -> bool | None:
        """Return whether decoding was the limit since the last call, or None if no image was loaded."""
        waited_s, elapsed_s = self.waited_s, time.monotonic() - self._started_at
        self.waited_s, self._started_at = 0.0, time.monotonic()
        return waited_s > MIN_LIMITING_SHARE * elapsed_s if waited_s else None


DECODING_METER = DecodingMeter()
