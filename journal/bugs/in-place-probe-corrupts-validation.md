# A probe changed the first validation batch

Case `in_place_probe_corrupts_validation`, found by an independent test of Tasks.

**Symptom.** With a server half that begins with `x += position` and trims its output, the validation loss was 0.0076 instead of 0.0039.
With a sorted output, the accuracy was 0.34 instead of 0.995.

**Cause.** The probe for sorted outputs passed the stored activations to the model, which changed them in place.

**Fix.** Every probe gets a copy.

**Test.** `test_probes_leave_the_activations_of_an_in_place_model_unchanged`. **Cost.** One copy for each probe.
