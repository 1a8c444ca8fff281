# Hiding the sample ids behind their digest

A clinic with one sample and six-digit ids was identified by hashing 10,000 candidates. Consecutive ids are as easy at any count.
But a client with an empty disk must still recognize its committed list.

| Option | Result |
| --- | --- |
| Salt with the run id | The leader knows it. |
| A random salt in the state directory | Every lost disk loses the comparison. |
| Salt with the samples' contents | Another processor rounds differently, and a replaced image is allowed. |
| Salt with the client's private key, and save the salt with the list | Chosen. Either the key or the disk is enough. |

If both are new, the client could depart, and lose the rest of its epoch on every replaced host. It instead compares the count and
the content probes, as for a dataset without ids, and from 100 ids one unsalted byte. Whoever has the client's key can still test ids.

# A validation split of growing data

`random_split` permutes by length. Swapping the moved samples back needs both datasets to be subsets of one base with the same
transforms, and a record that survives a lost disk. So a client refuses the move, and `gpsl.split_dataset` needs no state.
Watching the global generators was not enough: the usual call passes its own generator.
