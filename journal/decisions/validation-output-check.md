# Check every validation batch

**Problem.** A pooled metric needs the outputs of all batches as if one pass had produced them. 0.4.0 inferred a row layout from the first
batch, and compared attributes to guess what the loss had written. Each fix added a probe and left a residue: packed outputs were refused if
the first lengths were equal, sorted ones gave wrong metrics, and a forward pass with state made them depend on the order of the replies.

**Decision.** No layout is inferred. Outputs are concatenated only if every check pass shows one row for each sample, a constant or a scalar.
Anything else gets one pass on the stored activations, or the Task's `select_metric_inputs`. Every pass starts from the committed state.

| | 0.4.0 | Now |
| --- | --- | --- |
| 300 random sequence layouts and lengths | 103 refused | 300 right |
| `test_metrics_equal_those_of_one_pass`: 14 layouts, 15 seeds each | 11 layouts wrong or refused | All right |

## The check

| Option | Result |
| --- | --- |
| Metrics for each client alone | Two clients with AUROCs of 0.63 and 0.64 pooled to 0.83. |
| A forked trainer, to discard the writes | The child hung after the parent had used 3 threads. |
| The prototype: each batch reversed between two extra rows, within 1e-4 of that batch's maximum | Right on the 300 layouts. Rejected by reasoning: another batch size may select another kernel, bfloat16 has steps of 4e-3, and a batch of one small logit has no scale. One false alarm fails a large evaluation. |
| A cyclic permutation at the same size, within 1/16 of the evaluation's largest distance between samples | Chosen. ResNet-18, DenseNet-121 and ViT-Tiny passed, the first and last in bfloat16 too. |

- The prototype ran the first rows of all batches together at the end. With 900 clients and 400 kB rows, every reply is one row, so that would be
  all activations. Each batch's first row is now paired with its client's first row, and the clients' first rows meet at the end.
- Those passes have another size, so they tolerate rounding, and flips of an argmax in up to a quarter of the values. They find ranks and batch statistics.
- The prototype sent random outputs and parameters to the single pass. A variational head is an ordinary model, so both are still combined.
  Under one seed, noise belongs to a row's index: even rows must not change when the odd ones get other samples.
- A failure: the first version judged that by the distance between rows, which includes the noise. Noise of 100 times the signal hid a sort.
  The scale is now the change of the odd rows.
- A loss on all pairs is grouped by running the model on each group, so it no longer needs to know the layout.

### One scale for each column

The first version had one scale for each tensor. Beside a column of scale 1,000, a sorted one passed: `gpsl simulate` reported 0.096 for a metric of 0.365.
Each column now has its own maxima. The feared false alarms need rounding that depends on a row's index, so that was measured, for 2 to 37 rows on 1 and 3 CPU threads:

| Model | Largest error under a permutation |
| --- | --- |
| ResNet-18, DenseNet-121 and ViT-Tiny, in float32 and bfloat16 | 0 |
| Two perceptrons in bfloat16 | 0 |
| The same in float32 | 2e-7, in up to 84% of the values |

So the guess that bfloat16 is the risk was wrong. But float32's error can change an argmax, or a constant near 0, and either forced the single pass.
A wrong order changes at least two rows of a column, so the second largest error now counts, and only above an absolute 1e-5 (less if all values are below 1).
Comparing sorted columns was rejected by reasoning: the rounded copies of one sample exchange their values exactly.
The X-ray example's three models were concatenated in all 36 evaluations: float32, and bfloat16 with qint4; classifier weights times 1,000, 1 and 0.01; replies of 1 to 11 rows. No GPU was tried.

### One batch-dependent column

A permutation changes no statistic of the batch, and the passes of another size tolerated a quarter of a tensor. So one centered, ranked or softmax column
beside others kept its per-batch values: all 7 test functions gave wrong metrics, such as -0.74 for 0.60. A test of rounding even required that for a column that added the batch size.

