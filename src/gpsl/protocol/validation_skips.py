"""How many validation samples a client will skip, and why. Each inventory reports that before its epoch."""

from typing import Literal

import msgspec

SkipCause = Literal["overlap", "equal_inputs", "history", "repeated_inputs", "random_inputs", "slow_inputs"]

ERROR_HINT = (
    "give both datasets sample_ids that differ between samples, or set is_held_out = True on a validation "
    "dataset whose source was never used for training"
)
SKIP_REASONS: dict[SkipCause, str] = {
    "overlap": "they have the id, the index or the group of a training sample; remove them, or, if they are "
    "other samples, make the sample_ids and sample_groups of the two datasets differ",
    "equal_inputs": f"they have no ids, and the input of a training sample; if by coincidence, {ERROR_HINT}",
    "history": "an earlier epoch or run may have trained on them; restore the datasets, or, to fine-tune on "
    "other data, start a run with is_held_out = True on the validation dataset",
    "repeated_inputs": f"they have no ids, and different samples have equal inputs; {ERROR_HINT}",
    "random_inputs": f"they have random inputs and no ids, so they cannot be compared; {ERROR_HINT}",
    "slow_inputs": (
        f"they have no ids, and load too slowly to compare within departure_timeout_s; {ERROR_HINT}"
    ),
}


class SummaryHeader(msgspec.Struct, frozen=True, array_like=True):
    """The fields of `Inventory.split_summary` that the coordinator reads. The client's digests follow."""

    format_version: Literal[1]
    run_id: bytes
    sample_count: int
    skipped_count: int
    """The number of skipped samples, without the copies of trained images, which only an evaluation finds."""
    skip_cause: SkipCause | None


def describe_skips(summary: bytes, run_id: bytes) -> str:
    """Return an empty string unless `summary` is valid, belongs to `run_id` and reports skipped samples."""
    try:
        header = msgspec.msgpack.decode(summary, type=SummaryHeader)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return ""
    if header.run_id != run_id or not header.skip_cause:
        return ""
    counts = f"{header.skipped_count:,} of {header.sample_count:,}"
    return f"skips {counts} validation samples: {SKIP_REASONS[header.skip_cause]}"
