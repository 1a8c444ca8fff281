# A return after a discarded boundary step gave a second sum of its head

Case `return_repeats_discarded_head`, found by the cluster simulation, once its check no longer exempted borrowed
samples; it has no script.

**Symptom.** Two readable sums shared the samples that the boundary step borrows.

**Cause.** A discard drops only the tail. A departed client that then returned gave the epoch another tail, which
borrowed the first samples of the same head order.

**Fix.** No client returns to, or enters, an epoch whose boundary step was discarded. The check now has no exemption. A
borrowed sample still occurs once in the next epoch, in an independent order, as every sample does in each epoch.

**Test.** tests/simulations/cluster/test_seals.py.

**Cost.** That client's samples stay dropped until the next epoch, which opens at once.
