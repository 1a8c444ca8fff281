# An unfrozen layer got another group's schedule

Case `unfrozen_layer_gets_other_schedule`, found by an independent check of the fixes.

**Symptom.** A backbone trained at 100 times its rate.

**Cause.** Its group was empty and had the head's options, and the lowest index won that tie.

**Fix.** The group with the same index wins it.

**Test.** tests/replica/trainer/test_parameter_groups.py.

**Cost.** None.
