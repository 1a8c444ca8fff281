# Sharing a step among workers

## Problem

One process on the leader did all of the server's arithmetic, so more machines made nothing faster. DistributedDataParallel is no answer.
In a prototype with BatchNorm and a weighted loss, its gradient differed from the batch's by 67%, and its bits changed with the number of ranks.
The step must equal one process's up to rounding, and its bits must not depend on the workers.

So a batch has a fixed number of shards, and a worker must be able to hold several. With BatchNorm, those cannot simply run one after another.

## How a worker holds several shards

| Option | Intercepts | Result |
| --- | --- | --- |
| A tensor subclass that runs each function once for each shard (`experiments/sharded_tensor`) | Every PyTorch function, and the generator at each call | It refuses custom autograd functions and `.item()`. Dropout under activation checkpointing gets wrong gradients. |
| One thread for each shard, switching at BatchNorm | `batch_norm`, and the generator at each switch | 1.8 to 1.9 times plain PyTorch's time in the prototype, with shards of 8 rows. Not rebuilt. |
| **One process for each shard** | `torch.batch_norm` | Chosen. Checkpointing, custom functions and data-dependent branches needed no code. |

The rule was to prefer the processes if they take at most 1.25 times the subclass's time.
`experiments/sharded_tensor/compare.py` alternates the variants, with 16 rows in a shard at 224 px, and includes the optimizer and all copies between processes.
Each figure is the median of 3 to 5 steps, in seconds, with the CPU time in parentheses.
The host was an AMD EPYC with 32 cores and a load of 25 to 50, so the wall times on several cores are unreliable.

| Model, B, cores x threads | No shards | Processes | Subclass | Processes / subclass |
| --- | --- | --- | --- | --- |
| ResNet-18, 64, 1 x 1 | 5.95 (5.94) | 6.76 (6.74) | 6.24 (6.23) | 1.08 (1.08) |
| The same, with the Task's values in each request | 6.78 (6.52) | 7.14 (6.94) | 6.99 (6.70) | 1.02 (1.04) |
| ViT-Tiny, 32, 1 x 1 | 4.07 (4.07) | 3.52 (3.51) | 4.27 (4.26) | 0.83 (0.82) |
| ResNet-18, 128, 4 x 4 | 3.93 (13.0) | 8.81 (17.8) | 5.65 (16.0) | **1.56** (1.11) |
| ResNet-18, 128, 4 x 1 | 11.8 (11.8) | 5.11 (13.7) | 12.3 (12.3) | 0.41 (1.11) |
| ViT-Tiny, 64, 4 x 4 | 7.65 (11.3) | 12.1 (15.1) | 11.6 (15.3) | 1.04 (0.98) |

The CPU time is within the limit in every case. The wall time is not, when multi-threaded shards take turns at 30 barriers on cores that other programs also use.
The probable cause is that each turn wakes a sleeping OpenMP team; that is not confirmed on an idle machine.
On the same four cores, four single-threaded shards at once (5.11 s) beat the subclass's best (5.65 s).

The cost of the choice is memory. Each shard has its own parameters, their gradients, and a shared buffer of the same size.

## Where the state lives

| Option | Result |
| --- | --- |
| Every worker runs the loss and the optimizer, and they exchange gradients all-to-all, as in the prototype | The least traffic on any one link. But a worker must be restored when it joins, repeats the Task's side effects, and needs the labels and the hooks of the client-side optimizer. Workers must also accept connections. Not built. |
| **Workers keep no state** | Chosen. The server model is one autograd node on the leader, so the loss, hooks, clipping, the moving average and commits needed no change. A worker joins with its next request, and a lost one costs one pass. |

The price is the leader's link. A step moves 2 N P bytes for N workers and P bytes of parameters, plus the rows and their gradients.
The trainer's TLS threads moved 0.9 GB/s on loopback, with 4 connections on the busy host.
At that rate, ResNet-18 on 16 workers needs 2.0 s a step for its 1.8 GB (modelled), which is about the prototype's whole step. ViT-Tiny needs 0.8 s.
So this design does not reach the prototype's speed on 16 machines. It has not run on separate machines.
The next steps keep the workers stateless: a tree of workers that relays the parameters and adds the subtotals, rows that stay quantized, and omitting frozen parameters.

## Results

| Measurement | Result |
| --- | --- |
| Relative L2 error of the gradients in float64, for timm's ResNet-18, DenseNet, ConvNeXt and ViT, each with a weighted, a masked and a pairwise loss | 8e-16 to 2e-14 |
| Weights with 0, 1, 3 and 8 workers, and through a kill, a pause and a partition of a worker and a kill and a pause of the leader | Bit-identical |
| The longest commit gap of `workloads/workers.toml`, in which a worker is killed | 0.20 s |
| Models that the comparison accepted besides those | EfficientNet-B0, Swin, BiT with weight standardization, and ViT and DenseNet with checkpointing |

## Wrong guesses and limits

- A `TorchFunctionMode` seemed the clean way to intercept BatchNorm. But it sees every call, and a checkpointed layer runs again in the backward pass, outside the mode's block. A shard's process belongs to gpsl, so it replaces the function.
- Comparing only the model would accept a loss that sums a list which a forward hook fills: on the leader that list stays empty. So the comparison includes the loss, on a new instance of the Task.
- The prototype's comparison refused Gaussian noise, because it made only dropout constant. Now all elementwise draws are constant, and their count finds a draw that the whole batch should share.
  Constants hide code that combines samples only through a random mask: timm's DropBlock is accepted, although each shard scales by its own mask.
- The rule that `trainer_shards` divides `batch_size` first broke the Task's check, which replaces the batch size with 4. A test with 4 shards missed that.
