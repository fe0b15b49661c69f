"""The token and the certificates for Ray's own links, all derived from the cluster's secret.

Ray checks a certificate against the address that it called, so each machine issues its own. Its
TLS library does not take the Ed25519 keys that `net.tls` uses.
"""

import hmac
import ipaddress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from skerry.net import tls


def write(secret: bytes, address: str, folder: Path) -> dict[str, str]:
    """Put them in a folder that is private, and give the variables that tell Ray of them."""
    seed = int.from_bytes(hmac.digest(secret, b"ray authority", "sha256")[:31]) + 1
    root, key = ec.derive_private_key(seed, ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())
    names = [x509.IPAddress(ipaddress.ip_address(ip)) for ip in {address, "127.0.0.1"}]
    pems = tls.certify(root, key, [*names, x509.DNSName("localhost")], hashes.SHA256())
    files = dict(zip(["RAY_TLS_CA_CERT", "RAY_TLS_SERVER_KEY", "RAY_TLS_SERVER_CERT"], pems))
    files["RAY_AUTH_TOKEN_PATH"] = hmac.digest(secret, b"ray token", "sha256").hex().encode()
    for name, content in files.items():
        (folder / name).touch(0o600)
        (folder / name).write_bytes(content)
    paths = {name: str(folder / name) for name in files}
    return paths | {"RAY_AUTH_MODE": "token", "RAY_USE_TLS": "1"}
