"""Checks of a Task that need the client's own samples."""
