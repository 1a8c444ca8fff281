"""Compares a run's history with the clients' records and with the hypergeometric distribution."""
