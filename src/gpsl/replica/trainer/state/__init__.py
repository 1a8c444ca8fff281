"""The training state: both halves of the model, and the Task's own values."""
