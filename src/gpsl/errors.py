"""Errors that the command line reports as one message, without a traceback."""

SAMPLE_LIST_CHANGED = "the dataset differs from the sample list that was committed for this epoch"
"""The client logs it, and the leader shows it as that client's problem."""
OLD_RUN_HINT = (
    "this gpsl cannot continue that run. Run `gpsl export` and `gpsl run stop`, and start a new run with "
    "--initial-weights; or finish it with the previous release, on the backup from before the upgrade"
)
OBSOLETE_RUN_ERROR = f"a release before 0.6.0 created the run, and {OLD_RUN_HINT}"


class GpslError(Exception):
    """An error whose message names the cause and is meant for the user."""

    code = ""
    """A constant of `gpsl.protocol.error_codes`, if the leader acts on a client's error of this type."""


class ConfigurationError(GpslError):
    """A file, option or setting is invalid."""


class TaskError(GpslError):
    """The user's Task failed to import, raised an exception or returned an unsupported value."""


class TaskRuleError(TaskError, ConfigurationError):
    """The Task's code breaks a rule. The message names only code, so the leader may see it."""


class DatasetLoadError(TaskError):
    """A client cannot load an epoch. It returns only after a load has succeeded, so this is an outage."""


class DivergenceError(TaskError):
    """A loss or a trained value is not finite."""


class DataError(GpslError):
    """A client cannot use its data now. The message names no sample, so the leader may see it."""
