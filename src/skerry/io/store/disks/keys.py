"""What things are called on a disk. No path is ever built from a user's name."""

import hashlib
import re

NAME_KEY = re.compile(r"[0-9a-f]{32}")
VERSION = re.compile(r"[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{8}")  # a name's key, then a stamp
_PART = r"\w[\w.%-]{0,200}"
IN_VERSION = re.compile(rf"{VERSION.pattern}(/{_PART}){{0,2}}", re.ASCII)


def key_of(name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a saved array's name must be a string; got {name!r}")
    parts = name.split("/")
    if any(not part or part[0] == "." for part in parts) or not name.isprintable():
        raise ValueError(
            f"{name!r} cannot name a saved array; use words separated by '/', none of which "
            f"starts with '.', such as 'run-7/analysis'"
        )
    return hashlib.sha256(name.encode()).hexdigest()[:32]


def version_folder(key: str, stamp: str) -> str:
    return f"{key}-{stamp}"


def split_version(folder: str) -> tuple[str, str]:
    key, _, stamp = folder.partition("-")
    return key, stamp


def checked(pattern: re.Pattern[str], text: str) -> str:
    if not pattern.fullmatch(text):
        raise PermissionError(f"{text!r} is not a name that the store uses")
    return text
