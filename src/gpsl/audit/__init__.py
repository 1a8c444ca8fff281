"""An independent check of a run's promises, from the ledger and the clients' own records.

This package shares only stored formats with the system that it checks. The checks import neither
`gpsl.sampling` nor the coordinator's state machine, and nothing here imports torch.
"""
