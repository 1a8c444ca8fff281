from datetime import UTC, datetime

import pytest

from gpsl.errors import ConfigurationError
from gpsl.training_hours import TrainingHours, check_hours, have_overlap

NIGHTS_AND_WEEKENDS = "Mon-Fri 19:00-06:30, sat-SUN 0:00 - 24:00"


@pytest.mark.parametrize(
    ("text", "now", "expected_start"),
    [
        ("", "2025-03-26T12:00+01:00", None),
        (NIGHTS_AND_WEEKENDS, "2025-03-26T06:29:59+01:00", None),
        (NIGHTS_AND_WEEKENDS, "2025-03-26T06:30+01:00", "2025-03-26T19:00+01:00"),
        (NIGHTS_AND_WEEKENDS, "2025-03-26T18:00Z", None),
        (NIGHTS_AND_WEEKENDS, "2025-03-29T06:30+01:00", None),
        (NIGHTS_AND_WEEKENDS, "2025-03-31T00:00+02:00", "2025-03-31T19:00+02:00"),
        ("Wed 10:00-11:00", "2025-03-26T11:00+01:00", "2025-04-02T10:00+02:00"),
        ("Sun-Mon 10:00-11:00", "2025-03-24T10:30+01:00", None),
        ("22:00-06:00", "2025-03-30T06:00+02:00", "2025-03-30T22:00+02:00"),
        ("22:00-06:00", "2025-10-26T05:59+01:00", None),
        ("22:00-02:30", "2025-03-30T03:15+02:00", "2025-03-30T22:00+02:00"),
        ("02:30-06:00", "2025-03-30T03:15+02:00", None),
        ("02:30-06:00", "2025-03-30T01:15+01:00", "2025-03-30T03:00+02:00"),
        ("22:00-02:30", "2025-10-26T02:15+01:00", None),
        ("02:30-06:00", "2025-10-26T02:15+01:00", "2025-10-26T02:30+01:00"),
    ],
)
def test_next_start_follows_the_local_clock(text, now, expected_start):
    start = TrainingHours(text, "Europe/Berlin").find_next_start(datetime.fromisoformat(now).timestamp())
    assert (start and start.isoformat(timespec="minutes")) == expected_start


@pytest.mark.parametrize("text", ["19-6", "10:00-10:00", "25:00-06:00", "Monday 1:00-2:00", "1:00-2:00,"])
def test_malformed_hours_are_refused(text):
    with pytest.raises(ConfigurationError, match="must have the form"):
        TrainingHours(text, "UTC")


@pytest.mark.parametrize("time_zone", ["", "Berlin", "Europe", "/UTC"])
def test_hours_need_a_time_zone(time_zone):
    with pytest.raises(ConfigurationError, match=r"needs a cluster\.time_zone"):
        TrainingHours("19:00-06:00", time_zone)


@pytest.mark.parametrize(
    ("tokyo_hours", "is_overlapping"),
    [("19:00-06:00", True), ("19:00-04:00", False), ("Sat 14:59-15:00", True), ("Sun 04:00-15:00", False)],
)
def test_overlap_is_found_across_time_zones(tokyo_hours, is_overlapping):
    all_hours = [TrainingHours("Mon-Fri 19:00-06:00", "UTC"), TrainingHours(tokyo_hours, "Asia/Tokyo")]
    assert have_overlap(all_hours, 1.8e9) == is_overlapping


@pytest.mark.parametrize("text", ["", "19:00-06:00"])
@pytest.mark.parametrize("time_zone", ["localtime", "posixrules", "Berlin"])
def test_zone_that_is_unknown_or_differs_between_hosts_is_refused(monkeypatch, text, time_zone):
    known_zones = {"localtime": UTC, "posixrules": UTC, "Asia/Tokyo": UTC}
    monkeypatch.setattr("gpsl.training_hours.find_time_zone", known_zones.get)
    check_hours(text, "Asia/Tokyo")
    with pytest.raises(ConfigurationError, match=f"not '{time_zone}'"):
        check_hours(text, time_zone)


def test_hours_may_have_any_space():
    assert TrainingHours("Thu\u00a000:00\u202f-\u202f01:00", "UTC").find_next_start(0) is None
