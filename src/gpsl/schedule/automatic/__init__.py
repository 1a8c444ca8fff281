"""The automatic schedule and its trial. A run reaches them only through `gpsl.schedule.limits`."""
