import numpy as np
import pytest

from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.workload import NetworkSettings, PopulationSettings, StallSettings, Workload


def build_links(client_count, **tables):
    workload = Workload(population=PopulationSettings(client_count, 10**6), **tables)
    return build_link_profiles(workload, build_population(workload.population, seed=1))


def test_default_link_has_no_delay_limit_or_stall():
    (link,) = build_links(1)
    assert (link.one_way_delay_s, link.bytes_per_s, link.get_resume_time(5.0)) == (0, None, 5.0)


def test_network_values_are_drawn_per_client():
    links = build_links(500, network=NetworkSettings([10, 80], 8))
    delays_s = [link.one_way_delay_s for link in links]
    assert 0.005 <= min(delays_s) < 0.006 and 0.039 < max(delays_s) <= 0.040
    assert {link.bytes_per_s for link in links} == {1e6}


@pytest.mark.parametrize("sigma", [0, 1])
@pytest.mark.parametrize("time_s", [0.0, 20.0])
def test_stalls_are_stationary_from_time_zero(sigma, time_s):
    links = build_links(6000, stalls=(StallSettings("all", 0.4, 500, sigma, 2000),))
    waits_s = np.array([link.get_resume_time(time_s) - time_s for link in links])
    durations_s = np.minimum(np.random.default_rng(0).lognormal(np.log(0.5), sigma, 200_000), 2)
    expected_residual_s = (durations_s**2).mean() / (2 * durations_s.mean())
    assert (waits_s > 0).mean() == pytest.approx(0.4, abs=0.025)
    assert waits_s[waits_s > 0].mean() == pytest.approx(expected_residual_s, rel=0.07)
    assert waits_s.max() <= 2


def test_tables_combine_independently_of_the_query_order():
    stalls = (StallSettings([0], 0.3, 100), StallSettings([0], 0.5, 300))
    times_s = np.random.default_rng(0).uniform(0, 3000, 10_000).tolist()
    link, unselected_link = build_links(2, stalls=stalls)
    resume_times_s = {time_s: link.get_resume_time(time_s) for time_s in times_s}
    rebuilt_link, _ = build_links(2, stalls=stalls)
    assert resume_times_s == {time_s: rebuilt_link.get_resume_time(time_s) for time_s in sorted(times_s)}
    assert all(link.get_resume_time(time_s) == time_s for time_s in resume_times_s.values())
    running_fraction = np.mean([time_s == resume_s for time_s, resume_s in resume_times_s.items()])
    assert running_fraction == pytest.approx(0.7 * 0.5, abs=0.03)
    assert all(unselected_link.get_resume_time(time_s) == time_s for time_s in times_s)
