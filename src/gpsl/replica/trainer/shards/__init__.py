"""Computes the server model on `training.trainer_shards` shards of each batch. See docs/design/shards.md.

The leader's trainer keeps all state, and runs the loss and the optimizer. It sends each pass to *hosts*: its
own, or those of `gpsl worker` processes. A host runs one process for each of its shards.
"""
