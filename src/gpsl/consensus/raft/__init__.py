"""Elections and replication, without I/O."""
