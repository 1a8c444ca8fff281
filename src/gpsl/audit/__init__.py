"""An independent check of a run's promises, from the ledger and the clients' own records.

This package shares only stored formats with the system that it checks. It imports neither `gpsl.sampling`'s
schedule nor the coordinator's state machine, and it does not import torch.
"""
