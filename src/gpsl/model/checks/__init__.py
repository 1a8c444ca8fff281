"""Finds the Python values that a Task's code can read, and detects changes of them."""
