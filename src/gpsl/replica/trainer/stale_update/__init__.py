"""The integrated update of windows with stale weights. The trainer applies it through `updater.py`."""
