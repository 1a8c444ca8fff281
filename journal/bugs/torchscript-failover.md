# A failover changed the weights of a scripted function

Case `torchscript_failover`, found by an independent test of the Tasks. TorchScript runs a process's first calls unoptimized, and later ones with other gradient formulas.

Its profiling is now off in the trainer and the clients, so every call is unoptimized. That costs the fused kernels. Test: `test_compiled_functions_round_alike_in_every_call`.
