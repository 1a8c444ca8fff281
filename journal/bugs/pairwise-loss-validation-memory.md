# A contrastive loss needed quadratic memory in validation

Case `pairwise_loss_validation_memory`, found by an independent test of Tasks.

**Symptom.** With 20,000 validation samples, the trainer peaked at 8.2 GiB. It now peaks at 0.8.

**Cause.** `compute_loss` got all rows at once.

**Fix.** Above 4,096 rows, the loss is the mean over equal groups of shuffled rows. The shuffle has a fixed seed, and starts
from the order of the clients' indices. An output with several rows for each sample is still pooled.

**Failed attempt.** A square tensor in the loss selected the mean of the batches' losses. An independent check found three
regressions: `pairwise_loss_of_sorted_validation` (a loss of 0), `reply_order_changes_validation_loss` (the detection used the
first reply) and `dice_loss_taken_for_pairwise` (an image of 2B × 3B pixels). The detection is deleted.

**Rejected for several rows for each sample.** The [layout probe](left-padded-flattened-output-loss.md) finds each row's sample, so such outputs could be
grouped too. But that changes a loss that is exact today whenever it fits in memory: in a prototype, a contrastive loss on two views of 4,200 samples
fell from 7.58 to 6.89. Grouping only after a failed allocation would make the value depend on the host.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** Above 4,096 rows, a contrastive loss has the scale of one group. Other losses [stay pooled](grouped-loss-biases-rmse.md).
