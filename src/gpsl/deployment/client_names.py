"""The rule for client names, which appear in paths, certificates, metrics, reports and spreadsheets."""

import unicodedata
from collections.abc import Iterable

from gpsl.errors import ConfigurationError
from gpsl.ledger.state import fold_client_name

MAX_NAME_BYTES = 200
ALLOWED_PUNCTUATION = " .,-_'()&+#"
_ASCII_PUNCTUATION = str.maketrans("\N{RIGHT SINGLE QUOTATION MARK}\N{EN DASH}\N{EM DASH}", "'--")


def validate_client_name(name: str) -> str:
    """Return `name` normalized (NFC, single spaces, ASCII punctuation), or raise ConfigurationError."""
    if any(unicodedata.category(character) in ("Cc", "Cs") for character in name):
        raise ConfigurationError(f"client name {name!r} contains a control character or invalid Unicode")
    name = " ".join(unicodedata.normalize("NFC", name).translate(_ASCII_PUNCTUATION).split())
    if len(name.encode()) > MAX_NAME_BYTES:
        raise ConfigurationError(f"client name {name[:40]!r}... exceeds {MAX_NAME_BYTES} bytes in UTF-8")
    if not name[:1].isalnum():
        raise ConfigurationError(f"client name {name!r} must start with a letter or digit")
    for character in name:
        if unicodedata.category(character)[0] not in "LMN" and character not in ALLOWED_PUNCTUATION:
            raise ConfigurationError(
                f"client name {name!r} contains {character!r}; "
                f"use only letters, digits, spaces and{ALLOWED_PUNCTUATION}"
            )
    return name


def is_valid_client_name(name: str) -> bool:
    """Return whether `name` is valid and already normalized."""
    try:
        return validate_client_name(name) == name
    except ConfigurationError:
        return False


def validate_client_names(names: Iterable[str]) -> list[str]:
    """Return the canonical form of each name. Two names that are equal up to letter case are an error."""
    name_by_key: dict[str, str] = {}
    for name in map(validate_client_name, names):
        key = fold_client_name(name)
        if key in name_by_key:
            raise ConfigurationError(
                f"duplicate client name: {name!r} equals {name_by_key[key]!r} (letter case is ignored)"
            )
        name_by_key[key] = name
    return list(name_by_key.values())