| Option | Result |
| --- | --- |
| A quarter of each column | Rejected by reasoning: among the thousands of columns of a segmentation's argmax, one flips in a quarter of a few samples. |
| In the passes on first rows, replace the odd rows: the even ones keep their index and batch size, and so their rounding | Chosen, with the columns' own scales. It adds two passes to each of those. |
| For a dependence on the size alone: a column that changes by 1/16 of its value in over three quarters of the samples | Chosen too. Rounding is likely to do that only with few batches, where the single pass is cheap. |

All 7 are now right, with 6 seeds each. A perceptron, a convolutional network, a transformer, a packed LSTM and a mixture of experts returned their untrained outputs with their ReLU,
argmax and softmax. All 30 evaluations were concatenated: float32 and bfloat16, in 2, 12 and 32 replies. No GPU was tried. There the last two models, whose inner shapes depend on the other rows, are the likeliest false alarms.

## The memory of the single pass

`max_in_flight_bytes` bounds the activations, but not the model's tensors: 288 kB of activations needed tensors of 9 GiB.
The kernel would kill the trainer, and the next leader would repeat the evaluation.

| Option | Reason |
| --- | --- |
| Extrapolate the tensor sizes of smaller passes | Not built. A dispatch mode sees neither a fused kernel's workspace nor the metrics' NumPy arrays. |
| Lower `RLIMIT_DATA` to the present size plus 80% of the available memory, while the metrics are computed | Chosen. The allocation raises, for concatenated outputs too. Another process can still take that memory meanwhile. |

An allocation error used to start the search for clients with invalid labels, which would have omitted the largest clients. It now fails the evaluation.

## The stored activations

Whether the single pass is needed is known only at the end, so every evaluation stores its activations.

| Option | Reason |
| --- | --- |
| Memory | Every large evaluation would add 4 GiB to the leader, where an exact ResNet step has 0.1 GiB in flight. Sharing the windows' budget would make the limit depend on timing. |
| A file in the state directory | A crash would leave data that can be inverted to images. |
| An unnamed file in `TMPDIR`, above 64 MiB | Chosen. AES-GCM with a key in memory makes its freed blocks useless. It yields to a free-space reserve, and its loss fails only an evaluation that needs it. |

The trainer did not learn of an abandoned evaluation, so a former leader would have kept the file. `EndEvaluation` releases it.

## Restoring the state

Parameters and buffers are copied back without a comparison. Attributes use training's checkpoint code. Values above 64 KiB that training treats
as constants are not copied, because a Task may hold a whole dataset: their checksums are compared once, and a change fails the evaluation.
The code before the cut is traced in evaluation mode on the new model and on the loaded one, which finds a flag that only validation reads.

## Cost

CPU seconds of one evaluation on one thread, from single runs on a busy machine. The losses were bit-identical.

| Server half | Clients × replies × rows | 0.4.0 | Now |
| --- | --- | --- | --- |
| Perceptron | 900 × 1 × 200 | 1.9 | 4.4 |
| ResNet-18 | 3 × 1 × 30 | 4.1 | 8.8 |
| ResNet-18 | 8 × 3 × 1 | 3.6 | 8.4 |
| ResNet-18, bfloat16 | 3 × 2 × 7 | 2.8 | 3.6 |
| DenseNet-121 | 4 × 3 × 1 | 4.5 | 10.8 |
| ViT-Tiny, bfloat16 | 3 × 2 × 5 | 2.8 | 4.4 |

A Task with `select_metric_inputs` runs no check pass and stores nothing.

The reference epoch evaluates 900 clients of 100 rows at most once a minute, on the trainer's thread. The check raised that from 1.1 s to 3.5 s,
and `select_metric_inputs` in the synthetic Task lowered it to 1.6 s. A third of the rest saved and restored all of the evaluation's attributes around each request,
which now covers only those that training may share. Nine runs of each on a busier machine then took 1.5 to 2.0 s (median 1.7) for 0.4.0, and
1.6 to 2.2 s (median 1.9) now: 0.3% of a minute, for the restore before each pass.
