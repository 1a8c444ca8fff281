"""Prints the reference epoch's modelled time with only round trips and stalls, if its trial passes.

python experiments/time_breakdown/limit.py 8101 8102 8103
"""

import sys
from pathlib import Path

from gpsl.planning.costs import measure_costs, open_dataset
from gpsl.planning.plan import PlanRequest, _forecast_schedules
from gpsl.planning.timing import Costs, estimate_timing
from gpsl.simulation.workload_files import load_workload

for seed in sys.argv[1:]:
    workload = load_workload(Path("workloads/reference.toml"), [f"training.seed={seed}"], None)
    request = PlanRequest(workload, [], "cpu", 1e4, None, [], 0, False)
    engine, loader = open_dataset(request)
    _, schedule = _forecast_schedules(workload, engine, measure_costs(request, engine, loader).sizes)
    print(seed, len(schedule.windows), round(estimate_timing(workload, schedule.windows, Costs()).train_s, 1))
