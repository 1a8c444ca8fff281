# New checks paused three kinds of stored run

Found by an independent check of the trainer's fixes.

**Symptom.** Shown in one process: the run paused if a step registered a gradient hook that `load_state_dict` covers,
changed a parameter's attribute above 64 KiB in place, or if a state of 0.3.0 had the constructor's file descriptor.

**Cause.** The check of hooks ignored `state_dict`. Parameters' attributes got the size limit of other attributes. The
old descriptor was restored, and then counted as changed.

**Fix.** A server-side hook is accepted if `load_state_dict` registers hooks or names its handle. A parameter's
attribute of any size is saved once it changes. A stored descriptor is ignored.

**Test.** tests/replica/trainer/test_builder_state.py and test_late_changes.py.

**Cost.** A copy of each parameter's initial attributes, and a comparison with it in each window.
