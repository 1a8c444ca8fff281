"""A client's connections to the replicas, and its side of the protocol."""
