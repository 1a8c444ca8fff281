"""Predictions before a run: its time, traffic and memory, and the accuracy of its schedules."""
