# Validation refuses outputs that are not batch-first

**Problem.** If the batches' outputs could not be concatenated, an evaluation ran one forward pass on all samples. For that case, every evaluation kept all activations, up to `max_in_flight_bytes`, and encrypted them into a temporary file.
With rows of 131 kB, the default of 4 GiB holds 33,000 samples, so the pass could not serve a real validation set. The standard image Task paid for the file and never read it.

| Option | Result |
| --- | --- |
| Keep the single pass | A second way to pool, a store of invertible activations on disk, and limits for pairwise outputs |
| Delete it together with the [output check](validation-output-check.md) | About 230 lines fewer still, and one forward pass for each batch instead of three or more. But a model that sorts its batch, or a time-major output of length B, would get wrong metrics silently. |
| **Keep the check, and refuse what fails it** | The error names `select_metric_inputs`, and usually comes before the first step. |

A false alarm of the check used to cost only the single pass, and now fails an evaluation. The first version kept the whole check, and so refused a model with quantization observers, whose rows depend on their batch.
A plain loop concatenates such rows, so the analysis of that dependence is deleted too. Only the shapes and the order of the rows are checked.
Each test of a layout that needed the single pass now expects the refusal. Those of the store and of the pass's own limits are gone.
