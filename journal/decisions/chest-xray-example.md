# The chest X-ray example

## The model definition

The example first defined its own ResNet, because torchvision does not import beside the pinned CPU build of PyTorch. It now
splits a timm model, in [an environment of its own](split-model.md#an-environment-for-timm). The measurements below used the
first definition, which computes the same function.

## The client-side learning rate

Wrong guess: frozen BatchNorm cannot compensate for a change in the layers before it, so the client side should
need a much lower rate. Measured in one process: cut at `layer2`, 1,024 phantoms at 96 x 96, 64 steps of 32,
server-side rate 1e-3, seeds 1 to 3.

| Weights | Client-side rate | Validation loss | Mean AUROC |
| --- | --- | --- | --- |
| ImageNet | 1e-5 | 0.131, 0.116, 0.132 | 0.987, 0.994, 0.989 |
| ImageNet | 1e-4 | 0.121, 0.111, 0.132 | 0.992, 0.997, 0.986 |
| ImageNet | 1e-3 (chosen) | 0.107, 0.089, 0.112 | 0.999, 1.000, 0.999 |
| Random | 1e-5 | 0.057, 0.065, 0.062 | 0.998, 0.998, 0.998 |

The separate rate was removed. Random weights do at least as well as pretrained ones on phantoms, so this
does not tune anything for real X-rays, or for long windows.

## The default cut

Wrong guess: `layer2`, because its activations are half those of `layer1`. Under the default memory limit the
windows are only a few steps long, and the weights dominate the leader's traffic. Bounds from `measure_cuts.py`
at a 10 Gbit/s leader:

| Automatic depth | `maxpool` | `layer1` | `layer2` |
| --- | --- | --- | --- |
| 4 | 2.8 h | 4.5 h | 10.7 h |
| 2 | 2.7 h | 3.7 h | 6.8 h |

`maxpool` is one convolution away from the image, so the default is `layer1`. At depth 2, `layer2` is better if
the clinic's link is the bottleneck (3.0 h against 3.8 h at 100 Mbit/s). No cut makes activations anonymous.

## Freezing BatchNorm

Calling `eval()` once is undone by the next `train()`. A replacement class would change the layers' types, and a
forward hook would leave `training` true, so the check would need a special case. `freeze_batch_norm` overrides
`train` on each layer instead. The check then only calls `train()` and reads `training`, and also accepts a
model that keeps its BatchNorm layers in eval mode by its own means.
