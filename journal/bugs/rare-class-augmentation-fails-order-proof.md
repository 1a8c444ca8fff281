# An order proof depended on the host's speed

Case: `rare_class_augmentation_fails_order_proof`. Found by an independent test of the resumable inventory. No release has this bug. A client that augments few rows was refused after a state loss, with unchanged data.

**Cause.** A chunk counted as free of random draws if the generators were equal after its first row and after all rows. That also holds if only the first row draws, which then got another seed. The chunks depend on the load times.

**Fix.** The generators are compared with their seeded state, by `RowReader.has_drawn`.

**Cost.** One more seeding and one load less for each chunk. Not measured.

**Test.** tests/client/test_interrupted_inventory.py.
