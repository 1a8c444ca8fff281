import pytest
import torch

from gpsl.replica.trainer.model_description import _estimate_slot_bytes


@pytest.mark.parametrize(
    ("name", "options"),
    [
        *((name, {}) for name in ("SGD", "RMSprop", "Adagrad", "ASGD", "Adafactor", "AdamW", "NAdam")),
        ("SGD", {"momentum": 0.9}),
        ("RMSprop", {"momentum": 0.9, "centered": True}),
        ("AdamW", {"amsgrad": True}),
    ],
)
def test_estimate_equals_the_state_after_a_step(name, options):
    parameter = torch.nn.Parameter(torch.ones(400, 400))
    optimizer = getattr(torch.optim, name)([parameter, torch.ones(400, 400)], lr=0.1, **options)
    estimated_bytes, parameter.grad = _estimate_slot_bytes(optimizer), torch.ones_like(parameter)
    optimizer.step()
    actual_bytes = sum(x.nbytes for x in optimizer.state[parameter].values() if torch.is_tensor(x))
    assert estimated_bytes == pytest.approx(actual_bytes, abs=parameter.nbytes / 100)
