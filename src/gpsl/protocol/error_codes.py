"""The codes of `Refusal` and `Problem`. A receiver acts on the code, and only displays the message."""

SECOND_PROCESS = "second_process"
PEER_TOO_OLD = "peer_too_old"
PEER_TOO_NEW = "peer_too_new"
CORRUPT_PACKAGE = "corrupt_package"
NON_FINITE_GRADIENT = "non_finite_gradient"
PASS_MISMATCH = "pass_mismatch"
