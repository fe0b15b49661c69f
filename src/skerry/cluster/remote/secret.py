"""The cluster's secret: one line in a file that only its owner can read."""

import contextlib
import os
import secrets
import tempfile
from pathlib import Path

VARIABLE = "SKERRY_SECRET_FILE"
_SHORTEST, _LONGEST = 16, 2**16


def location() -> Path:
    return Path(os.environ.get(VARIABLE) or Path.home() / ".skerry" / "secret")


def read(path: Path) -> bytes:
    with path.open("rb") as file:
        if os.fstat(file.fileno()).st_mode & 0o077:
            raise PermissionError(f"others can read or change the secret; run `chmod 600 {path}`")
        content = file.read(_LONGEST + 1)
    if len(secret := content.strip()) < _SHORTEST or len(content) > _LONGEST:
        raise ValueError(
            f"the secret in {path} must have from {_SHORTEST} to {_LONGEST} characters"
        )
    return secret


def read_or_create(path: Path) -> bytes:
    """Machines that share a home folder and start together all end up with the same one."""
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as staged_write:
            staged_write.write(secrets.token_hex(32))
            staged_write.flush()
            os.fsync(staged_write.fileno())
            with contextlib.suppress(FileExistsError):
                os.link(staged_write.name, path)
    return read(path)
