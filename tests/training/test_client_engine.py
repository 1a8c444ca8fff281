import torch

from gpsl.model.direct_calls import compute_gradients


def test_gradients_equal_autograd_and_are_zero_for_an_unused_parameter():
    model = torch.nn.Sequential(torch.nn.Conv2d(1, 2, 3), torch.nn.Tanh())
    parameters = (*model.parameters(), torch.nn.Parameter(torch.ones(3)))
    inputs, output_gradients = torch.randn(4, 1, 5, 5), torch.randn(4, 2, 3, 3)
    expected = torch.autograd.grad(model(inputs), parameters, output_gradients, materialize_grads=True)
    actual = compute_gradients(model(inputs), parameters, output_gradients)
    torch.testing.assert_close(list(actual), list(expected), rtol=0, atol=0)
    assert all(parameter.grad is None for parameter in parameters)
