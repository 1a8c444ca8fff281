# Simulated clients each copied a shared sample list

`dataset_copies_exhaust_memory`, found by an independent check of the clients' fixes. Memory grew with clients × samples, because each
open epoch kept a copy of its dataset's lists. 0.3.0 did not have this bug. Fix, test and cost are those of
[dataset-copy-corrupts-cache](dataset-copy-corrupts-cache.md): a snapshot lasts for one call, and a `Subset` gets only its fraction of the budget.
