"""The codes of `Refusal` and `Problem`. A receiver acts on the code, and only displays the message."""

SECOND_PROCESS = "second_process"
PEER_TOO_OLD = "peer_too_old"
PEER_TOO_NEW = "peer_too_new"
