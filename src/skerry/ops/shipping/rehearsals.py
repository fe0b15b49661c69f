"""Seeing what some code does to files, whatever language it is written in.

It is run in a copy of this process. The kernel holds each of the copy's calls on a file until this
process has judged it (see `seccomp_unotify`). That takes Linux 5.5, and elsewhere nothing is seen.

The copy sends no signals, cannot write to memory that it shares, and has no network unless the
judge gives it that. Code that needs one of those fails there, and what it would do next is unseen.
"""

import contextlib
import ctypes
import enum
import errno
import faulthandler
import fcntl
import math
import mmap
import os
import resource
import select
import signal
import socket
import stat
import struct
import sys
import time
import warnings
from collections.abc import Callable
from typing import NamedTuple

from skerry.linux import end_with_parent, is_readable, processor_time, stat_of


class Act(enum.Enum):
    OPEN = "open"
    READ = "read"
    WRITE = "write to"
    EMPTY = "overwrite"
    REMOVE = "delete or replace"
    CREATE = "create"
    RUN = "run"
    CONNECT = "connect"


class Call(NamedTuple):
    act: Act
    path: str  # or such a name as "pipe:[7]", or a port's number, or `DATAGRAMS`
    is_own: bool  # If not, it is made by a program that the code has started.


class Verdict(enum.Enum):
    ALLOW = enum.auto()
    PREVENT = enum.auto()  # A write seems to succeed, and anything else fails.
    FEIGN = (
        enum.auto()
    )  # A file or a folder seems to be made. Before Linux 5.9, this stops the copy.
    STOP = enum.auto()
    CONNECT = enum.auto()  # Only this lets it reach the network.


DATAGRAMS = "datagrams"  # A socket for them is enough to send one.


class _Syscall(NamedTuple):
    numbers: tuple[int | None, int | None]  # on x86-64 and on ARM
    act: Act
    # For each file, the places among the arguments of a descriptor, and of a path from that.
    files: tuple[tuple[int | None, int | None], ...]
    flags: int | None = None  # the place of `open`'s
    size: int | None = None  # and of the number of bytes


