"""Presents a run as an HTML page or as TensorBoard events."""
