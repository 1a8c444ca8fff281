# Left padding hid a flattened output's layout

Case `left_padded_flattened_output_loss`, found by an independent check of recent fixes, on real processes.

**Symptom.** A time-major GRU with 10 of 16 tokens padded validated at an accuracy of 0.255 instead of 1.0.

**Cause.** The probe compared only the first sample's rows under each layout, for one pair of samples, and took a tie for batch-major.

**Fix.** The probe permutes three subsets of a real batch, and excludes a layout in which another sample's row changes. A tie decides
nothing: the activations are kept, and the next batch is probed. If no batch decides, the metrics come from one forward pass on all
their samples, which is right for any layout. A model whose samples all have equal outputs needs no such pass.

**Rejected.** Reading all rows of the same two samples. A change of only the last position, or of the middle one, fits both layouts.

**Test.** `test_flattened_metrics_are_right_if_samples_differ_at_few_positions` in tests/replica/trainer/test_output_shapes.py. It replaces a
test of the deleted function, whose input fitted both layouts. On real processes, such a GRU has a loss of 0.002, and had 6.4 in 0.3.0.

**Cost.** Four more passes of a batch in each evaluation of a flattened output. While the layout is undecided, as for a collapsed model, that
recurs for each batch, and the activations stay in memory. The single pass needs memory for all samples.
