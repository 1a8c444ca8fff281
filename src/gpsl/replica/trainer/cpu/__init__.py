"""Fast paths of the server-side step on a CPU."""
