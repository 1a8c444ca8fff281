"""Saves and restores the state of modules and of a Task's Python objects."""
