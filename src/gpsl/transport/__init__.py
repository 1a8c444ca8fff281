"""Frames and mutual TLS."""
