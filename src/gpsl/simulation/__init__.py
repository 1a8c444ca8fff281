"""A whole cluster on one machine, with injected delays, stalls and faults."""
