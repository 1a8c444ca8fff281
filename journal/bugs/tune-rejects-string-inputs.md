# `gpsl tune` rejects string inputs

An independent test got "Node arity mismatch" for inputs with a string. The pooled batches treated each leaf as a tensor.
A collated sequence of strings is now one column. Cost: none. Test: tests/planning/test_string_inputs.py.
