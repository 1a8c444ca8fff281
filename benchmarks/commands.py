"""Times the operator's commands on a finished simulation, and prints one JSON line of seconds.

    gpsl simulate workloads/reference.toml --output-dir runs/reference
    python -m benchmarks.commands runs/reference

It restarts the simulation's replicas and changes their roster, so use a directory that you can discard.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from gpsl.simulation.directory import SimulationDirectory

GPSL = sys.executable, "-m", "gpsl"


def time_command(*arguments):
    started_at = time.perf_counter()
    result = subprocess.run([*GPSL, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        sys.exit(f"gpsl {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stderr}")
    return round(time.perf_counter() - started_at, 2)


@contextlib.contextmanager
def run_replicas(directory):
    with contextlib.ExitStack() as stack:
        for bundle in (directory.bundles / "replicas").iterdir():
            state = directory.get_replica_state(int(bundle.name))
            options = "--bundle", bundle, "--state-dir", state, "--listen-host", "127.0.0.1", "--gateways", 1
            command = [*GPSL, "coordinator", *map(str, options)]
            replica = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(replica.terminate)
        yield


def time_commands(directory, scratch):
    names = [path.name for path in (directory.bundles / "clients").iterdir()]
    (scratch / "clients.csv").write_text("\n".join(["name", *names]))
    (scratch / "cluster.toml").write_text('[[replicas]]\nhost = "127.0.0.1"\n')
    init_options = "--clients", scratch / "clients.csv", "--output-dir", scratch / "bundles"
    offline_commands = {
        "--help": (),
        "init": (scratch / "cluster.toml", *init_options),
        "audit": (directory.root,),
        "report": (directory.root, "--output", scratch / "report.html"),
    }
    live_commands = {
        "run list": ("--timeout", 600),  # The first one includes the replicas' restart.
        "status": (),
        "clients list": (),
        "run metrics": (),
        "export": ("--output", scratch / "model.safetensors"),
        "clients add": ("added", "--output-dir", scratch / "added"),
        "clients renew": (names[0], "--output-dir", scratch / "renewed"),
        "clients revoke": (names[0],),
        "reissue": ("--output-dir", scratch / "reissued"),
    }
    times_s = {name: time_command(*name.split(), *options) for name, options in offline_commands.items()}
    with run_replicas(directory):
        for name, options in live_commands.items():
            times_s[name] = time_command(*name.split(), *options, "--bundle", directory.bundles / "operator")
    return times_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path, help="the output directory of `gpsl simulate`")
    directory = SimulationDirectory(parser.parse_args().directory.resolve())
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(time_commands(directory, Path(scratch))))


if __name__ == "__main__":
    main()
