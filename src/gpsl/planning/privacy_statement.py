"""States what the reconstruction means, for a reader who is no engineer. No result is an assurance."""

import math

from gpsl.planning.reconstruction import MIN_CONCLUSIVE_SHARE, MIN_SAMPLE_COUNT, Recovery

MAX_LISTED_INPUTS = 5

CONCLUSION = (
    "Protect the activations as you would protect the images or records themselves. They are not anonymous: "
    "whoever operates or breaks into the coordinator gets them for every sample, with its label."
)
LIMITS = (
    "Every figure is a minimum, from a short test at the initial weights. With more data or time, or with "
    "the gradient sums, a coordinator may recover everything, and an average can hide single values that it "
    "recovers exactly. A low figure, a blurred picture, a deeper cut or a small number of equations is no "
    "evidence of protection."
)


def format_share(share: float) -> str:
    """Format `share` as a percentage. Only a nearly exact copy rounds up to 100%."""
    return f"{math.floor(100 * share + 0.05)}%"


def build_privacy_statement(recoveries: list[Recovery], sample_count: int, iteration_count: int) -> list[str]:
    """Return paragraphs. `recoveries` are the current cut's results on `sample_count` samples."""
    if recoveries:
        return [CONCLUSION, *map(_describe_recovery, recoveries[:MAX_LISTED_INPUTS]), LIMITS]
    cause = f"it needs {MIN_SAMPLE_COUNT} different samples, in dense tensors with one row for each"
    if not iteration_count:
        cause = "--iterations is 0"
    elif sample_count < MIN_SAMPLE_COUNT:
        cause = f"it needs {MIN_SAMPLE_COUNT} readable samples of one client, and found {sample_count}"
    return [CONCLUSION, f"Reconstruction was not tested, because {cause}. Assume that it is exact.", LIMITS]


def _describe_recovery(recovery: Recovery) -> str:
    subject = f" of inputs{recovery.input_name}" if recovery.input_name else ""
    noun = "images" if recovery.kind == "image" else "records"
    whole = (
        "the tokens or categories in which they differ"
        if recovery.kind == "tokens"
        else "what distinguishes them"
    )
    text = (
        f"In a test{subject} at the current cut, a decoder learned from {recovery.training_sample_count:,} "
        f"{noun}. It then reconstructed {recovery.held_out_count} other {noun} from their activations, and "
        f"recovered {format_share(recovery.recoverable_at_least)} of {whole} (100% is an exact copy)."
    )
    if recovery.recoverable_at_least < MIN_CONCLUSIVE_SHARE:
        text += " That is inconclusive: assume that a better decoder recovers the rest."
    return text
