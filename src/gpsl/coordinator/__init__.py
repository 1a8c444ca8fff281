"""The replicated state machine, the window pipeline and the processes of a replica."""
