# A penalty that the loss read from a helper object was dropped

Case `helper_object_hides_penalty`, found by a check of an earlier fix.

**Symptom.** A client-side hook stored its output in a recorder, and the loss added a penalty on it. The run trained
without it.

**Cause.** [The client's check](hook-penalty-dropped.md) searched only the Task's attributes and the globals.

**Fix.** It follows the names in `compute_loss` through helper objects, their containers and their methods, and refuses
the Task. A constant index selects its item. Running the server half and the loss on the client would be exact, but
every clinic would then have to build the server model.

**Test.** tests/training/test_silent_differences.py.

**Cost.** A loss that only clears such a recorder is refused too, until the hook detaches the tensor.