_DESCRIPTOR, _PATH, _PATH_AT = ((0, None),), ((None, 0),), ((0, 1),)
_SYSCALLS = {
    "open": _Syscall((2, None), Act.OPEN, _PATH, flags=1),
    "openat": _Syscall((257, 56), Act.OPEN, _PATH_AT, flags=2),
    "read": _Syscall((0, 63), Act.READ, _DESCRIPTOR),
    "pread64": _Syscall((17, 67), Act.READ, _DESCRIPTOR),
    "write": _Syscall((1, 64), Act.WRITE, _DESCRIPTOR, size=2),
    "pwrite64": _Syscall((18, 68), Act.WRITE, _DESCRIPTOR, size=2),
    "writev": _Syscall((20, 66), Act.WRITE, _DESCRIPTOR),
    "pwritev": _Syscall((296, 70), Act.WRITE, _DESCRIPTOR),
    "pwritev2": _Syscall((328, 287), Act.WRITE, _DESCRIPTOR),
    "sendfile": _Syscall((40, 71), Act.WRITE, _DESCRIPTOR),
    "copy_file_range": _Syscall((326, 285), Act.WRITE, ((2, None),)),
    "creat": _Syscall((85, None), Act.EMPTY, _PATH),
    "truncate": _Syscall((76, 45), Act.EMPTY, _PATH),
    "ftruncate": _Syscall((77, 46), Act.EMPTY, _DESCRIPTOR),
    "fallocate": _Syscall((285, 47), Act.EMPTY, _DESCRIPTOR),
    "unlink": _Syscall((87, None), Act.REMOVE, _PATH),
    "unlinkat": _Syscall((263, 35), Act.REMOVE, _PATH_AT),
    "rmdir": _Syscall((84, None), Act.REMOVE, _PATH),
    "rename": _Syscall((82, None), Act.REMOVE, ((None, 0), (None, 1))),
    "renameat": _Syscall((264, 38), Act.REMOVE, ((0, 1), (2, 3))),
    "renameat2": _Syscall((316, 276), Act.REMOVE, ((0, 1), (2, 3))),
    "mkdir": _Syscall((83, None), Act.CREATE, _PATH),
    "mkdirat": _Syscall((258, 34), Act.CREATE, _PATH_AT),
    "mmap": _Syscall((9, 222), Act.WRITE, ((4, None),)),  # only if it is shared and writable
    "execve": _Syscall((59, 221), Act.RUN, _PATH),
    # A socket for TCP can always be made, as it is idle until connected.
    "socket": _Syscall((41, 198), Act.CONNECT, ((None, None),)),
    "connect": _Syscall((42, 203), Act.CONNECT, ((None, None),)),
}
# Those that a look's programs must ask for, by what they do.
_CHANGES = {
    "open": [_SYSCALLS[name] for name in ("open", "openat", "creat", "truncate")],
    "remove": [_SYSCALLS[name] for name in ("unlink", "unlinkat", "rmdir")],
    "rename": [_SYSCALLS[name] for name in ("rename", "renameat", "renameat2")],
    "link": [
        _Syscall((86, None), Act.CREATE, ((None, 0), (None, 1))),
        _Syscall((265, 37), Act.CREATE, ((0, 1), (2, 3))),  # linkat
    ],
    "create": [
        *(_SYSCALLS[name] for name in ("mkdir", "mkdirat")),
        _Syscall((88, None), Act.CREATE, ((None, 1),)),  # symlink
        _Syscall((266, 36), Act.CREATE, ((1, 2),)),  # symlinkat
    ],
    "connect": [_Syscall(_SYSCALLS["connect"].numbers, Act.CONNECT, ())],
}
_FORBIDDEN = {
    "kill": (62, 129),
    "pidfd_send_signal": (424, 424),
    "process_vm_writev": (311, 271),
    "io_uring_setup": (425, 425),
    "openat2": (437, 437),
}
_FEIGNED = {"bind": (49, 200), "listen": (50, 201)}  # They seem to succeed.
_PROCESSOR = {"x86_64": 0, "aarch64": 1}.get(os.uname().machine)
_SECCOMP, _ARCHITECTURE = (317, 277), (0xC000003E, 0xC00000B7)
_BY_NUMBER = {x.numbers[_PROCESSOR or 0]: x for x in _SYSCALLS.values()}
_CHANGE_BY_NUMBER = {x.numbers[_PROCESSOR or 0]: (k, x) for k in _CHANGES for x in _CHANGES[k]}
_SET_NO_NEW_PRIVS, _SET_MODE_FILTER, _NEW_LISTENER = 38, 1, 8
_LOAD, _IF_EQUAL, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_ALLOW, _NOTIFY, _SUCCEED, _FAIL = 0x7FFF0000, 0x7FC00000, 0x50000, 0x50000 | errno.ENOSYS
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_ADD_DESCRIPTOR, _ADDITION = 0x40182103, struct.Struct("QIIII")
_NOTICE, _ANSWER = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_AT_FDCWD, _LONGEST_PATH = -100, 4096
_INTERNET = socket.AF_INET, socket.AF_INET6
_libc = ctypes.CDLL(None, use_errno=True)
_notes: socket.socket | None = None  # in the copy


def is_rehearsal() -> bool:
    return _notes is not None


def note(text: str) -> None:
    """From the copy. The judge has it before any later call."""
    if _notes:
        _notes.send(os.fsencode(text))


