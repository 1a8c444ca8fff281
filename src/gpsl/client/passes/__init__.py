"""The client half's forward and backward passes."""
