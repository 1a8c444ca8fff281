"""Loads the samples of any dataset on several cores. See journal/decisions/clinic-rate.md."""
