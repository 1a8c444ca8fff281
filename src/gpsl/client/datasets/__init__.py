"""Loads a client's datasets, lists their samples, and maps positions to rows."""
