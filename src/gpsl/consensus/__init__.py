"""Raft with restart recovery. This package knows nothing of training."""
