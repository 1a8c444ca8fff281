# A partial copy of a dataset separated inputs from their labels

`dataset_copy_misaligns_labels`, found by an independent check of the clients' fixes. An epoch's last step had other samples' labels,
because the client had copied a table's labels, but not its inputs, before an in-place shuffle. 0.3.0 did not have this bug.
Fix, test and cost are those of [dataset-copy-corrupts-cache](dataset-copy-corrupts-cache.md).
