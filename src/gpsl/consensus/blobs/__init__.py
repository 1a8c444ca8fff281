"""The content-addressed blobs that log entries reference."""
