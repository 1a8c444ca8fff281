"""Which clients and samples take part in a run."""
