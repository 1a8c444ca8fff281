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
    "other samples, make the sample_ids and sample_groups of the two datasets differ. An image's group is "
    "its DICOM PatientID, unless the labels file has a patient_id for it",
    "equal_inputs": f"they have no ids, and the input of a training sample; if by coincidence, {ERROR_HINT}",
    "history": "an earlier epoch or run may have trained on them; restore the datasets, or, to fine-tune on "
    "other data, start a run with is_held_out = True on the validation dataset",
    "repeated_inputs": f"they have no ids, and different samples have equal inputs; {ERROR_HINT}",
    "random_inputs": f"they have no ids, and may be augmented copies of the training samples; {ERROR_HINT}",
    "slow_inputs": (
        f"they have no ids, and load too slowly to compare within departure_timeout_s; {ERROR_HINT}"
    ),
}
COPY_REASON = (
    "they may have the pixels of a trained image, or the data has changed since the client listed it; remove "
    "any copies, and see the client's log"
)


class SummaryHeader(msgspec.Struct, frozen=True, array_like=True):
    """The fields of `Inventory.split_summary` that the coordinator reads. The client's digests follow."""

    format_version: Literal[1]
    run_id: bytes
    sample_count: int
    skipped_count: int
    """The number of skipped samples, without the copies of trained images, which only an evaluation finds."""
    skip_cause: SkipCause | None


def describe_skips(summary: bytes, run_id: bytes, evaluated_count: int = 0) -> str:
    """Return an empty string if no sample is skipped. `evaluated_count` is the last evaluation's count."""
    header = _decode_header(summary)
    if header and header.run_id == run_id and header.skip_cause:
        listed_count = header.skipped_count
        counts = f"{listed_count:,} of {header.sample_count:,}"
        description = f"skips {counts} validation samples: {SKIP_REASONS[header.skip_cause]}"
    else:
        listed_count, description = 0, ""
    if evaluated_count <= listed_count:
        return description
    total = f"skips {evaluated_count:,} validation samples in the last evaluation"
    if not description:
        return f"{total}: {COPY_REASON}"
    return f"{total}. For {evaluated_count - listed_count:,} of them, {COPY_REASON}. It also {description}"


def _decode_header(summary: bytes) -> SummaryHeader | None:
    try:
        return msgspec.msgpack.decode(summary, type=SummaryHeader)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None
