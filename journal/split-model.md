# Splitting a library's model by name

The X-ray example carried its own ResNet because only a `Sequential` can be sliced. torchvision's and timm's models
call `torch.flatten`, add class tokens and apply dropout in their own `forward`.

| Option | Result |
| --- | --- |
| A table of layer orders for each architecture | Not built: every new model or library version needs an entry. |
| A hook that aborts the forward pass at the cut | Not built: it gives the client half, but the server half cannot skip the first layers, and nothing says who owns `cls_token`. |
| Trace the whole model with `torch.fx` | Not built: any block that branches on a tensor would fail, and BatchNorm subclasses would dissolve into functions. |
| Trace only the modules that contain the cut | Chosen. Every other module stays a leaf with its own class, hooks and keys. |

A trace fixes `self.training` (timm's ResNet passes it to `F.dropout`), so each half holds two traces. A trace would also
fix a random draw without any error, so the generators' states are compared around it. The first version refused a
constant buffer that both halves read; each now gets a copy.

Outputs are bit-identical to the unsplit model's, in both modes, for ResNet-18, DenseNet-121 and a ViT from each of timm 1.1.0
and torchvision 0.29.1.

## An environment for timm

timm imports torchvision, whose PyPI builds link against `libtorch_cuda.so`. So it does not import beside the CPU build of the
pinned PyTorch 2.13.0. At first those tests were skipped, the deployment test had a small DenseNet of its own, and the example kept
its ResNet: the promise was tested nowhere.

| Option | Result |
| --- | --- |
| Another torchvision beside 2.13.0 | 0.28.0 lacks its operators, and 0.29.1 requires PyTorch 2.14. |
| Move the pin | Not tried: the fused optimizers are enabled for 2.13 only, and every figure was measured on it. |
| Stub torchvision's operators | Rejected: it would test a library that no user has. |
| A second environment, `.venv-xray` | Chosen. It installs in 2 minutes and takes 5.6 GB. It also runs real clusters on PyTorch 2.14.1. |

The tests that need it have the marker `timm` and import it unconditionally, so a broken installation fails instead of skipping.
`gpsl simulate` wrote `client.` and `server.` keys even after `split_model`, which the first such test found.

timm's own loader is not used for the weights: with another class count it loads non-strictly, so a file of another architecture
would only log a warning. The accuracy suite keeps a plain ResNet-18, since its results come from the pinned PyTorch.

## Averaged weights

The first version sent the averaged client half for validation. Unit tests passed, and the first real run stopped: a client
refuses weights whose digest is not in its chain. Relaxing that check was rejected. The released weights now carry the average
behind the trained values, which doubles their size while `ema_decay` is set. The average advances once per window, so both
halves are sampled at the same steps, and the server-side step costs nothing more.

The example's learning test takes 10 steps with timm's ResNet, where the former one took 6. After 6, the loss was 0.374 against the
unchanged limit of 0.322.
