"""The token and the certificates for Ray's own links, all derived from the cluster's secret.

Ray checks a certificate against the address that it called, so each machine issues its own. Its
TLS library does not take the Ed25519 keys that `net.tls` uses.
"""

import datetime
import hmac
import ipaddress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec


def write(secret: bytes, address: str, folder: Path) -> dict[str, str]:
    """Put them in a folder that is private, and give the variables that tell Ray of them."""
    seed = int.from_bytes(hmac.digest(secret, b"ray authority", "sha256")[:31]) + 1
    root, leaf = (
        ec.derive_private_key(seed, ec.SECP256R1()),
        ec.generate_private_key(ec.SECP256R1()),
    )
    names = [x509.IPAddress(ipaddress.ip_address(ip)) for ip in {address, "127.0.0.1"}]
    pem = serialization.Encoding.PEM

    def certificate(key: ec.EllipticCurvePrivateKey, subject: str) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=x509.Name.from_rfc4514_string("CN=Skerry authority"),
            subject_name=x509.Name.from_rfc4514_string(f"CN=Skerry {subject}"),
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=datetime.datetime(1970, 1, 1),
            not_valid_after=datetime.datetime(9999, 12, 31),
        )
        hosts = x509.SubjectAlternativeName([*names, x509.DNSName("localhost")])
        builder = builder.add_extension(x509.BasicConstraints(key is root, None), critical=True)
        builder = builder.add_extension(hosts, critical=False)
        return builder.sign(root, hashes.SHA256()).public_bytes(pem)

    files = {
        "RAY_AUTH_TOKEN_PATH": hmac.digest(secret, b"ray token", "sha256").hex().encode(),
        "RAY_TLS_CA_CERT": certificate(root, "authority"),
        "RAY_TLS_SERVER_CERT": certificate(leaf, "node"),
        "RAY_TLS_SERVER_KEY": leaf.private_bytes(
            pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ),
    }
    for name, content in files.items():
        (folder / name).touch(0o600)
        (folder / name).write_bytes(content)
    paths = {name: str(folder / name) for name in files}
    return paths | {"RAY_AUTH_MODE": "token", "RAY_USE_TLS": "1"}
