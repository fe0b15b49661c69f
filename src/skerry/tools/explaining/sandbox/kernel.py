"""How a process confines itself: namespaces with overlays, Landlock, and a filter of system calls.

None of it can be undone, and all of it passes to the programs that the process starts.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import socket
import struct
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from skerry.errors import PlanError
from skerry.system import syscalls
from skerry.tools.explaining.sandbox import inherited

_libc = ctypes.CDLL(None, use_errno=True)
_NEW_MOUNTS, _NEW_IPC, _NEW_USER, _NEW_PID, _NEW_NETWORK = (1 << n for n in (17, 27, 28, 29, 30))
_AT_FDCWD, _AT_RECURSIVE, _READ_ONLY, _PRIVATE, _NO_SUID_DEV_EXEC = -100, 0x8000, 1, 1 << 18, 14
_PR_SET_SECCOMP, _PR_SET_NO_NEW_PRIVS, _CAPABILITIES_3, _SIOCSIFFLAGS = 22, 38, 0x20080522, 0x8914
# These system calls have the same numbers on every processor.
_IO_URING_SETUP, _MOUNT_SETATTR, _CREATE_RULESET, _ADD_RULE, _RESTRICT = 425, 442, 444, 445, 446
_NEWER_METADATA = 452, 463, 466, 469
# Landlock's rights to change files, by the version that brought them.
_RIGHTS, _WRITE_FILE, _SCOPE_SIGNALS = {1: 0x1FF2, 2: 0x2000, 3: 0x4000}, 2, 2
_DEVICES = "/dev/null", "/dev/zero", "/dev/full"
_LOAD, _IF_EQUAL, _RETURN, _ALLOW, _ERRNO = 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000
_own_counters: list[Path] = []  # of the network, if this process has one to itself


class _Calls(NamedTuple):
    """One processor's numbers for system calls."""

    architecture: int
    socket: int
    truncate: int
    metadata: tuple[int, ...]  # They change a file's mode, owner, times or extended attributes.


_CALLS = {
    "x86_64": _Calls(
        0xC000003E,
        41,
        76,
        (*range(90, 95), 132, 188, 189, 190, 197, 198, 199, 235, 260, 261, 268, 280),
    ),
    "aarch64": _Calls(0xC00000B7, 198, 45, (5, 6, 7, 14, 15, 16, 52, 53, 54, 55, 88)),
}.get(os.uname().machine)


class Unavailable(PlanError):
    """The kernel does not allow a sandbox."""


class Confinement(NamedTuple):
    private_folders: tuple[str, ...]  # They can be written, and nobody else sees the changes.
    is_offline: bool  # No server outside the sandbox can be reached.


