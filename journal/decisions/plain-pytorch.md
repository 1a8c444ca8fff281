# Ordinary PyTorch must train as it does unsplit

Several ordinary Tasks trained wrongly while the audit passed, because the audit sees samples and not arithmetic. Assigning
`parameter.data` left `WeightsCodec` holding aliases of the old storage. A restore stored tensors in row-major order, which a fused
kernel reads as `channels_last`. Augmentation libraries draw from generators that gpsl did not seed.

## Private generators

| Option | Result |
| --- | --- |
| Call `set_random_state` or `set_random_seed` where it exists | Not built: it knows two libraries, and misses a user's own generator. |
| Keep every input for the backward pass | Not built: the gradient would be right, but a restart would change the weights. |
| Seed all generators with one value | Not built: two random flips would always coincide. |
| Find the generators in the object graph, and key each by its attribute path | Chosen. An index instead of a path would shift when MONAI replaces a class-level generator with an instance's. |

With MONAI 1.6.2 (`Compose`, `OneOf`, `ArrayDataset`), Albumentations 2.0.8 and schedulefree 1.4.1, a run with two restarts of all
clients and one of the leader gave the same `model.safetensors` as an undisturbed one. A generator that `__getitem__` creates
without a seed cannot be found. The dataset probe now loads up to 32 rows twice instead of 2, so it misses a flip with probability
0.1 in 0.2% of the cases instead of 67%.

## Agreement of the passes

The forward pass records a CRC-32 of each chunk's activations. PyTorch picks some kernels by `requires_grad`, so the forward pass
now builds a graph too. The checksum outlives a reconnection; otherwise a retry would skip the check. A restarted client has none,
and may run on another CPU type, where the bits differ rightly.

`torch.autograd.grad` skips a reentrant checkpoint, so gradients accumulate in `grad`. The public way without SymPy's import,
`dot(outputs, gradients).backward()`, took 101 to 116 us for 36 rows of the synthetic task against 81 to 84 before. Calling the engine
takes 85, and the forward pass 43 against 37 to 41.

## The check before the first step

Replicas have no samples, and a clinic should not build the server half or import the optimizers. So the check has two parts. The
leader's part runs inside the first window, on real activations and labels, because zeros are not valid labels for every loss.

- Comparing weights cannot see a counter that first matters at step 1,000, and refusing every changed attribute would refuse
  `self.last_loss`. So numbers and small tensors in attributes are saved, and the check covers the rest.
- The first version repeated the same 4 rows, and passed a layer that divides by the mean of a list of earlier values.
- The check left a buffer behind that `forward` had registered, which changed the run. A restore now removes such buffers, as it must
  after a discarded window anyway.

| Model at 224 x 224, one core | Client | Leader |
| --- | --- | --- |
| ResNet-18 | 0.3 s | 3.1 s |
| DenseNet-121 | 0.4 s | 5.6 s |
| ViT-S/16 | 0.3 s | 11.1 s |

## Refused instead of supported

A client layer that changes its weights in `forward` (`Embedding(max_norm=...)`, an active max-norm constraint) would have to return
the change, and the changes of different clients do not add up. A constraint that first applies late stops the run at that window.

Twenty-one further Tasks ran on real processes with a replica restart, against a plain loop of 30 steps. These finished with a passing
audit and other weights:

| Task | Largest weight difference | Now |
| --- | --- | --- |
| A clamping hook on a client-side parameter | 0.065 | Refused. A linear hook, such as a mask, is exact. |
| An L2 penalty on the client half in `compute_loss` | 0.35 | Refused |
| An auxiliary loss in an attribute of the client half | 0.50 | Refused, if it is a scalar. Stored feature maps are common and harmless. |
| A list of past losses that first matters at step 11 | 0.62 | Restored; see below. |

The hook check scales one parameter's gradient. Comparing whole backward passes would mistake the rounding noise of a bias before a
normalization layer for a difference.

## State in Python attributes

No check of a fixed length sees a list that first matters at step 11, so the rule had to hold in every window.

