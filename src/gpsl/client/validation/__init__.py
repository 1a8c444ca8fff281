"""Serves validation rows, and excludes the samples that may have been trained on."""