def by_namespaces(scratch: str, network: bool) -> Confinement:
    """Make every mount read-only, and put overlays on the folders that a job usually writes to.

    It returns in a descendant of the process that called it.
    """
    user, group, temporary = os.geteuid(), os.getegid(), os.path.dirname(scratch)
    wanted, current = [temporary, "/dev/shm", os.path.expanduser("~")], None
    with contextlib.suppress(FileNotFoundError):
        wanted.append(current := os.getcwd())
    kinds = _NEW_USER | _NEW_MOUNTS | _NEW_IPC | _NEW_PID | (0 if network else _NEW_NETWORK)
    _checked(_libc.unshare(kinds))
    maps = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
    for name, text in maps.items():
        Path("/proc/self", name).write_text(text)
    _continue_in_child()  # This is the namespace's first process, with which all the others die.
    attributes = struct.pack("4Q", _READ_ONLY, 0, _PRIVATE, 0)
    syscalls.call(_MOUNT_SETATTR, _AT_FDCWD, b"/", _AT_RECURSIVE, attributes, len(attributes))
    _mount("proc", "/proc", flags=_READ_ONLY | _NO_SUID_DEV_EXEC)
    private = _overlay(wanted, scratch)
    if not any(map(Path(temporary).is_relative_to, private)):
        private.append(_use_as_temporary(scratch))
    if current:
        os.chdir(current)  # Until now the process was in the folder beneath the overlay.
    if not network:
        with socket.socket() as sock:  # The job may run servers of its own.
            fcntl.ioctl(sock, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", 1))
        _own_counters.append(Path("/proc/self/net/snmp"))
    inherited.detach_descriptors()
    _checked(_libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    _checked(_libc.capset(struct.pack("Ii", _CAPABILITIES_3, 0), bytes(24)))
    with contextlib.suppress(OSError):  # A read-only mount still lets devices and pipes be written.
        _landlock(private)
    is_filtered = _filter_calls(allows_internet=True, allows_metadata=True)
    _continue_in_child()  # The first process would ignore signals, and be given every orphan.
    return Confinement(tuple(private), is_filtered and not network)


def by_landlock(scratch: str, network: bool) -> Confinement:
    """Forbid every write outside `scratch`, which becomes the temporary folder."""
    inherited.detach_descriptors()
    _checked(_libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    _landlock([_use_as_temporary(scratch)])
    is_filtered = _filter_calls(allows_internet=network, allows_metadata=False)
    return Confinement((scratch,), is_filtered and not network)


MEANS = {"namespaces": by_namespaces, "Landlock": by_landlock}  # best first


def has_missed_a_server() -> bool:
    """Whether the kernel has counted a failed connection. Under Landlock alone it counts none."""
    rows = [line.split() for path in _own_counters for line in path.read_text().splitlines()]
    counts = (x for names, row in zip(rows[::2], rows[1::2]) for x in zip(names, row))
    return any(int(n) for name, n in counts if name in ("OutNoRoutes", "AttemptFails", "NoPorts"))


def _continue_in_child() -> None:
    """The parent only waits, and passes on how the child has ended, as a shell does."""
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        code = os.waitstatus_to_exitcode(ended[1])
        os._exit(128 - code if code < 0 else code)


def _use_as_temporary(folder: str) -> str:
    tempfile.tempdir = os.environ["TMPDIR"] = folder
    return folder


def _overlay(folders: Iterable[str], scratch: str) -> list[str]:
    """Keep the changes to these in memory, and return those for which that has worked. The kernel
    refuses a folder that has other mounts within it, which then stays read-only."""
    _mount("tmpfs", scratch, "size=25%,mode=700")
    # Descriptors name the layers, as a path may have a comma, or come to lie under an overlay.
    layers, covered = _by_descriptor(scratch), list[str]()
    for k, folder in enumerate(sorted(set(map(os.path.realpath, folders)))):
        if not any(map(Path(folder).is_relative_to, covered)):
            with contextlib.suppress(OSError):
                os.mkdir(upper := f"{layers}/upper-{k}")
                os.mkdir(work := f"{layers}/work-{k}")
                options = f"lowerdir={_by_descriptor(folder)},upperdir={upper},workdir={work}"
                _mount("overlay", folder, f"{options},userxattr")
                covered.append(folder)
    return covered


def _by_descriptor(folder: str) -> str:
    return f"/proc/self/fd/{os.open(folder, os.O_PATH)}"


def _landlock(folders: Sequence[str]) -> None:
    version = syscalls.call(_CREATE_RULESET, 0, 0, 1)
    rights = sum(own for since, own in _RIGHTS.items() if since <= version)
    handled = struct.pack("3Q", rights, 0, _SCOPE_SIGNALS if version >= 6 else 0)
    rules = syscalls.call(_CREATE_RULESET, handled, len(handled), 0)
    for path in *folders, *filter(os.path.exists, _DEVICES):
        place = os.open(path, os.O_PATH)
        rule = struct.pack("=Qi", rights if path in folders else _WRITE_FILE, place)
        syscalls.call(_ADD_RULE, rules, 1, rule, 0)
        os.close(place)
    syscalls.call(_RESTRICT, rules, 0)
    os.close(rules)


def _filter_calls(allows_internet: bool, allows_metadata: bool) -> bool:
    """Forbid by seccomp what the other means let through, and return whether that has worked.

    A network namespace does not hide a Unix socket that has a path. Landlock does not cover a
    file's metadata, so those calls do nothing and succeed, as copying to a temporary file needs.
    """
    if not _CALLS:
        return False
    denied, absent = _ERRNO | errno.EACCES, _ERRNO | errno.ENOSYS
    verdicts = {_IO_URING_SETUP: absent}  # It could make sockets unseen.
    if not allows_metadata:
        verdicts |= dict.fromkeys((*_CALLS.metadata, *_NEWER_METADATA), _ERRNO)
        verdicts[_CALLS.truncate] = denied  # Landlock covers it only from Linux 6.2.
    families = (socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK) if allows_internet else ()
    # An instruction is its code, how many to skip if true and if false, and its operand. What is
    # loaded is the architecture, then the call's number, and then its first argument.
    code = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, _CALLS.architecture), (_RETURN, 0, 0, absent)]
    code.append((_LOAD, 0, 0, 0))
    for number, verdict in verdicts.items():
        code += (_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, verdict)
    code += (_IF_EQUAL, 1, 0, _CALLS.socket), (_RETURN, 0, 0, _ALLOW), (_LOAD, 0, 0, 16)
    for family in families:
        code += (_IF_EQUAL, 0, 1, family), (_RETURN, 0, 0, _ALLOW)
    code.append((_RETURN, 0, 0, denied))
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    return not _libc.prctl(_PR_SET_SECCOMP, 2, program, 0, 0)


def _mount(kind: str, place: str, options: str = "", flags: int = 0) -> None:
    name = kind.encode()
    _checked(_libc.mount(name, os.fsencode(place), name, ctypes.c_ulong(flags), options.encode()))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result
