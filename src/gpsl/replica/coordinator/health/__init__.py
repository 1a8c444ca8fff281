"""Decides whether this replica can lead."""
