"""Durable files: the replicated log, blobs and commit chains."""
