"""Checks of a run against its promises."""
