"""The process that runs at a clinic."""
