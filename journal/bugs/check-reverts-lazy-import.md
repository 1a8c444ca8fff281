# The check reverted what an import had registered

Case `check_reverts_lazy_import`, found by an independent test of the client's checks. No release has this bug.

**Symptom.** If the first pass imported a module that fills a registry, later passes raised `KeyError`.

**Cause.** The check undoes the changes of its passes, but Python runs a module only once.

**Fix.** Each record of the Python state accepts the changes that are made during the import of a Task's module. That includes the record that separates simulated clients.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. Two comparisons of the state for each such import.
