"""The blob with an evaluation's result for each sample, from which `gpsl run compare` recomputes metrics.

Format 2 is `SampleResults` in MessagePack. It has no activation, input or sample id. Format 1 lacks its last
two fields.
"""

import msgspec

from gpsl.errors import GpslError

SAMPLE_RESULTS_FORMAT_VERSION = 2
KEY_BYTES = 8
"""A key's first byte is its sample's group. The others are a hash that only its client can compute."""
GROUP_COUNT = 32
"""The samples of one patient share a group, and the groups are otherwise random."""


class SampleResults(msgspec.Struct, frozen=True):
    format_version: int
    keys: dict[int, bytes]
    """By client, in the order of the rows."""
    inputs: bytes
    """The pair of arguments of `Task.compute_metrics`, from `gpsl.model.state.codec.encode_tree`."""
    row_leaves: list[bool]
    """For each leaf of `inputs`, whether it has one row for each sample."""
    label_digests: bytes = b""
    """8 bytes for each sample's label, which `Task.select_metric_inputs` may omit from `inputs`."""
    label_value_count: int = 0
    """Of one sample."""


def decode_sample_results(content: bytes | memoryview) -> SampleResults:
    results = msgspec.msgpack.decode(content, type=SampleResults)
    if results.format_version > SAMPLE_RESULTS_FORMAT_VERSION:
        raise GpslError(f"the per-sample results have format {results.format_version}; upgrade gpsl")
    return results
