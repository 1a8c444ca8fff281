"""Log output: text on a terminal, and one JSON object for each line elsewhere."""

import json
import logging
import os
import sys
from datetime import UTC, datetime

_SYSLOG_PRIORITIES = {logging.WARNING: 4, logging.ERROR: 3, logging.CRITICAL: 2}
_SYSLOG_INFO = 6
_ISOLATED_PACKAGES = ("gpsl", "py")
"""The logger `py.warnings` receives Python's warnings."""
_isolated_manager = logging.Manager(logging.RootLogger(logging.WARNING))


class _JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields)


class _JournalFormatter(_JsonFormatter):
    """The systemd journal takes the line's priority from the prefix, and removes it."""

    def format(self, record: logging.LogRecord) -> str:
        return f"<{_SYSLOG_PRIORITIES.get(record.levelno, _SYSLOG_INFO)}>{super().format(record)}"


class _TerminalFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:
        return escape_text(super().formatMessage(record))


def escape_surrogates(text: str) -> str:
    """Return text that UTF-8 can encode. A file name in another encoding has surrogates."""
    return text.encode(errors="backslashreplace").decode()


def escape_text(text: str) -> str:
    """Replace each character that a terminal would interpret, newline included, by its escape sequence."""
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def isolate_loggers() -> None:
    """Move gpsl's present and future loggers into a hierarchy of their own, with another root logger.

    A Task's `dictConfig`, `basicConfig` or `logging.disable` then affects only the other loggers.
    """
    shared_manager = logging.root.manager

    def select_manager(name: str) -> logging.Manager:
        return _isolated_manager if name.partition(".")[0] in _ISOLATED_PACKAGES else shared_manager

    for name in [name for name in shared_manager.loggerDict if select_manager(name) is _isolated_manager]:
        logger = _isolated_manager.loggerDict[name] = shared_manager.loggerDict.pop(name)
        if isinstance(logger, logging.Logger):
            logger.manager = _isolated_manager
            logger.parent = _isolated_manager.root if logger.parent is logging.root else logger.parent
    vars(shared_manager)["getLogger"] = lambda name: logging.Manager.getLogger(select_manager(name), name)


def configure_logging(process_name: str) -> None:
    handler = logging.StreamHandler()
    if sys.stderr.isatty():
        handler.setFormatter(_TerminalFormatter("%(asctime)s %(levelname)s %(message)s"))
    elif _is_stderr_the_journal():
        handler.setFormatter(_JournalFormatter(process_name))
    else:
        handler.setFormatter(_JsonFormatter(process_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    _isolated_manager.root.handlers = [handler]
    logging.getLogger("gpsl").setLevel(logging.INFO)
    logging.captureWarnings(True)


def _is_stderr_the_journal() -> bool:
    """The variable alone is not enough: a process inherits it even if its output is redirected."""
    if (stream := os.getenv("JOURNAL_STREAM")) is None:
        return False
    status = os.fstat(2)
    return stream == f"{status.st_dev}:{status.st_ino}"
