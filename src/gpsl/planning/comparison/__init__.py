"""Compares the validation results of two runs."""
