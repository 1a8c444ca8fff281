import pytest
import torch

from gpsl.ledger.layout import RowType, is_finite
from gpsl.model.tensors import encode_rows


@pytest.mark.parametrize("sign", [0, 0x8000])
@pytest.mark.parametrize("bits", [0, 1, 0x7F7F, 0x7F80, 0x7F81, 0x7FFF])
def test_bfloat16_finiteness_matches_pytorch_at_each_boundary(sign, bits):
    rows = torch.tensor([[0x3F80, sign | bits, 0xBF80]], dtype=torch.uint16).view(torch.bfloat16)
    assert is_finite(encode_rows(rows, "bfloat16"), RowType("bfloat16", (3,))) == rows.isfinite().all()