| Option | Verdict |
| --- | --- |
| Refuse every attribute that changes | It refuses a list that only logs. |
| Save every attribute | A Task that holds a data set or a teacher would copy it in each window. |
| Detect changes by a tensor's `_version` | It misses `parameter.data.mul_()`, the usual update of a teacher, and NumPy arrays. |
| Save plain data that differs from its initial value, and refuse the changes that cannot be saved | Chosen. |

- An initial value above 64 KiB has only a checksum. Without a copy, a discarded window's change could not be undone, so an in-place
  change is refused. The checksums cover 4 MiB for each window on average, so with more constants the refusal comes some windows late.
- A restore first resets every attribute to its initial value, so it ends in the same state in an old process as in a new one. It writes
  into an initial container, which the Task and a layer may share.
- Refusing every object that a step assigns would refuse a VAE's `self.posterior = Normal(...)` and a lazily created loss module. So the
  objects that the run's first window assigns are allowed, provided that each first window after a restore assigns them again.

Saving the synthetic task's state takes 0.48 ms instead of 0.28 (the fastest of 300 calls), once for each window.

The first version seemed to cost nothing, because it skipped a half's submodules; every test had its stateful layer at the top. It also
kept a submodule or a hook that a step had added, while it reset the attributes beside them. On real processes, a Task with a list and a
deque that first matter at steps 11 and 10 now writes the same weights with and without a leader kill, and did not before.

## State outside the Task's own attributes

That version searched no object of an installed package, and no closure, global or class attribute. A package's running average or an
`itertools.count` that first mattered after step 4 changed the weights in a failover, with a passing audit. It also broke a Task that
opens its log file when its step counter is 0: the counter was restored, and the file was not.

| Option | Verdict |
| --- | --- |
| Restore only `Task.state_dict`, and refuse every other change | It refuses a global list that only logs, and every Task that works today. |
| Trust a Task that has a `state_dict` | An incomplete one is the usual mistake. Only the attributes that it names are exempt. |
| Pickle what is unknown | Nothing is ever unpickled, and generators cannot be pickled. |
| Restore all that has attributes, and refuse an iterator or a byte buffer whose state changes | Chosen. |

- A package's object that owns a file, socket, thread or process is not searched. In other package objects, an unchanged number is
  not saved, because it may be a process id or a pointer.
- Globals and class attributes are found by following names from `compute_loss`, `forward` and the optimizers' builders, so a cache of
  the data loader is not copied. The evaluator and the check run another instance of the Task, and their changes are undone.
- A closure's constants are not saved: `total_steps` differs in a continued run. A scheduler's closure may hold a table of rates, so it
  has a store of its own, whose initial values are those of the new scheduler. A continued run advances that scheduler instead.
- A new leader that lacks a log file runs one step on zeros from the initial attributes, keeps the files that it opened, and then loads
  the state. Not restoring the counter would be wrong whenever the loss uses it too.
- The server half's state is saved before its window's client-side update. So a counter that a client-side hook kept in the Task was one
  update behind after a failover. **Wrong guess: that the check covered this.** It saved both halves at the same moment. It now saves them
  in the real order, and runs the server half ahead if the pipeline can.

An extension's object and a library's object with a file have no attributes that could be restored. Refusing every change would refuse
each TensorBoard writer, and refusing every unpicklable object would refuse an OpenCV filter that only the dataset uses. So the syntax
trees of the training code decide: only an object from which it obtains a value is observed, by its pickle.

Still invisible after step 4: a value that one half's code changes and the other half's hook reads, an object that the code reads only
under another name, and an extension's static variables.

## The extent of the searches

An `assert` in an optimizer's `step` made one test take 208 s and then refuse a decoder of an unrelated test module. pytest rewrites an
`assert` into calls of its own functions, one of which names a global that refers to the whole session. Any package with such a global
would do the same to a Task. **Wrong guess: that one search caused both symptoms.**

- The refusal needs a package outside the running environment's own directories, as with `--system-site-packages`. It counted as user
  code, so the search for globals reached 543 modules and classes instead of 5. Every `site-packages` and `dist-packages` now counts as
  installed. Each name was also looked up in every module; now a global name refers only to its function's module.
- The search for generators was slow in any environment. It now skips loggers, frames, module dictionaries and inserted names, and
  stops after 10,000 objects below an installed package's global. Skipping those globals would miss an installed Task's transforms.