def rehearse(
    run: Callable[[], object],
    judge: Callable[[Call, set[str]], Verdict],
    patience: float,
    with_reads: bool = False,
    longest: float = math.inf,
) -> set[str]:
    """Returns the copy's notes, which `judge` is also given. The copy has none of our other
    threads, and may wait for one of them, so it is given up once it has done nothing for `patience`
    seconds. It is given `longest` seconds in all."""
    noted = set[str]()
    if _PROCESSOR is None or is_rehearsal():
        return noted
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        ours, theirs = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        with warnings.catch_warnings(action="ignore"):  # about forking with threads
            parent, child = os.getpid(), os.fork()
        if not child:
            try:
                end_with_parent()
                if os.getppid() == parent:
                    _be_watched(theirs, with_reads)
                    run()
            finally:
                os._exit(0)
        stack.callback(_end, child)
        theirs.close()
        if is_readable(ours, max(patience, 10)):
            for listener in socket.recv_fds(ours, 1, 1)[1]:
                stack.callback(os.close, listener)
                _watch(child, listener, ours, noted, judge, patience, time.monotonic() + longest)
                _take_notes(ours, noted)  # It may have ended just after its last.
    return noted


def _end(child: int) -> None:
    """Its number is ours until we have waited for it."""
    with contextlib.suppress(ChildProcessError):
        if not os.waitpid(child, os.WNOHANG)[0]:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


def _be_watched(notes: socket.socket, with_reads: bool) -> None:
    global _notes
    faulthandler.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.set_wakeup_fd(-1)
    sys.stdout = sys.stderr = nowhere = open(os.devnull, "r+")  # noqa: SIM115
    _share_nothing(nowhere.fileno(), notes.fileno())
    listener = _install(_filter(with_reads))
    socket.send_fds(notes, [b"."], [listener])  # This raises if the kernel has refused.
    os.close(listener)
    _notes = notes


def _install(steps: list[tuple[int, int, int, int]]) -> int:
    """Returns the listener, or -1 if the kernel refuses."""
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    _libc.prctl(_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    arguments = map(ctypes.c_long, (_SECCOMP[_PROCESSOR or 0], _SET_MODE_FILTER, _NEW_LISTENER))
    return int(_libc.syscall(*arguments, program))


def hold_changes(writing: int) -> int:
    """From now on this thread, and whatever it starts, waits for `answer_change` before it changes
    a name, connects, or opens a file with any of the flags `writing`. Returns the listener, or else
    -1. The newer ways to open a file fail as on an older kernel, so that programs do without."""
    if _PROCESSOR is None:
        return -1
    allow, notify = (_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _NOTIFY)
    steps = [
        (_LOAD, 0, 0, 4),
        (_IF_EQUAL, 1, 0, _ARCHITECTURE[_PROCESSOR]),
        allow,
        (_LOAD, 0, 0, 0),
    ]
    for number, (_, syscall) in _CHANGE_BY_NUMBER.items():
        own = [notify]
        if syscall.flags:
            own = [(_LOAD, 0, 0, 16 + 8 * syscall.flags), (_IF_ANY_BIT, 0, 1, writing), *own, allow]
        steps += [] if number is None else [(_IF_EQUAL, 0, len(own), number), *own]
    for name in "openat2", "io_uring_setup":
        steps += (_IF_EQUAL, 0, 1, _FORBIDDEN[name][_PROCESSOR]), (_RETURN, 0, 0, _FAIL)
    return _install([*steps, allow])


def answer_change(listener: int, judge: Callable[[int, str, list[str], int], str | bool]) -> None:
    """`judge` gets the calling thread, what the call does, its files, and the flags of an `open` or
    a `rename`. It says whether the call is to be made or only to seem so, or gives another file to
    be opened, or raises the call's error."""
    with contextlib.suppress(FileNotFoundError, InterruptedError):  # The call was taken back.
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        number, thread, _, code, _, _, *arguments = _NOTICE.unpack(notice)
        act, syscall = _CHANGE_BY_NUMBER[code]
        flags = arguments[syscall.flags] if syscall.flags else os.O_WRONLY | os.O_TRUNC
        if act == "rename":
            flags = arguments[4] if syscall is _SYSCALLS["renameat2"] else 0
        try:
            paths = [_path_of(thread, arguments, *places) for places in syscall.files]
        except (OSError, OverflowError):  # Some programs, such as ssh-agent, hide their memory.
            paths = []
        try:
            verdict, result = judge(thread, act, paths, flags), 0
            if isinstance(verdict, str) and syscall is not _SYSCALLS["truncate"]:
                result = _open_for(listener, number, verdict, flags)
            answer = result, 0, _CONTINUE * (verdict is True)
        except OSError as error:
            answer = 0, -(error.errno or errno.EROFS), 0
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(number, *answer))


