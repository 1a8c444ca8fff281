"""The messages of clients and operators, and the masking of weight gradients."""
