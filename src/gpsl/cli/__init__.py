"""The gpsl command."""
