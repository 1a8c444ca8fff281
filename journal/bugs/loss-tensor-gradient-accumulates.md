# The gradient of a plain tensor in the optimizer added up

Case `loss_tensor_gradient_accumulates`, found by an independent test of the Tasks. The trainer resets only the model's gradients, and refused an optimized tensor
outside the model only if it was an `nn.Parameter`. The weights differed from plain PyTorch's.

Any such tensor is now refused, with the advice to put it in the server model. Resetting its gradient would not be enough, because the state, the clipping and the export would lack it.
Test: `test_optimized_tensor_outside_the_model_is_refused`.
