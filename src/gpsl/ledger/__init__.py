"""The commands of the log, the replicated state that they change, and the commit chain."""
