import pytest
import torch

from gpsl.ledger.layout import RowType
from gpsl.model.tensors import encode_rows
from gpsl.replica.gateway.windows import InvalidReplyError, check_rows


@pytest.mark.parametrize(
    ("dtype", "value", "advice"),
    [
        ("float16", 7e4, "float16 overflows .* activation_dtype"),
        ("bfloat16", torch.inf, r"\(if training diverges"),
    ],
)
def test_advice_for_infinite_activations_depends_on_their_type(dtype, value, advice):
    with pytest.raises(InvalidReplyError, match=advice):
        check_rows("activations", encode_rows(torch.tensor([[value]]), dtype), 1, RowType(dtype, (1,)))
