"""Signed Task packages for tests."""

from cryptography import x509

from gpsl.deployment.certificates import CertificateAuthority
from gpsl.deployment.packages.signing import sign_package
from gpsl.transport.signatures import Signer
from tests.protocol.test_masking import issue_credentials

ISSUER = CertificateAuthority.generate()
AUTHORITY = x509.load_pem_x509_certificate(ISSUER.certificate_pem)


def sign_settings(directory, settings, archive, row=None, role="operator", issuer=ISSUER, signed_at_ms=1):
    """The signer's credentials are written to `directory`."""
    return sign_package(
        settings, archive, row, Signer(issue_credentials(directory, role, issuer)), signed_at_ms
    )
