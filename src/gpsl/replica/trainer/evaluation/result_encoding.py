"""Encodes an evaluation's outputs and labels as `SampleResults`, for the clients that have sent keys."""

import hashlib

import msgspec
import torch
from torch.utils._pytree import tree_leaves

from gpsl.errors import TaskError
from gpsl.ledger.sample_results import KEY_BYTES, SAMPLE_RESULTS_FORMAT_VERSION, SampleResults
from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.replica.trainer.evaluation.pooled_metrics import PooledMetrics
from gpsl.replica.trainer.evaluation.validation_rows import ValidationRows

MAX_VALUES_PER_SAMPLE = 1024
"""Of outputs and labels. More could be an image, as that of a segmentation model or an autoencoder."""
MAX_RESULT_BYTES = 2**30


def encode_sample_results(rows: ValidationRows, pooled: PooledMetrics, clients: list[int]) -> bytes:
    """Raise `TaskError` with the reason if the results cannot be stored."""
    keys = {
        client: bytes(stored.sample_keys)
        for client, stored in zip(clients, map(rows.clients.__getitem__, clients), strict=True)
        if len(stored.sample_keys) == KEY_BYTES * sum(len(batch.labels) for batch in stored.batches)
    }
    if not keys:
        raise TaskError(
            "no client has sent sample keys. One sends them if its policy allows row storage, and its "
            "samples have ids or consist of dense tensors"
        )
    batches = [batch for client in keys for batch in rows.clients[client].batches]
    tensors = [x for batch in batches for x in (*batch.outputs.leaves, batch.labels) if x is not None]
    sample_count = sum(len(batch.labels) for batch in batches)
    remedy = "reduce them in Task.select_metric_inputs"
    if (byte_count := sum(x.nbytes for x in tensors)) > MAX_RESULT_BYTES:
        raise TaskError(
            f"its outputs and labels have {byte_count:,} bytes, over {MAX_RESULT_BYTES:,}; {remedy}"
        )
    inputs, row_leaves = pooled.collect_inputs(batches)
    leaves = tree_leaves(inputs)
    value_count = sum(x.numel() for x, has_rows in zip(leaves, row_leaves, strict=True) if has_rows)
    if value_count > MAX_VALUES_PER_SAMPLE * sample_count:
        raise TaskError(f"a sample has over {MAX_VALUES_PER_SAMPLE:,} output and label values; {remedy}")
    if len(tree_leaves(decode_tree(content := encode_tree(inputs)))) != len(leaves):
        raise TaskError("the outputs have a container that is not a dict, a list or a tuple")
    digests, label_value_count = (
        b"".join(_hash_labels(x.labels) for x in batches),
        batches[0].labels[0].numel(),
    )
    return msgspec.msgpack.encode(
        SampleResults(SAMPLE_RESULTS_FORMAT_VERSION, keys, content, row_leaves, digests, label_value_count)
    )


def _hash_labels(labels: torch.Tensor) -> bytes:
    """Hash each row as float32, so that the dtype, the sign of 0 and the bits of a NaN have no effect."""
    values = (torch.view_as_real(labels) if labels.is_complex() else labels).detach().cpu().float()
    rows = torch.where(values.isnan(), torch.nan, values + 0.0).numpy()
    return b"".join(hashlib.sha256(row.tobytes()).digest()[:8] for row in rows)
