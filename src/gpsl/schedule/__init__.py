"""The limits of a pipeline, the staleness controller and window planning. Pure, and without torch."""
