"""What things are called on a disk. No path is ever built from a user's name."""

import contextlib
import hashlib
import os
import re
import socket
from functools import cache
from pathlib import Path

from skerry.system.linux import stat_of

# A key is the hash of a name. In a store with a namespace for each person, the owner's comes first.
NAME_KEY = re.compile(r"(?:[0-9a-f]{32}){1,2}")
VERSION = re.compile(rf"{NAME_KEY.pattern}-[0-9a-f]{{16}}-[0-9a-f]{{8}}")  # a key, then a commit ID
# A version; its holder, which is a machine, a process and when that started; a nonce; a person.
_HOLDER = r"[0-9a-f]{16}-\d{1,9}-\d{1,20}"
PIN = re.compile(rf"{VERSION.pattern}\.{_HOLDER}-[0-9a-f]{{8}}(-[0-9a-f]{{32}})?", re.ASCII)
_PART = r"\w[\w.%-]{0,200}"
IN_VERSION = re.compile(rf"{VERSION.pattern}(/{_PART}){{0,2}}", re.ASCII)
# The files of a version. In a folder that others may use, no file of another name is ever removed.
VERSION_FILE = re.compile(r"zarr\.json|c(\.\d+)*")
BUCKETS = "s3://", "gs://"  # how their URLs begin
HEADER = "zarr.json"  # is removed first, since Zarr takes a missing chunk for zeros
STAGED_WRITE, _NONCE = ".draft", re.compile("[0-9a-f]{8}")
CHECKPOINTS = "skerry-checkpoints"  # A mesh's own saves have names in this folder.
GROUPS = "0" * 32  # the key of the record that lists the groups of disks, which no name has


def staged_write_of(file: str, nonce: str) -> str:
    """What a file is called until it is whole."""
    return f"{file}.{checked(_NONCE, nonce)}{STAGED_WRITE}"


def key_of(name: str, owner: str = "") -> str:
    if not isinstance(name, str):
        raise TypeError(f"a saved array's name must be a string; got {name!r}")
    parts = name.split("/")
    if any(not part or part[0] == "." for part in parts) or not name.isprintable():
        raise ValueError(
            f"{name!r} cannot name a saved array; use words separated by '/', none of which "
            f"starts with '.', such as 'run-7/analysis'"
        )
    return (_hash(owner) if owner else "") + _hash(name)


def readers_name(key: str) -> str:
    """The name, in the same person's namespace, whose record says who may read this key's save."""
    return f"skerry-readers/{key}"


def readers_key(key: str) -> str:
    return key[:-32] + _hash(readers_name(key))


def kept_name(commit_id: str) -> str:
    """What a save is called once its store has been joined to another, which had a later one."""
    return f"skerry-kept/{commit_id}"


def kept_key(version: str) -> str:
    """The key of that name, in the same person's namespace. The chunks stay where they were."""
    key, commit_id = split_version(version)
    return key[:-32] + _hash(kept_name(commit_id))


def namespace_of(version: str) -> str:
    """The hash of its owner's name, or "" if it is in the common one."""
    return split_version(version)[0][:-32]


def is_owned_by(path: str, person: str) -> bool:
    """Whether a key, or anything that begins with one, is in this person's namespace."""
    key = path.partition("-")[0]
    return len(key) == 64 and key.startswith(_hash(person))


def _hash(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]


def version_folder(key: str, commit_id: str) -> str:
    return f"{key}-{commit_id}"


def split_version(folder: str) -> tuple[str, str]:
    key, _, commit_id = folder.partition("-")
    return key, commit_id


def pin_name(version: str, nonce: str, person: str) -> str:
    return f"{version}{this_holder()}{nonce}-{_hash(person)}"


def notice_to(pin: str) -> str:
    """Return the name of the pin that marks when this one was found silent. Its nonce is zero."""
    version, _, rest = pin.partition(".")
    machine, pid, start, _, *person = rest.split("-")
    return f"{version}.{'-'.join([machine, pid, start, '0' * 8, *person])}"


def this_holder() -> str:
    """The part that the names of all this process's pins have in common."""
    return f".{_machine()}-{os.getpid()}-{_start_of(os.getpid())}-"


def is_made_by(pin: str, person: str) -> bool:
    return pin.endswith(f"-{_hash(person)}")


def pinned_version(pin: str) -> str:
    return pin.partition(".")[0]


def is_holder_alive(pin: str) -> bool | None:
    """None if that cannot be told from here."""
    machine, pid, start, *_ = pin.partition(".")[2].split("-")
    if machine != _machine():
        return None
    try:
        with contextlib.suppress(PermissionError):
            os.kill(int(pid), 0)
        return _start_of(int(pid)) == start
    except ProcessLookupError:
        return False
    except OSError:  # others' processes may be hidden
        return None


def _start_of(pid: int) -> str | None:
    fields = stat_of(pid)
    return None if fields[0] == "Z" else fields[19]


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text()


@cache
def _machine() -> str:
    """It is the same for two processes only if a process number means the same to both."""
    boot, space = boot_id(), os.readlink("/proc/self/ns/pid")
    return hashlib.sha256(f"{socket.gethostname()} {boot} {space}".encode()).hexdigest()[:16]


def checked(pattern: re.Pattern[str], text: str) -> str:
    if not pattern.fullmatch(text):
        raise PermissionError(f"{text!r} is not a name that the store uses")
    return text