def _open_for(listener: int, number: int, path: str, flags: int) -> int:
    """Returns its descriptor in the process that has made that call."""
    own = os.open(path, flags & (os.O_ACCMODE | os.O_APPEND | os.O_TRUNC) | os.O_CREAT, 0o600)
    try:
        addition = bytearray(_ADDITION.pack(number, 0, own, 0, flags & os.O_CLOEXEC))
        return fcntl.ioctl(listener, _ADD_DESCRIPTOR, addition)
    finally:
        os.close(own)


def _share_nothing(nowhere: int, kept: int) -> None:
    """Files are opened again, since their positions and locks would be shared too."""
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {nowhere, kept}:
        try:
            is_file = descriptor > 2 and stat.S_ISREG(os.fstat(descriptor).st_mode)
        except OSError:  # It was the listing's own.
            continue
        own = nowhere
        with contextlib.suppress(OSError):
            if is_file:
                flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
                own = os.open(f"/proc/self/fd/{descriptor}", flags)
                os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(own, descriptor, inheritable=descriptor <= 2)
        if own != nowhere:
            os.close(own)
    with open("/proc/self/maps", "rb") as lines:
        spans = [line.split()[0].split(b"-") for line in lines if line.split()[1][1::2] == b"ws"]
    for start, end in ((int(a, 16), int(b, 16)) for a, b in spans):
        if _libc.mprotect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.PROT_READ):
            raise OSError(ctypes.get_errno(), "shared memory could not be protected")


def _filter(with_reads: bool) -> list[tuple[int, int, int, int]]:
    """Each step is an operation, the steps to skip if its test holds and if not, and a constant."""
    processor = _PROCESSOR or 0
    held = [k for k, x in _BY_NUMBER.items() if k is not None and (with_reads or x.act != Act.READ)]
    outcomes = dict.fromkeys(held, _NOTIFY) | {x[processor]: _FAIL for x in _FORBIDDEN.values()}
    outcomes |= {x[processor]: _SUCCEED for x in _FEIGNED.values()}
    mapping = _SYSCALLS["mmap"].numbers[processor] or 0
    steps = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, _ARCHITECTURE[processor]), (_RETURN, 0, 0, _FAIL)]
    steps += (_LOAD, 0, 0, 0), (_IF_ANY_BIT, 0, 1, 1 << 30), (_RETURN, 0, 0, _FAIL)  # x32's calls
    for number in outcomes.keys() - {mapping}:
        steps += (_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, outcomes[number])
    return [
        *steps,
        *((_IF_EQUAL, 0, 5, mapping), (_LOAD, 0, 0, 32), (_IF_ANY_BIT, 0, 3, mmap.PROT_WRITE)),
        *((_LOAD, 0, 0, 40), (_IF_ANY_BIT, 0, 1, mmap.MAP_SHARED), (_RETURN, 0, 0, _NOTIFY)),
        (_RETURN, 0, 0, _ALLOW),
    ]


def _watch(
    child: int,
    listener: int,
    notes: socket.socket,
    noted: set[str],
    judge: Callable[[Call, set[str]], Verdict],
    patience: float,
    end: float,
) -> None:
    poller = select.poll()
    poller.register(listener, select.POLLIN)
    poller.register(notes, select.POLLIN)
    used, deadline = 0, time.monotonic() + patience
    while time.monotonic() < min(deadline, end):
        events = dict(poller.poll(100))
        if not _take_notes(notes, noted):
            return
        if events.get(listener, 0) & select.POLLIN:
            if not _answer(child, listener, lambda call: judge(call, noted)):
                return
        elif (state := stat_of(child)[0]) == "Z":
            return
        elif used == (used := processor_time(child)) and state == "S":
            continue
        deadline = time.monotonic() + patience


