"""The release of gpsl, and the message with which one host refuses another's protocol."""

RELEASE = "0.7.0"
FIRST_RELEASE = "0.1.0"
"""The release whose handshakes name no release."""


def describe_mismatch(own_version: int, peer_version: int, peer_release: str, peer: str) -> str:
    """Operators up to release 0.4.0 parse the first four words."""
    older_side = peer if peer_version < own_version else "the replica that refuses it"
    return (
        f"expected protocol version {own_version} (gpsl {RELEASE}), but {peer} has version {peer_version} "
        f"(gpsl {peer_release}); upgrade gpsl on {older_side}"
    )
