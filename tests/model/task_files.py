"""Generates and writes a Task's files, and imports them as a new process would."""

import contextlib
import importlib
import sys

MODULE_NAMES = [
    "study.labels",
    "study._losses",
    "study.models.head",
    "shared_names",
    "_private",
    "spaces.a.b",
]
IMPORT_FORMS = [
    "import {name}",
    "import {name} as module",
    "from {name} import VALUE as OTHER",
    "import importlib; importlib.import_module('{name}')",
]
BLOCKS = [
    "{}",
    "def load():\n    {}",
    "class Loader:\n    def load(self):\n        {}",
    "if VALUE < 0:\n    {}",
]


def generate_project(generator):
    """Return the sources of `study.task` and of modules that it imports, directly or not."""
    sources = dict.fromkeys(["study.__init__", "study.task"], "VALUE = 1\n")
    for name in generator.sample(MODULE_NAMES, generator.randint(1, len(MODULE_NAMES))):
        importer, (parent, _, base) = generator.choice(list(sources)), name.rpartition(".")
        forms = IMPORT_FORMS + [f"from {parent} import {base}"] * bool(parent)
        if importer.startswith("study.") and name.startswith("study."):
            forms += [f"from {'.' * importer.count('.')}{parent.partition('.')[2]} import {base}"] * 3
        sources[importer] += generator.choice(BLOCKS).format(generator.choice(forms).format(name=name)) + "\n"
        sources[name] = "VALUE = 1\nimport numpy, json\n"
    return {name.replace(".", "/") + ".py": source for name, source in sources.items()}


def reformat_source(source, generator):
    source = "".join(line + generator.choice(["\n", "  # \u00e4\n", " \n\n"]) for line in source.splitlines())
    source = generator.choice(["", "\ufeff"]) + source.rstrip("\n") + generator.choice(["", "\n", "\n    "])
    return source.replace("\n", generator.choice(["\n", "\r\n", "\r"]))


def write_files(directory, sources):
    for name, source in sources.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(source.encode())
    importlib.invalidate_caches()


def unload_modules(directory):
    for name, module in list(sys.modules.items()):
        if f"{directory}/" in repr(getattr(module, "__dict__", {}).get("__spec__")):
            del sys.modules[name]


@contextlib.contextmanager
def install_files(directory, sources):
    """Make `sources`, which are by relative path, importable in the block."""
    write_files(directory, sources)
    sys.path.insert(0, str(directory))
    try:
        yield
    finally:
        sys.path.remove(str(directory))
        unload_modules(directory)
