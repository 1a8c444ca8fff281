"""A gateway's part of the row store: it moves all rows, and the coordinator keeps their index."""
