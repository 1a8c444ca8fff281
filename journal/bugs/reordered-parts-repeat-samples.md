# Reordered parts of a ConcatDataset repeated samples

Case `reordered_parts_repeat_samples`, found by an independent test of the sample lists.

**Symptom.** A clinic renamed a directory within an epoch. 24 of 320 images trained twice and 24 never, without a drop.

**Cause.** An id begins with the index of its part, so `1/7.png` named another image. The 8 content probes passed, because most were in the first part.

**Fix.** An inventory stores the input digests of up to 8 samples of each part. Every later load maps the committed parts to the current ones by those, or by ids that no other part has.
A removed part's samples are missing, and a client that cannot tell its parts apart departs. The samples of a boundary step are mapped in the same way. No id changes, so a run in progress continues.

Two designs were rejected before they were built. The directory as a prefix turns a mere rename into missing samples, and exists only for `ImageDataset`.
Lasting part numbers in the state directory would make a client that loses that directory depart with unchanged data.

**Test.** tests/client/test_sample_order.py.

**Cost.** Up to 8 loads of each part at an inventory, and again at each load if parts share ids. Not measured.