def _take_notes(notes: socket.socket, noted: set[str]) -> bool:
    """Whether more may come."""
    while is_readable(notes, 0):
        if not (text := notes.recv(2 * _LONGEST_PATH)):
            return False
        noted.add(os.fsdecode(text))
    return True


def _answer(child: int, listener: int, judge: Callable[[Call], Verdict]) -> bool:
    """Whether the copy is to go on."""
    # The caller may be interrupted at any time, which takes its call back.
    with contextlib.suppress(FileNotFoundError, InterruptedError):
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        number, thread, _, code, _, _, *arguments = _NOTICE.unpack(notice)
        syscall, is_own = _BY_NUMBER[code], os.path.exists(f"/proc/{child}/task/{thread}")
        if syscall.act is Act.CONNECT:
            paths = _places_of(thread, syscall, arguments)
        else:
            paths = [_path_of(thread, arguments, *x) for x in syscall.files]
        verdicts = [judge(Call(_act_of(syscall, arguments), path, is_own)) for path in paths]
        if Verdict.STOP in verdicts:
            return False
        answer = 0, 0, _CONTINUE
        if syscall.act is Act.CONNECT and {*verdicts} - {Verdict.CONNECT}:
            answer = 0, -errno.ENOSYS, 0
        elif Verdict.FEIGN in verdicts:
            flags = arguments[syscall.flags] if syscall.flags else os.O_WRONLY
            is_opening = syscall.act is Act.OPEN or syscall is _SYSCALLS["creat"]
            answer = _open_for(listener, number, os.devnull, flags) if is_opening else 0, 0, 0
        elif Verdict.PREVENT in verdicts:
            answer = (arguments[syscall.size], 0, 0) if syscall.size else (0, -errno.EROFS, 0)
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(number, *answer))
    return True


def _places_of(thread: int, syscall: _Syscall, arguments: list[int]) -> list[str]:
    """What a call would reach. Whatever is not on the Internet has an empty name."""
    if syscall is _SYSCALLS["socket"]:
        kind = arguments[1] & ~(socket.SOCK_CLOEXEC | socket.SOCK_NONBLOCK)
        kind = kind if arguments[0] in _INTERNET else 0
        return [] if kind == socket.SOCK_STREAM else [DATAGRAMS * (kind == socket.SOCK_DGRAM)]
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        address = os.pread(memory.fileno(), 4, arguments[1])
    is_internet = int.from_bytes(address[:2], sys.byteorder) in _INTERNET
    return [str(int.from_bytes(address[2:], "big")) if is_internet else ""]


def _act_of(syscall: _Syscall, arguments: list[int]) -> Act:
    flags = arguments[syscall.flags] if syscall.flags else 0
    return Act.EMPTY if flags & os.O_TRUNC else Act.CREATE if flags & os.O_CREAT else syscall.act


def _path_of(thread: int, arguments: list[int], descriptor: int | None, text: int | None) -> str:
    if descriptor is None and text is None:
        return ""
    number = _AT_FDCWD if descriptor is None else ctypes.c_int(arguments[descriptor]).value
    try:
        start = os.readlink(f"/proc/{thread}/" + ("cwd" if number == _AT_FDCWD else f"fd/{number}"))
    except FileNotFoundError:  # The call will fail, unless its path is absolute.
        start = ""
    if text is None or not arguments[text]:
        return start
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        path = os.pread(memory.fileno(), _LONGEST_PATH, arguments[text]).partition(b"\0")[0]
    return os.path.join(start, os.fsdecode(path))
