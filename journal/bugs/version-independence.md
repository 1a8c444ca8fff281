# Four differences between versions of PyTorch and Python

PyTorch 2.6 and 2.10 were not run. Their causes come from PyTorch's source, and each test reproduces the cause on 2.13.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A float8 attribute fails on PyTorch 2.6 | DLPack raises `RuntimeError` before NumPy can raise the `TypeError` that callers expect. | `encode_tensor` raises it itself. |
| `view(x.shape)` after the cut raises `TypeError` on 2.6 | `THPUtils_checkIndex` clears the error that the placeholder's `__index__` has raised. `torch.Size([x.shape])` gave a `TypeError` on 2.13 too. | The pass remembers its refusal, and raises it again. |
| `nn.Unflatten` disables replay on Python 3.14 with PyTorch 2.10 | The guard followed `__annotate_func__` as a special method. It names the class's type alias `NamedShape`, which the guard cannot inspect. | The guard skips annotation functions. |
| A frame nested 50,000 deep is accepted on Python 3.14 | msgspec skips unknown trailing fields recursively. Python 3.14 limits the stack's bytes: 100,000 levels passed, and 200,000 raised `RecursionError`. | A message's unknown fields may be 500 levels deep. |

`forbid_unknown_fields` would have been shorter, but the `Hello` of a later release must decode, so that the refusal can name both versions.
A scan of every frame in Python would be too slow. So only a frame whose array is longer than its schema is scanned, which costs the others 0.4 µs.
An unknown field of a nested struct still has only the interpreter's limit: it is skipped or refused, and never crashed the process at the depths above.
