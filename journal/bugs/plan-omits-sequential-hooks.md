# The plan's cuts omitted the hooks of a Sequential half

Case `plan_omits_sequential_hooks`. Found by an independent test of the operator's tools.

**Symptom.** `gpsl plan` failed with a shape error for a Task that trains.

**Cause.** Each cut was a new `nn.Sequential` of the layers alone.

**Fix.** A cut calls the halves themselves. Inside a half, it calls a shallow copy that keeps the pre-hooks and runs
only the first layers. It has no cost.

**Test.** `test_cuts_include_the_hooks_of_sequential_halves` in `tests/planning/test_plan.py`.
