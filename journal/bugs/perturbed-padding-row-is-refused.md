# A text encoder was refused for a padding row that only the check had changed

Case `padding_embedding_is_refused`, found by an independent test of the client checks. No release has this bug.

**Symptom.** A sum over `Embedding(padding_idx=0)`, on a batch trimmed to its longest sequence, was refused as mixing samples.

**Cause.** `perturb_weights` moved the padding row away from 0, which training never does.

**Fix.** It keeps the `padding_idx` row of an `Embedding` or an `EmbeddingBag`, and the zero rows of a frozen one.

A first version still perturbed a plain parameter that the model passes to `functional.embedding`. One more pass now records those calls.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. One scan of each frozen table for each perturbation.
