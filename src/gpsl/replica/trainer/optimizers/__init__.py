"""Checks, saves and restores a Task's optimizers and learning-rate schedulers."""
