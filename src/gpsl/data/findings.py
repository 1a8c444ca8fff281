"""Parses a column that lists each image's findings, and refuses names that may stand for a class.

A class that a cell does not list is negative, so any other spelling of it would train as a wrong label.
"""

import contextlib
import functools
import logging
import re
from collections.abc import Sequence
from difflib import SequenceMatcher
from pathlib import Path

from gpsl.data.csv_table import fold_column_name
from gpsl.errors import ConfigurationError

logger = logging.getLogger(__name__)

NO_FINDING_KEYS = frozenset({"nofinding", "nofindings"})
UNKNOWN_WORDS = ("na", "n/a", "#n/a", "nan", "null", "unknown", "uncertain")
MIN_SIMILARITY = 0.8
MIN_FRAGMENT_LENGTH = 4

NORMAL_KEYS = NO_FINDING_KEYS | {"normal"}
_UNKNOWN_KEYS = {*UNKNOWN_WORDS, "indeterminate", "missing", "pending", "tbd", "noreport"} | {
    prefix + word
    for prefix in ("un", "not")
    for word in ("read", "reported", "labeled", "labelled", "available")
}
_UNKNOWN_SYMBOL = re.compile(
    r"-1(\.0)?|\?+|\\N|#(#+|\S+[!?]|\w/\w|ERROR|GETTING_DATA|NV|YOK|HIÁNYZIK)|(Err\w*|Fehler)\s?:\d+"
)
"""Includes a database's null and a spreadsheet's error values, but not a fracture, as in `#NOF`."""


@functools.lru_cache(maxsize=4096)
def parse_findings(text: str, class_keys: frozenset[str]) -> tuple[frozenset[str], bool]:
    """Return the folded names in `text`, and whether it marks the other classes as unknown."""
    parts = re.split(r"[|,;\t]|['\"] +['\"]", "|".join(text.splitlines()))
    names = {part.strip("[]{}'\" ") for part in parts}
    other_names = {name for name in names if fold_column_name(name) not in class_keys}
    unknown_names = set(filter(_is_unknown, other_names))
    for name in sorted(other_names - unknown_names):
        for word in map(fold_column_name, re.findall(r"[^\W_]+", name)):
            if word in class_keys and len(word) < MIN_FRAGMENT_LENGTH:  # `check_findings` covers longer ones.
                raise ValueError(_describe_resemblance(name, word))
    keys = frozenset(map(fold_column_name, names - unknown_names)) - {""}
    is_synonym = keys & NORMAL_KEYS and not keys & NORMAL_KEYS & class_keys
    return keys | NORMAL_KEYS if is_synonym else keys, bool(unknown_names)


@functools.lru_cache(maxsize=4096)
def parse_known_findings(text: str, class_keys: frozenset[str]) -> frozenset[str]:
    """Return the folded names in `text` that are classes, or that mean no finding."""
    with contextlib.suppress(ValueError):  # A report's text may contain a class's name.
        return parse_findings(text, class_keys)[0] & (class_keys | NORMAL_KEYS)
    return frozenset()


def check_findings(csv_path: Path, class_names: Sequence[str], line_numbers: dict[str, int]) -> None:
    """`line_numbers` has the first line of each listed name."""
    class_keys = set(map(fold_column_name, class_names))
    other_keys = line_numbers.keys() - class_keys - NORMAL_KEYS
    known_keys, sorted_keys = line_numbers.keys() | class_keys, sorted(other_keys)

    def build_error(listed_key: str, detail: str) -> ConfigurationError:
        return ConfigurationError(f"{csv_path}, line {line_numbers[listed_key]}: {detail}")

    for other in sorted_keys:
        if _is_joined_list(other, class_keys, known_keys):
            raise build_error(other, f"the finding {other!r} looks like several; separate them with `|`")
    is_unrelated = len(other_keys) == len(line_numbers)
    for name in class_names:
        key = fold_column_name(name)
        for index in range(len(key)):
            if {key[:index], key[index:]} <= other_keys:
                raise build_error(key[:index], f"a line break or a separator is within the finding {name!r}")
        if key in line_numbers:
            continue
        if candidates := [other for other in sorted_keys if is_unrelated or key in other or other in key]:
            raise build_error(
                candidates[0],
                f"the file has no column {name!r}, and its list of findings never names it, but names "
                f"{', '.join(map(repr, candidates))[:400]}; use one spelling, or one column for each class",
            )
        logger.warning("%s: no list of findings names %r, so it has no positive", csv_path, name)
    for name in class_names:
        if similar := next(filter(functools.partial(_is_similar, fold_column_name(name)), sorted_keys), None):
            raise build_error(similar, _describe_resemblance(similar, name))
        last_word = fold_column_name(re.split(r"[\W_]+", name)[-1])
        if len(last_word) < MIN_FRAGMENT_LENGTH:
            continue
        if similar := next(filter(functools.partial(_is_misspelling, last_word), sorted_keys), None):
            raise build_error(similar, _describe_resemblance(similar, name))
        if related := next((other for other in sorted_keys if last_word in other), None):
            logger.warning(
                "%s, line %d: the finding %r counts as negative for %r; rename it if it means that class",
                csv_path,
                line_numbers[related],
                related[:400],
                name,
            )


def _describe_resemblance(finding: str, class_name: str) -> str:
    return (
        f"the finding {finding[:400]!r} resembles the class {class_name!r}; write the class's name if it "
        "means that class, and otherwise rename it or use one column for each class"
    )


def _is_unknown(name: str) -> bool:
    return re.sub(r"\W", "", fold_column_name(name)) in _UNKNOWN_KEYS or bool(_UNKNOWN_SYMBOL.fullmatch(name))


def _is_similar(class_key: str, key: str) -> bool:
    class_key, key = (re.sub(r"\W", "", text) for text in (class_key, key))
    shorter, longer = sorted((class_key, key), key=len)
    if shorter in longer and len(shorter) >= MIN_FRAGMENT_LENGTH:
        return True
    return _is_misspelling(class_key, key.removeprefix("and"))


def _is_misspelling(class_key: str, key: str) -> bool:
    return key[:1] == class_key[:1] and SequenceMatcher(None, class_key, key).ratio() >= MIN_SIMILARITY


def _is_joined_list(key: str, class_keys: set[str], known_keys: set[str]) -> bool:
    """Return whether `key` is a class and other known findings, with spaces or an unknown separator."""
    for class_key in class_keys:
        others = re.split(rf"(?:and|\W)*{re.escape(class_key)}(?:and|\W)*", key, maxsplit=1)
        if len(others) == 2 and any(others) and known_keys.issuperset(filter(None, others)):
            return True
    return False
