# The search for a step's tail reordered the next epoch

`second_shuffle_repeats_sample`, found by an independent check of the clients' fixes. A boundary step held a sample twice, because
`load_in_previous_order` shuffled the new epoch's list again. Fix, test and cost are those of
[validation-reshuffles-epoch](validation-reshuffles-epoch.md). That call is now omitted if `load_dataset` draws no random numbers.
