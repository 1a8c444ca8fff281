"""When helper threads share a burst. `instruction_checks.py` compares the results of native bursts."""

from gpsl.replica.trainer.cpu.native_burst import TilePolicy


def measure_tiled_share(policy, tiled_s, burst_count=1000):
    """A step takes 1 s on one thread."""
    tiled_count = 0
    for _ in range(burst_count):
        tiled_count += policy.is_tiled
        policy.add_burst(tiled_s if policy.is_tiled else 1.0)
    return tiled_count / burst_count


def test_tiles_are_used_while_they_are_faster():
    policy = TilePolicy(has_tiles=True)
    assert measure_tiled_share(policy, 0.6) > 0.9
    assert 0 < measure_tiled_share(policy, 3.0) < 0.02
    assert measure_tiled_share(policy, 0.6) > 0.8
    assert measure_tiled_share(policy, 1.0) < 0.3


def test_program_without_tiles_stays_on_one_thread():
    assert measure_tiled_share(TilePolicy(has_tiles=False), 0.1, 100_000) == 0
