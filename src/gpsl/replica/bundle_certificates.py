"""Connects a replica's `CertificateTracker` to the files in its bundle."""

from pathlib import Path

from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.revocation_file import RevocationFile, read_revocations
from gpsl.ledger.commands import Revocation
from gpsl.protocol.signed_revocations import RevocationSigner
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.transport.tls import Credentials


def load_certificate_tracker(bundle_directory: Path) -> CertificateTracker:
    """Raise `ConfigurationError` if a file of revocations in `bundle_directory` is unreadable."""
    initial_revocations = read_revocations(bundle_directory)
    stored_revocations, file = set(initial_revocations), RevocationFile(bundle_directory)
    signer = RevocationSigner(Credentials.from_directory(bundle_directory))

    def store_revocations(revocations: tuple[Revocation, ...]) -> None:
        if not stored_revocations.issuperset(revocations):
            stored_revocations.update(revocations)
            file.add_list(signer.sign_revocations(revocations))

    initial_expiry = read_bundle_file(bundle_directory).get_client_expiry()
    return CertificateTracker(initial_expiry, initial_revocations, store_revocations)
