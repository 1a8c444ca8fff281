# A mean over padded sequences was accepted

Case `padded_pooling_mixes_samples`, found by an independent test of training.

**Symptom.** The weights differed from plain PyTorch's.

**Cause.** The check compared only the first sample of one pair, which was the longer one.

**Fix.** It compares both samples of five pairs. `scale_grad_by_freq` is refused by name. A client whose ten samples
pair up in equal lengths still passes.

**Test.** tests/training/test_common_recipes.py.

**Cost.** Eight more samples and 20 more passes when a client loads a Task.
