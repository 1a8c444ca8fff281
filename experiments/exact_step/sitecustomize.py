"""Records the time of each message of a gpsl child process in the directory `GPSL_TRACE_DIRECTORY`."""

import os
import sys
import time


def install_tracing(path):
    from gpsl.transport import connection, framing

    file, take_frames = open(path, "w"), framing.take_frames  # noqa: SIM115
    decode_payload = connection.Connection._decode_payload

    def record_message(direction, message):
        name = type(message.events[-1] if hasattr(message, "events") else message).__name__
        file.write(f"{time.monotonic()} {direction}{name}\n")
        return message

    def take_traced_frames(messages, *arguments):
        return take_frames((record_message(">", message) for message in messages), *arguments)

    framing.take_frames = connection.take_frames = take_traced_frames
    connection.Connection._decode_payload = lambda *arguments: record_message("<", decode_payload(*arguments))


if "gpsl.processes" in sys.orig_argv and (directory := os.environ.get("GPSL_TRACE_DIRECTORY")):
    install_tracing(f"{directory}/{sys.orig_argv[4].split('-')[0]}-{os.getpid()}")
