"""The manual agrees with the code: it has every setting, command and option, and quotes real messages."""

import ast
import errno
import os
import re

import typer.main

from gpsl.cli.main import app
from gpsl.settings import ClusterSettings, TrainingSettings
from tests.docs.pages import REPOSITORY_ROOT

MANUAL_DIRECTORY = REPOSITORY_ROOT / "docs"
STORED_ONLY_SETTINGS = {"client_lr_gain"}
INTERPRETER_MESSAGES = ("No module named", os.strerror(errno.ENOSPC))


def read_manual():
    return "\n".join(path.read_text("utf-8") for path in sorted(MANUAL_DIRECTORY.rglob("*.md")))


def iterate_commands(command, words):
    yield words, command
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from iterate_commands(subcommand, [*words, name])


def list_source_strings():
    trees = (ast.parse(path.read_text("utf-8")) for path in (REPOSITORY_ROOT / "src").rglob("*.py"))
    constants = (node.value for tree in trees for node in ast.walk(tree) if isinstance(node, ast.Constant))
    return [value for value in constants if isinstance(value, str)]


def test_reference_has_every_setting():
    text = "".join(
        (MANUAL_DIRECTORY / "reference" / name).read_text("utf-8")
        for name in ("configuration.md", "schedule.md")
    )
    names = {*TrainingSettings.__struct_fields__, *ClusterSettings.__struct_fields__} - STORED_ONLY_SETTINGS
    assert not {name for name in names if f"`{name}`" not in text}


def test_manual_has_every_command_and_option():
    text, missing_names = read_manual(), []
    for words, command in iterate_commands(typer.main.get_command(app), ["gpsl"]):
        missing_names += [] if re.search(rf"\b{words[-1]}\b", text) else [words]
        for parameter in command.params:
            names = [name for name in (*parameter.opts, *parameter.secondary_opts) if name.startswith("--")]
            if names and not re.search(rf"({'|'.join(names)})(?![\w-])", text):
                missing_names.append([*words, names[0]])
    assert not missing_names


def test_message_tables_quote_the_source():
    tables = re.findall(r"^\| Message \|.*\n(?:\|.*\n)+", read_manual(), re.MULTILINE)
    messages = [
        message for table in tables for message in re.findall(r"^\| `([^`]+)` \|", table, re.MULTILINE)
    ]
    assert len(messages) > 30
    source_text = "\n".join([*list_source_strings(), *INTERPRETER_MESSAGES])
    assert not [message for message in messages if message not in source_text]
