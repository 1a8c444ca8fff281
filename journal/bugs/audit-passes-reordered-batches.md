# The audit passed batches that were logged in another order

No case. Found by a study of [reordering around stalls](../decisions/sliding-spans-and-absences.md).

**Symptom.** A ledger whose blocks had batches moved by up to 16 steps, or a weak bias, passed P5.

**Cause.** The audit trusted the logged blocks, and tested them only statistically, because NumPy's draws may change between its versions.

**Fix.** It repeats each block's draw from the seed, with its own code. A difference fails P5 if every recorded build has the audit's NumPy version, and is otherwise a note.

**Cost.** One draw for each 65,536 slots. Not timed.

**Open.** With another NumPy version, only the statistics apply. A boundary step's head is not repeated: the ledger lacks its skipped slots.

**Test.** `test_logged_draw_with_two_swapped_batches_fails`. No real leader draws wrongly, so real runs only show that the check passes.
