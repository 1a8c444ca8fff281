"""A replica: its coordinator, gateways and trainer, and the process that supervises them."""
