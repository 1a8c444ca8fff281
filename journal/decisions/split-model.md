# Splitting a library's model by name

The X-ray example carried its own ResNet because only a `Sequential` can be sliced. torchvision's and timm's models
call `torch.flatten`, add class tokens and apply dropout in their own `forward`.

| Option | Result |
| --- | --- |
| A table of layer orders for each architecture | Not built: every new model or library version needs an entry. |
| Trace the modules that contain the cut with `torch.fx` | Released in 0.2.0, and wrong. Outputs were bit-identical, and only outputs were compared. A trace drops `no_grad`, autocast, custom backward passes, Python state and `train()`. It refused any test of a shape or a dtype. |
| Require an example input, and run the whole model on it in the server half | Not built: it breaks every existing Task, and repeats the client layers in each step. |
| Send the input's shape from the clients | Not built: the optimizers and the fingerprint need the partition before any client joins. |
| Call the model in both halves, with a placeholder as the server half's input | Chosen. |

## Placeholders

The client half raises an exception when the cut returns. The server half skips the client's modules, and the cut returns the
activations. In between, Python may test a placeholder. `split_model` searches once for answers that reach the cut: each condition
is first false, and then true in a further pass. All such paths must run the same operations after the cut. The same passes give
the order of first use, so the fingerprint and the parameter order equal 0.2.0's for all 18 compared cuts of timm 1.1.0 and
torchvision 0.29.1. The search takes 0.03 to 0.5 s there, and 2.3 s for torchxrayvision 1.5.7's DenseNet.

What went wrong:

- A condition was identified by its bytecode offset. CPython 3.11 specializes `len(...)` after a few calls, and the offset
  then differs. The unit tests passed, since their models were already warm. It is now the source position.
- To find client code that depends on a step counter, the counter was replaced with a placeholder. `set_grad_enabled` accepted
  that silently, and a counter that advances after the cut was missed. The check now extrapolates each changed number to 10^7 steps.
- timm's ResNet lost its replayed step, because its `forward` mentions `checkpoint_seq`, which the state guard cannot follow.
  The guard now skips functions that the pass does not call.

A check on one model would pass a hook that stores a client-side tensor for later layers, so it uses two instances. With 2 images of
224 x 224 on one loaded core, its steps took 3.5 s for ResNet-18, 8 s for DenseNet-121 and 21 s for ViT-B/32.

Server-side forward and backward pass, medians of three alternating runs on a heavily loaded host:

| Model | Trace | Own `forward` |
| --- | --- | --- |
| Perceptron, B = 256 | 436, 263, 419 µs (never replayed) | 143, 245, 140 µs |
| The same with an operator that prevents a replay | 497, 296, 467 µs | 422, 427, 364 µs |
| ResNet-18 after `layer1`, 32 x 32 images, B = 4 | 45, 51, 59 ms | 55, 56, 58 ms |
| The same, B = 32 | 126, 156, 97 ms | 94, 104, 112 ms |

An earlier series of the second row gave 459, 478, 452 against 388, 714, 597 µs. An eager step does pay for the placeholder's pass.

## Flags that are first set late

Extrapolation finds counters, but not a flag that a loss threshold or an optimizer hook sets.

| Option | Verdict |
| --- | --- |
| Refuse a change of any attribute that is read before the cut | It refuses `self.step += 1` at the top of `forward`. |
| Repeat the search for the cut after each window | The additional passes would advance the Task's iterators. |
| Give each placeholder a checksum of its operations, and compare that of the cut's input in every step | Chosen. The reference is in the saved state; otherwise a new leader would take the changed value as its reference. |

The client's layers do not run on the leader, so the values that their code names are compared too. The reference is the first two
passes and not the constructor's state, because many models call `self.backbone.eval()` in `forward`. A flag that an enclosing
`forward` reads only in evaluation mode, or inside a branch on the input's values that the placeholder does not take, is not seen.

A client gets its rows of the true activation gradient, so a hook that clamps each element is exact. Refusing every nonlinear hook would
have been wrong. The check refuses a backward pass in which the effect of one row depends on the other.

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
