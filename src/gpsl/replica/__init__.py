"""Starts and supervises a replica's processes, and serves its metrics."""
