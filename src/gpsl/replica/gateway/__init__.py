"""The connections of clients and operators."""
