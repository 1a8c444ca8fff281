# A restore gave two tensors one value

Case `restore_overwrites_data_alias`, found by an independent check of the trainer's fixes.

**Symptom.** The weights differed after a restart, if an assignment to `.data` had separated two tensors.

**Cause.** The restore copied both into the memory that they share in a new instance.

**Fix.** A state lists the tensors that no longer have their initial memory, and a restore separates those first. A
reset restores the initial sharing. For a state of 0.3.0, tensors are separated if their values differ. A column now
also stays a view of its matrix.

**Test.** tests/training/test_common_recipes.py.

**Cost.** One list for each attribute in training state 4.
