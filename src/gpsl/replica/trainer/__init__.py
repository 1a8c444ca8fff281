"""The server-side steps and the client-side update."""
