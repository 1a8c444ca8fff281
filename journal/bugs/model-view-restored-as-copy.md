# A failover turned a view within the server half into a copy

Found while reproducing the known issue of NumPy views. 0.3.0 has it too.

**Symptom.** A step stored a tensor and a row of it in attributes of a server-side module, and later steps changed the row
in place. After a failover the tensor no longer followed, and the weights differed.

**Cause.** The state [listed a model's views](scheduler-helper-loses-data.md), but only those of the other stores were restored.

**Fix.** `ModelHalf.load_weights` restores them.

**Test.** `test_view_keeps_a_base_with_the_same_owner`. **Cost.** None.
