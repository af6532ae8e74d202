"""The TLS certificate that all holders of one cluster key derive alike."""

import hmac
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def derive_certificate(key: bytes) -> tuple[bytes, bytes]:
    """Return a self-signed Ed25519 certificate that never expires, and its private key, as PEM."""
    seed = hmac.digest(key, b"lighttime TLS identity", "sha256")
    private_key = Ed25519PrivateKey.from_private_bytes(seed)
    name = x509.Name.from_rfc4514_string("CN=lighttime")
    certificate = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=private_key.public_key(),
        serial_number=1,
        not_valid_before=datetime(1970, 1, 1),
        not_valid_after=datetime(9999, 12, 31, 23, 59, 59),
    ).sign(private_key, None)
    return (
        certificate.public_bytes(Encoding.PEM),
        private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    )
