"""Prints one short line for each exact-step measurement of the checkout in the working directory.

    .venv/bin/python PATH/compare.py SEED 16 900 tcp sysctl "900 --gateways 4"

Run it alternately in two checkouts. It uses its own checkout's benchmarks for both.
"""

import json
import subprocess
import sys
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).resolve().parents[2] / "benchmarks"
STEP_COUNTS = {"16": 800, "900": 400}
TIMEOUT_S = 150


def run_benchmark(name, arguments):
    command = ["timeout", str(TIMEOUT_S), sys.executable, BENCHMARK_DIRECTORY / name, *arguments]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout.splitlines()[-1])


def measure_variant(seed, kind, *options):
    if kind in ("tcp", "sysctl"):
        arguments = ["--steps=120", f"--slow-start-after-idle={int(kind == 'tcp')}"]
        return list(run_benchmark("tcp_step.py", arguments).values())
    settings = f"""training.window_steps=1 training.pipeline_depth=1 training.max_steps={STEP_COUNTS[kind]}
        training.seed={seed} population.clients={kind} population.total_samples={int(kind) * 33333}"""
    arguments = ["workloads/lan.toml", *options, *(f"--set={setting}" for setting in settings.split())]
    result = run_benchmark("measure.py", arguments)
    cpu_ms = result["leader_cpu_ms_per_step"] | {"host": result["steady_cpu_ms_per_step"]["host"]}
    values = {"rate": result["steady_steps_per_second"]} | result["median_ms_until"] | cpu_ms
    return [f"{key[:4]}={value:.1f}" for key, value in values.items()]


for variant in sys.argv[2:]:
    try:
        print(f"{variant}:", *measure_variant(sys.argv[1], *variant.split()), flush=True)
    except subprocess.CalledProcessError as error:
        print(f"{variant}: exit code {error.returncode}: {error.stderr[-200:]}", flush=True)
