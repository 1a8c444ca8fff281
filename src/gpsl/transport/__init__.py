"""Frames, messages and mutual TLS."""
