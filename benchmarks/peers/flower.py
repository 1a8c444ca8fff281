"""The step rate of synchronous split learning with global sampling on Flower (`pip install flwr==1.42.0`).

The comparison favours Flower: no TLS, replication or disk, and clients compute in NumPy on fixed rows.
The population, the model and the two round trips of a step are those of `workloads/lan.toml` at 1 x 1.
"""

import argparse
import json
import logging
import multiprocessing
import os
import socket
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ |= {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1", "OPENBLAS_NUM_THREADS": "1"}

import numpy as np
from flwr import client as flower_client
from flwr import common, server

from gpsl.processes import raise_descriptor_limit
from gpsl.settings import RunSettings, load_toml
from gpsl.simulation.workload import Workload

WORKLOAD_PATH = Path(__file__).parents[2] / "workloads" / "lan.toml"
INPUT_SIZE, CUT_SIZE = 128, 32
CLIENT_PROCESS_COUNT, CALL_THREAD_COUNT, WARMUP_STEPS = 20, 32, 10

logging.getLogger("flwr").setLevel(logging.ERROR)


class LinearClient(flower_client.Client):
    """Uses `get_properties`, the call with the least serialization, for both passes."""

    def __init__(self, rows):
        self.rows = rows

    def get_properties(self, ins):
        if "weights" in ins.config:
            self.inputs = self.rows[: ins.config["quota"]]
            weights = np.frombuffer(ins.config["weights"], np.float32).reshape(INPUT_SIZE + 1, CUT_SIZE)
            result = self.outputs = np.maximum(self.inputs @ weights, 0)
        else:
            gradient = np.frombuffer(ins.config["gradient"], np.float32).reshape(self.outputs.shape)
            result = self.inputs.T @ (gradient * (self.outputs > 0))
        return common.GetPropertiesRes(common.Status(common.Code.OK, ""), {"result": result.tobytes()})


def serve_clients(address, client_count, batch_size):
    rows = np.random.default_rng(0).standard_normal((batch_size, INPUT_SIZE + 1), np.float32)
    for _ in range(client_count):
        options = {"server_address": address, "client": LinearClient(rows)}
        threading.Thread(target=flower_client.start_client, kwargs=options).start()
    threading.Event().wait()


def call_client(proxy, config):
    reply = proxy.get_properties(common.GetPropertiesIns(config), timeout=None, group_id=None)
    return np.frombuffer(reply.properties["result"], np.float32)


class SplitServer(server.Server):
    def __init__(self, address, duration_s):
        super().__init__(client_manager=server.SimpleClientManager())
        self.address, self.duration_s = address, duration_s
        self.workload = load_toml(WORKLOAD_PATH, Workload)

    def fit(self, num_rounds, timeout):
        client_count, batch_size = self.workload.population.client_count, self.workload.training.batch_size
        context = multiprocessing.get_context("spawn")
        processes = [
            context.Process(target=serve_clients, args=(self.address, len(group), batch_size), daemon=True)
            for group in np.array_split(np.arange(client_count), CLIENT_PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
        # Flower's threads contend for the GIL, and run about twice as fast on one core as on many.
        for thread_id in os.listdir("/proc/self/task"):
            os.sched_setaffinity(int(thread_id), [min(os.sched_getaffinity(0))])
        try:
            if not self.client_manager().wait_for(client_count, 120):
                raise TimeoutError(f"fewer than {client_count} clients connected")
            rate = self.measure_step_rate(list(self.client_manager().all().values()), batch_size)
            print(json.dumps({"peer": "flower", "steps_per_second": round(rate, 2)}), flush=True)
        finally:
            for process in processes:
                process.kill()
        os._exit(0)  # Flower would wait for the killed clients.

    def measure_step_rate(self, proxies, batch_size):
        import torch  # The client processes import this module, and do not need torch.

        from gpsl.model.loading import load_task
        from gpsl.simulation.synthetic import build_task_config

        torch.set_num_threads(1)
        task = load_task(RunSettings(task=build_task_config(self.workload)))
        model, weights = task.build_server_model(), torch.randn(INPUT_SIZE + 1, CUT_SIZE) / INPUT_SIZE
        optimizer = task.build_optimizer([weights, *model.parameters()])
        generator, remaining_counts = np.random.default_rng(1), task.population.sample_counts.copy()
        labels = torch.randint(self.workload.population.classes, (batch_size,))
        pool, step_times = ThreadPoolExecutor(CALL_THREAD_COUNT), []
        while len(step_times) <= WARMUP_STEPS or step_times[-1] - step_times[WARMUP_STEPS] < self.duration_s:
            quotas = generator.multivariate_hypergeometric(remaining_counts, batch_size)
            remaining_counts -= quotas
            participants, quotas = [proxies[i] for i in np.flatnonzero(quotas)], quotas[quotas > 0].tolist()
            content = weights.numpy().tobytes()
            parts = pool.map(call_client, participants, [{"weights": content, "quota": q} for q in quotas])
            activations = torch.from_numpy(np.concatenate(list(parts))).view(-1, CUT_SIZE).requires_grad_()
            optimizer.zero_grad()
            task.compute_loss(model(activations), labels).backward()
            requests = [{"gradient": rows.numpy().tobytes()} for rows in activations.grad.split(quotas)]
            weights.grad = torch.from_numpy(sum(pool.map(call_client, participants, requests))).view_as(
                weights
            )
            optimizer.step()
            step_times.append(time.monotonic())
        return (len(step_times) - 1 - WARMUP_STEPS) / (step_times[-1] - step_times[WARMUP_STEPS])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=10)
    raise_descriptor_limit()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    os.environ |= {"FLWR_HOME": tempfile.mkdtemp(), "no_grpc_proxy": "127.0.0.1"}
    server.start_server(server_address=address, server=SplitServer(address, parser.parse_args().duration_s))


if __name__ == "__main__":
    main()
