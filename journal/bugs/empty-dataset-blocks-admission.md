# A refused admission was never retried

Case: `empty_dataset_blocks_admission`. Found by an independent test of [admissions](../decisions/no-return-after-boundary.md).

A client's dataset was empty across an opening and back 5 steps later, but it lost the whole epoch: the leader asked for
one inventory in each epoch. A refused inventory is now requested again after three heartbeats, with a new id, which
costs that client one load of its dataset each time. `test_client_whose_dataset_was_empty_enters_when_its_data_is_back`
shows it.
