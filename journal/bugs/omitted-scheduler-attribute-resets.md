# A failover reset a scheduler's attribute that the loss read

Case `omitted_scheduler_attribute_resets`, found by an independent reading of the trainer.

**Symptom.** A loss read an attribute that a scheduler's own `state_dict` omitted. Failovers changed the weights by 0.002.

**Cause.** The check for hidden state [exempted the whole scheduler](derived-scheduler-is-refused.md).

**Fix.** It watches the omitted attributes that the steps read, or all of them if the steps call a method other than `get_last_lr`.
The run pauses when one changes.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** An attribute that `state_dict` saves under another key counts as omitted, so reading it is refused.
