# A `Subset` of a shuffled `TensorDataset` lost its order

`subset_of_tensors_loses_order`, found by an independent check of the clients' fixes. An epoch repeated and omitted samples,
because the client copied only tensors with the length of the outermost dataset.
Fix, test and cost are those of [dataset-copy-corrupts-cache](dataset-copy-corrupts-cache.md).
