"""Parses a column that lists each image's findings.

A class that a cell does not list is negative, so another spelling of it would train as a wrong label. Every
name must therefore be a class, a declared other finding, or a word for normal or for unknown.
"""

import functools
import re
from pathlib import Path
from typing import NamedTuple

from gpsl.data.csv_table import fold_column_name
from gpsl.errors import ConfigurationError

NO_FINDING_KEYS = frozenset({"nofinding", "nofindings"})
NORMAL_KEYS = NO_FINDING_KEYS | {"normal"}
UNKNOWN_WORDS = ("na", "n/a", "#n/a", "nan", "null", "unknown", "uncertain")
MAX_REPORTED_NAMES = 300
MAX_REPORTED_NAME_LENGTH = 100

_SEPARATOR = re.compile(r"([|,;\t]|['\"] +['\"])")
_NUMBER_DELIMITER = re.compile(r"(?<!\S)-(?=\d)|-\s*$|(?<=\d)[\s_-]+(?=\d)")
_UNKNOWN_KEYS = {*UNKNOWN_WORDS, "indeterminate", "missing", "pending", "tbd", "noreport"} | {
    prefix + word
    for prefix in ("un", "not")
    for word in ("read", "reported", "labeled", "labelled", "available")
}
_UNKNOWN_SYMBOL = re.compile(
    r"[-\u2212]1(\.0)?|\?+|\\N|#(#+|\S+[!?]|\w/\w|ERROR|GETTING_DATA|NV|YOK|HIÁNYZIK)|(Err\w*|Fehler)\s?:\d+"
)
"""Includes a database's null and a spreadsheet's error values, but not a fracture, as in `#NOF`."""


class Findings(NamedTuple):
    keys: frozenset[str]
    """The folded names of the cell that are declared or mean normal."""
    is_unknown: bool
    """Whether the classes that the cell does not list are unknown instead of negative."""
    undeclared_names: frozenset[str]


def fold_finding(name: str) -> str:
    """Return the key by which `name` is compared. A name of only hyphens or underscores is its own key.

    A sign, and what separates two numbers, count: `-1` is not `1`, `Mass-` is not `Mass`, and
    `T1-2` is not `T12`.
    """
    return fold_column_name(_NUMBER_DELIMITER.sub("\N{MINUS SIGN}", name)) or name


def _split_names(text: str, known_keys: frozenset[str]) -> set[str]:
    """Split a cell at its separators, except for those within a declared name."""
    tokens, names, index = _SEPARATOR.split("|".join(text.splitlines())), set(), 0
    max_token_count = max(len(_SEPARATOR.split(key)) for key in known_keys)
    while index < len(tokens):
        for end_index in range(min(index + max_token_count, len(tokens)), index, -2):
            name = "".join(tokens[index:end_index]).strip("[]{}'\" ").strip()
            if fold_finding(name) in known_keys:
                break
        names.add(name)
        index = end_index + 1
    return names - {""}


@functools.lru_cache(maxsize=4096)
def parse_findings(text: str, class_keys: frozenset[str], other_keys: frozenset[str]) -> Findings:
    """Parse one cell. `class_keys` and `other_keys` are results of `fold_finding`."""
    known_keys = class_keys | other_keys | NORMAL_KEYS
    names = _split_names(text, known_keys)
    if not names and text.strip("[]{} "):  # Separators alone are not an empty list.
        names = {text}
    keys = known_keys.intersection(map(fold_finding, names))
    if keys & NORMAL_KEYS and not keys & NORMAL_KEYS & class_keys:
        keys |= NORMAL_KEYS
    other_names = frozenset(name for name in names if fold_finding(name) not in known_keys)
    unknown_names = set(filter(_is_unknown, other_names))
    return Findings(keys, bool(unknown_names), other_names - unknown_names)


def build_undeclared_error(csv_path: Path, line_by_name: dict[str, int]) -> ConfigurationError:
    """`line_by_name` has the first line of each undeclared name, in the order of the file."""
    name_by_key = {fold_finding(name): name for name in reversed(line_by_name)}
    names = [name[:MAX_REPORTED_NAME_LENGTH] for name in sorted(name_by_key.values())[:MAX_REPORTED_NAMES]]
    omitted = f" and {len(name_by_key) - len(names)} more" if len(name_by_key) > len(names) else ""
    first_name, first_line = next(iter(line_by_name.items()))
    return ConfigurationError(
        f"{csv_path}, line {first_line}: the finding {first_name[:MAX_REPORTED_NAME_LENGTH]!r} is neither in "
        "class_names nor in other_findings; if such a name means a class, several findings or unknown, write "
        "the class's name, separate them with `|` or write `unknown`; if it is negative for every class, add "
        f"it to ImageDataset's other_findings. The file's undeclared names are {names!r}{omitted}"
    )


def _is_unknown(name: str) -> bool:
    return re.sub(r"\W", "", fold_column_name(name)) in _UNKNOWN_KEYS or bool(_UNKNOWN_SYMBOL.fullmatch(name))
