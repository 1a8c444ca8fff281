"""Uploads the rows of windows without a backward phase, which do not depend on training."""
