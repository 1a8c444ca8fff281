"""The Task interface, and the codecs of tensors and states."""
