"""Opens each epoch, and draws its slots."""
