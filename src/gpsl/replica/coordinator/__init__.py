"""The leader: the window pipeline and membership."""
