from gpsl.simulation.progress import format_rate


def test_low_rate_is_not_rounded_to_zero():
    assert [format_rate(rate) for rate in (0.0123, 1234.56)] == ["0.012 steps/s", "1,234.6 steps/s"]
