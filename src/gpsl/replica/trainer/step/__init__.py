"""A window's server-side steps and its client-side update."""
