# NumPy and PyTorch drew the same integers in the model builders

Case `model_builders_share_seed`, found by a check of an earlier fix.

**Symptom.** Two random masks of a model were equal.

**Cause.** [The earlier fix](correlated-generators.md) left the builders out, for stored runs' constants.

**Fix.** They follow the run's `has_independent_seeds`.

**Test.** tests/training/test_late_changes.py.

**Cost.** In a new run, what a builder draws from NumPy's global generator differs from 0.3.0's.
