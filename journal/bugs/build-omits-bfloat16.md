# The build omitted the CPU's bfloat16 instructions

Case `build_omits_bfloat16`, found by an independent, model-run reading of the trainer.

**Symptom.** Not shown, since that needs two kinds of CPU. Replicas with and without AMX counted as one build.

**Cause.** PyTorch reports AVX512 for both, but chooses other bfloat16 kernels.

**Fix.** The build names the instructions if the run has `mixed_precision`, or if the Task's code has `autocast` or
`bfloat16`.

**Test.** tests/training/test_late_changes.py.

**Cost.** Such a run needs `accept-build` to move between those CPUs.
