"""Records windows, replies, stalls and syncs of a gpsl child process in `GPSL_BREAKDOWN_DIRECTORY`."""

import functools
import os
import sys
import time


def record_after(owner, name, write_event):
    """Call `write_event` with the start time, the result and the arguments after each call of the method."""
    function = getattr(owner, name)

    @functools.wraps(function)
    def call_function(*arguments):
        started_at, result = time.monotonic(), function(*arguments)
        write_event(started_at, result, *arguments)
        return result

    setattr(owner, name, call_function)


def install_tracing(kind, path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def write_line(*fields):
        os.write(descriptor, (" ".join(map(str, (time.monotonic(), *fields))) + "\n").encode())

    record_after(os, "fsync", lambda started_at, *_: write_line("sync", started_at))
    if kind == "replica":
        from gpsl.replica.coordinator.step.pipeline import Pipeline
        from gpsl.replica.coordinator.step.window import Window

        def write_state(_, __, window, *___):
            write_line("state", window.spec.attempt, window.spec.window, window.state.name)

        def write_reply(phase, _, window, __, result, *___):
            if window:
                write_line(phase, window.spec.attempt, window.spec.window, result.client)

        record_after(Window, "__init__", write_state)
        record_after(Window, "apply_event", write_state)
        record_after(Pipeline, "add_rows", functools.partial(write_reply, "forward"))
        record_after(Pipeline, "add_gradient", functools.partial(write_reply, "backward"))
    elif kind == "host":
        from gpsl.simulation import stalls

        clients = {}
        record_after(
            stalls,
            "build_link_profiles",
            lambda _, p, *__: clients.update(zip(map(id, p), range(len(p)), strict=True)),
        )
        record_after(
            stalls.LinkProfile,
            "get_resume_time",
            lambda _, resume_s, profile, time_s: (
                resume_s > time_s and write_line("stall", clients[id(profile)], resume_s - time_s)
            ),
        )


if "gpsl.processes" in sys.orig_argv and (directory := os.environ.get("GPSL_BREAKDOWN_DIRECTORY")):
    kind = sys.orig_argv[4].split("-")[0]
    install_tracing(kind, f"{directory}/{kind}-{os.getpid()}")
