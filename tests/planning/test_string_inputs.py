import torch
from torch.utils.data import default_collate

from gpsl.planning.pooled_data import _concatenate_batches, _select_rows


def test_strings_stay_with_their_rows():
    parts = [default_collate([({"text": str(row)}, row) for row in rows]) for rows in ([0], [1, 2])]
    inputs, labels = _select_rows(_concatenate_batches(parts), torch.tensor([2, 0]))
    assert (inputs["text"], labels.tolist()) == (["2", "0"], [2, 0])
    assert _select_rows((inputs, labels), slice(1, None))[0] == {"text": ["0"]}
