"""Real replicas and clients get through every phase of the long-run benchmark, at a small size."""

import contextlib

import pytest
import uvloop

from benchmarks.long_run.__main__ import ABSENT_CLIENT, LongRun, wait_until
from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME
from gpsl.ledger.chain import ChainFile, find_first_invalid_link, read_link

STEP_COUNT = 8200


@pytest.mark.slow
def test_absent_replaced_and_new_clients_complete_their_histories_through_a_failover(tmp_path):
    async def run_phases():
        run = LongRun(tmp_path, STEP_COUNT, new_client_count=1)
        with contextlib.closing(run.cluster):
            await run.prepare_ledger()
            await run.restart_replicas()
            await run.replace_client(ABSENT_CLIENT)
            await run.add_clients()
            await run.fail_over_during_replay()
            await wait_until(lambda: not any(run.directory.records.glob(f"*/*/{HEAD_NAME}")))
        return run

    run = uvloop.run(run_phases())
    replica_chain = max(map(ChainFile, tmp_path.glob("replicas/*/chains/*")), key=ChainFile.get_link_count)
    for client in range(3):
        history = ChainFile(run.get_run_directory(client) / HISTORY_NAME)
        last_index = find_first_invalid_link(history, run.run_id) - 1
        assert last_index >= STEP_COUNT and history.prefix.link_count
        assert read_link(history, last_index) == read_link(replica_chain, last_index)
