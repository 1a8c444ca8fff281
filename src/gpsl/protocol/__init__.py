"""The messages between clients, operators and the processes of a replica."""
