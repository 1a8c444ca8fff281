# A constant that the first pass draws differed between clients

Case `lazy_random_constant_differs_by_client`, found by an independent test of the client's checks. No release has this bug.

**Symptom.** A lazily drawn random projection had another matrix at each clinic, and after each restart.

**Cause.** The check's first pass, with one random key on all clients, had filled that cache. Once the check got its own module, the first real pass did.

**Fix.** The check runs two first passes with different keys. If a later pass then differs, the module that trains begins with a pass that has the check's inputs and key, on the committed weights.

**Limit.** A dropout before that draw, on inputs whose shape differs between clients, still shifts it (`xfail`).

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. Four more passes in the check. Such a model takes a pass of two rows before its first one, and before each validation pass.
