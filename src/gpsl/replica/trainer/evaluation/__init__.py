"""Computes validation metrics on a committed state."""
