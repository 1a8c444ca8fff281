"""Seeded departures, returns and restarts at full load, in small pools with unreadable samples."""

import random

import pytest

from tests.end_to_end.cluster import CLIENT_COUNT

EPOCHS = 12


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30))
def test_every_sample_is_used_once_or_dropped_on_record(cluster, seed):
    generator = random.Random(seed)
    sample_counts = [generator.randint(12, 40), *generator.choices([0, 1, 2, 3, 9, 30], k=CLIENT_COUNT - 1)]
    unreadable = {
        str(client): generator.sample(range(count), generator.randint(0, min(count, 2)))
        for client, count in enumerate(sample_counts)
    }
    cluster.start_run(
        {"sample_counts": sample_counts, "unreadable": unreadable, "has_ids": generator.random() < 0.5},
        pause_step=1,
        cluster={"max_drop_fraction": 1},
        epochs=EPOCHS,
        seed=seed,
        window_steps=generator.randint(1, 4),
        pipeline_depth=generator.randint(1, 4),
    )
    cluster.resume_run()
    departed_clients = set()
    for _ in range(40):
        client = generator.randrange(CLIENT_COUNT)
        if client and generator.random() < 0.4:
            departed_clients.add(client)
            cluster.act_on_clients("depart", [client])
        else:
            cluster.act_on_clients("start", [client])
        cluster.sleep(generator.uniform(0, 0.04))
    cluster.act_on_clients("start", range(CLIENT_COUNT))
    result = cluster.finish_run()
    assert {departure.client for departure in result.list_departures()} <= departed_clients
    for client, count in enumerate(sample_counts):
        readable = [index for index in range(count) if index not in unreadable[str(client)]]
        for epoch in range(EPOCHS):
            used = result.list_indices(epoch, client)
            assert set(used) <= set(readable) if client in departed_clients else used == readable
