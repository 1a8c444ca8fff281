"""Certificates and bundles."""
