"""`gpsl.split_model`: divides a model into a client half and a server half."""
