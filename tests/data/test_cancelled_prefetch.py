"""A dataset that was copied during a prefetch still refers to the prefetcher after its cancellation."""

from gpsl.data.prefetch import Prefetcher


def test_cancelled_prefetcher_returns_no_future():
    prefetcher = Prefetcher(str, range(100))
    prefetcher.cancel_futures()
    assert not any(map(prefetcher.pop_future, range(100)))
