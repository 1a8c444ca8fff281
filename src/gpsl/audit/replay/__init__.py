"""Derives a run's history from its ledger alone."""
