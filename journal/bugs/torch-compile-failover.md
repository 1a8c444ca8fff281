# A failover changed the weights of a compiled server half

Case `torch_compile_failover`, found by an independent test of the Tasks. The first leader had compiled kernels for a dynamic size, after its check on 4 rows, and the next one for a static size.

Static shapes alone would leave the limit on recompilations, after which a function runs eagerly, and validation reaches it at a moment that depends on timing. So `torch.compile`
now has no effect in a process that builds a Task's models. Test: `test_compiled_functions_round_alike_in_every_call`. Cost: whatever the compilation had gained.
