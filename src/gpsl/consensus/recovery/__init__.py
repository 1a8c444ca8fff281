"""Loads and repairs a replica's directory, and decides when the replica may participate."""
