"""An operator's commands and queries."""
