"""With this directory in PYTHONPATH, every run has a trial unless `training.trial` is false."""

from msgspec.structs import replace

from gpsl.schedule import limits

_choose_pipeline_settings = limits.choose_pipeline_settings


def choose_pipeline_settings(training, *arguments):
    return replace(_choose_pipeline_settings(training, *arguments), trial=training.trial)


limits.choose_pipeline_settings = choose_pipeline_settings
