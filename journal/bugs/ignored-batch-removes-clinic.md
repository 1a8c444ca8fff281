# A batch of ignored labels removed its clinic from validation

Case `ignored_batch_removes_clinic_from_validation`, found by an independent test of validation.

**Symptom.** With an auxiliary head, a clinic whose last batch had only the label -1 was missing from each result, and early stopping paused the run.

**Cause.** A batch's NaN made the leader call the loss on all rows, to distinguish ignored labels from a divergence. The model held the auxiliary logits of two rows,
so that call raised, and the clinic was blamed.

**Fix.** If that call raises and no batch's own call has, the loss is the mean of the defined batches. It is NaN if an undefined batch has an output of NaN or +inf.
An invalid label still costs its client.

**Test.** `test_undefined_batch_loss_with_an_auxiliary_output_for_each_sample` in tests/replica/trainer/test_evaluator.py.

**Cost.** One more call of the loss in that case. A divergence of only the auxiliary head, in only some batches, counts as ignored labels.
