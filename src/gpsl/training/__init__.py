"""The Task interface and the tensor computations of both model halves."""
