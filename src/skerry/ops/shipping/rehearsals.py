"""Seeing what some code does to files, whatever language it is written in.

It is run in a copy of this process. The kernel holds each of the copy's calls on a file until this
process has judged it (see `seccomp_unotify`). That takes Linux 5.5, and elsewhere nothing is seen.

The copy sends no signals, cannot write to memory that it shares, and has no network unless the
judge gives it that. Code that needs one of those fails there, and what it would do next is unseen.

It may be given an `Overlay` for its new files. This process then makes the calls on those for it.
"""

import contextlib
import ctypes
import enum
import errno
import faulthandler
import fcntl
import functools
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
from skerry.ops.shipping.overlays import Overlay


class Act(enum.Enum):
    OPEN = "open"
    READ = "read"
    WRITE = "write to"
    EMPTY = "overwrite"
    REMOVE = "delete or replace"
    CREATE = "create"
    RUN = "run"
    CONNECT = "connect"
    EXAMINE = "examine"  # No judge is asked about this.
    ENTER = "enter"  # a folder of the overlay, which cannot be done for the copy


class Call(NamedTuple):
    act: Act
    path: str  # or such a name as "pipe:[7]", or a port's number, or `DATAGRAMS`
    is_own: bool  # If not, it is made by a program that the code has started.


class Verdict(enum.Enum):
    ALLOW = enum.auto()
    PREVENT = enum.auto()  # A write seems to succeed, and anything else fails.
    FEIGN = enum.auto()  # It is made in the overlay. Before Linux 5.9, no file there can be opened.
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
    status: int | None = None  # and of the buffer that a `stat` fills
    options: int | None = None  # and of flags such as `AT_SYMLINK_NOFOLLOW`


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
# These are held only if there is an overlay. Its files keep no owners, times or attributes.
_ON_AN_OVERLAY = {
    "stat": _Syscall((4, None), Act.EXAMINE, _PATH, status=1),
    "lstat": _Syscall((6, None), Act.EXAMINE, _PATH, status=1),
    "newfstatat": _Syscall((262, 79), Act.EXAMINE, _PATH_AT, status=2, options=3),
    "statx": _Syscall((332, 291), Act.EXAMINE, _PATH_AT, status=4, options=2),
    "statfs": _Syscall((137, 43), Act.EXAMINE, _PATH, status=1),
    "access": _Syscall((21, None), Act.EXAMINE, _PATH),
    "faccessat": _Syscall((269, 48), Act.EXAMINE, _PATH_AT),
    "faccessat2": _Syscall((439, 439), Act.EXAMINE, _PATH_AT, options=3),
    "readlink": _Syscall((89, None), Act.EXAMINE, _PATH, size=2, status=1),
    "readlinkat": _Syscall((267, 78), Act.EXAMINE, _PATH_AT, size=3, status=2),
    "getdents64": _Syscall((217, 61), Act.EXAMINE, _DESCRIPTOR),
    "chdir": _Syscall((80, 49), Act.ENTER, _PATH),
    "link": _Syscall((86, None), Act.CREATE, ((None, 1),)),
    "linkat": _Syscall((265, 37), Act.CREATE, ((2, 3),)),
    "symlink": _Syscall((88, None), Act.CREATE, ((None, 1),)),
    "symlinkat": _Syscall((266, 36), Act.CREATE, ((1, 2),)),
}
_WITHOUT_EFFECT = {
    "chmod": _Syscall((90, None), Act.EXAMINE, _PATH),
    "fchmodat": _Syscall((268, 53), Act.EXAMINE, _PATH_AT),
    "chown": _Syscall((92, None), Act.EXAMINE, _PATH),
    "fchownat": _Syscall((260, 54), Act.EXAMINE, _PATH_AT),
    "utimensat": _Syscall((280, 88), Act.EXAMINE, _PATH_AT),
    "setxattr": _Syscall((188, 5), Act.EXAMINE, _PATH),
    "listxattr": _Syscall((194, 11), Act.EXAMINE, _PATH),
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
_ALL = _SYSCALLS | _ON_AN_OVERLAY | _WITHOUT_EFFECT
_NAMES = {x.numbers[_PROCESSOR or 0]: name for name, x in _ALL.items()}
_CHANGE_BY_NUMBER = {x.numbers[_PROCESSOR or 0]: (k, x) for k in _CHANGES for x in _CHANGES[k]}
_SET_NO_NEW_PRIVS, _SET_MODE_FILTER, _NEW_LISTENER = 38, 1, 8
_LOAD, _IF_EQUAL, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_ALLOW, _NOTIFY, _SUCCEED, _FAIL = 0x7FFF0000, 0x7FC00000, 0x50000, 0x50000 | errno.ENOSYS
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_ADD_DESCRIPTOR, _ADDITION = 0x40182103, struct.Struct("QIIII")
_NOTICE, _ANSWER = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _LONGEST_PATH = -100, 0x100, 4096
_SIZES_OF_STATUS = {"statx": 256, "statfs": 120}
_SIZE_OF_STAT = (144, 128)[_PROCESSOR or 0]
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
    with_overlay: bool = False,
) -> set[str]:
    """Returns the copy's notes, which `judge` is also given. The copy has none of our other
    threads, and may wait for one of them, so it is given up once it has done nothing for `patience`
    seconds. It is given `longest` seconds in all."""
    noted = set[str]()
    if _PROCESSOR is None or is_rehearsal():
        return noted
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        ours, theirs = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        overlay = stack.enter_context(contextlib.closing(Overlay())) if with_overlay else None
        with warnings.catch_warnings(action="ignore"):  # about forking with threads
            parent, child = os.getpid(), os.fork()
        if not child:
            try:
                end_with_parent()
                if os.getppid() == parent:
                    _be_watched(theirs, with_reads, overlay)
                    run()
            finally:
                os._exit(0)
        stack.callback(_end, child)
        theirs.close()
        if is_readable(ours, max(patience, 10)):
            for listener in socket.recv_fds(ours, 1, 1)[1]:
                stack.callback(os.close, listener)
                answer = functools.partial(
                    _answer, child, listener, lambda call: judge(call, noted), overlay
                )
                watch(child, listener, ours, noted, answer, patience, time.monotonic() + longest)
                _take_notes(ours, noted)  # It may have ended just after its last.
    return noted


def _end(child: int) -> None:
    """Its number is ours until we have waited for it."""
    with contextlib.suppress(ChildProcessError):
        if not os.waitpid(child, os.WNOHANG)[0]:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


def _be_watched(notes: socket.socket, with_reads: bool, overlay: Overlay | None) -> None:
    global _notes
    faulthandler.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.set_wakeup_fd(-1)
    sys.stdout = sys.stderr = nowhere = open(os.devnull, "r+")  # noqa: SIM115
    _share_nothing(nowhere.fileno(), notes.fileno())
    if overlay:
        overlay.enter()
    listener = _install(_filter(with_reads, bool(overlay)))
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
    return _hand_over(listener, number, own, flags)


def _hand_over(listener: int, number: int, own: int, flags: int) -> int:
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


def _filter(with_reads: bool, with_overlay: bool) -> list[tuple[int, int, int, int]]:
    """Each step is an operation, the steps to skip if its test holds and if not, and a constant."""
    processor = _PROCESSOR or 0
    held = [k for k, x in _BY_NUMBER.items() if k is not None and (with_reads or x.act != Act.READ)]
    held += (k for k in _NAMES if with_overlay and k is not None and k not in _BY_NUMBER)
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


def watch(
    child: int,
    listener: int,
    notes: socket.socket,
    noted: set[str],
    answer: Callable[[], bool],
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
            if not answer():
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


class _Held(NamedTuple):
    """A call that waits for its answer."""

    listener: int
    number: int  # of its notice
    thread: int
    name: str
    arguments: list[int]

    @property
    def syscall(self) -> _Syscall:
        return _ALL[self.name]

    @property
    def paths(self) -> list[str]:
        if self.syscall.act is Act.CONNECT:
            return _places_of(self.thread, self.syscall, self.arguments)
        return [_path_of(self.thread, self.arguments, *x) for x in self.syscall.files]

    @property
    def has_a_path(self) -> bool:
        """If not, it acts on a descriptor."""
        address = 0 if (text := self.syscall.files[0][1]) is None else self.arguments[text]
        return bool(address and _text_at(self.thread, address))

    @property
    def follows(self) -> bool:
        """Whether it acts on the file that a link leads to, and not on the link."""
        syscall = self.syscall
        if syscall.flags:
            return not self.arguments[syscall.flags] & (os.O_NOFOLLOW | os.O_EXCL)
        if syscall.options:
            return not self.arguments[syscall.options] & _AT_SYMLINK_NOFOLLOW
        is_on_links = self.name.startswith(("lstat", "readlink"))
        return not (is_on_links or syscall.act in (Act.REMOVE, Act.CREATE))


Answer = tuple[int, int, int]  # a result, an error and flags
_GO_ON = 0, 0, _CONTINUE


def _answer(
    child: int, listener: int, judge: Callable[[Call], Verdict], overlay: Overlay | None
) -> bool:
    """Whether the copy is to go on."""
    # The caller may be interrupted at any time, which takes its call back.
    with contextlib.suppress(FileNotFoundError, InterruptedError):
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        number, thread, _, code, _, _, *arguments = _NOTICE.unpack(notice)
        held = _Held(listener, number, thread, _NAMES[code], arguments)

        def verdict_on(path: str) -> Verdict:
            is_own = os.path.exists(f"/proc/{child}/task/{thread}")
            return judge(Call(_act_of(held.syscall, arguments), path, is_own))

        if overlay and held.syscall.act not in (Act.CONNECT, Act.RUN):
            answer = _answer_with(overlay, held, verdict_on)
        else:
            answer = _answer_for(held, [verdict_on(x) for x in held.paths])
        if not answer:
            return False
        fcntl.ioctl(listener, _SEND, _ANSWER.pack(number, *answer))
    return True


def _answer_for(held: _Held, verdicts: list[Verdict]) -> Answer | None:
    """None if the copy is to stop."""
    syscall = held.syscall
    if Verdict.STOP in verdicts:
        return None
    if syscall.act is Act.CONNECT and {*verdicts} - {Verdict.CONNECT}:
        return 0, -errno.ENOSYS, 0
    if Verdict.FEIGN in verdicts:
        return 0, 0, 0
    if Verdict.PREVENT in verdicts:
        return (held.arguments[syscall.size], 0, 0) if syscall.size else (0, -errno.EROFS, 0)
    return _GO_ON


def _answer_with(overlay: Overlay, held: _Held, judge: Callable[[str], Verdict]) -> Answer | None:
    """The judge is asked only about what lies outside the overlay, by its real path."""
    is_judged = held.syscall.act not in (Act.EXAMINE, Act.ENTER)
    if not (is_judged or overlay.is_used):
        return _GO_ON
    given = held.paths
    if not held.has_a_path:
        return _answer_on_descriptor(overlay, held, given[0], judge)
    found = [overlay.resolved(x, held.follows) if overlay.is_used else (x, False) for x in given]
    paths = [path if is_diverted else x for x, (path, is_diverted) in zip(given, found)]
    is_diverted = any(x for _, x in found)
    if is_diverted and held.syscall.act is Act.ENTER:
        return None if judge(paths[0]) is Verdict.STOP else _GO_ON
    verdicts = [judge(x) for x in paths if is_judged and not overlay.has(x)]
    if {Verdict.STOP, Verdict.PREVENT} & {*verdicts} or not (
        is_diverted or Verdict.FEIGN in verdicts
    ):
        return _answer_for(held, verdicts)
    paths = [overlay.resolved(x, held.follows)[0] for x in given]
    return _answer_within(overlay, held, paths, is_new=Verdict.FEIGN in verdicts)


def _answer_within(overlay: Overlay, held: _Held, paths: list[str], is_new: bool) -> Answer:
    """No real file is moved into the overlay, which is like another file system to it."""
    try:
        is_moved_out = len(paths) > 1 and overlay.has(paths[0]) and not overlay.has(paths[1])
        if is_new or is_moved_out:
            overlay.add(paths[-1])
        if len({*map(overlay.has, paths)}) > 1:
            return 0, -errno.EXDEV, 0
        return _carry_out(overlay, held, [overlay.place_of(x) for x in paths]), 0, 0
    except OSError as error:
        return 0, -(error.errno or errno.EIO), 0


def _answer_on_descriptor(
    overlay: Overlay, held: _Held, path: str, judge: Callable[[str], Verdict]
) -> Answer | None:
    syscall, arguments = held.syscall, held.arguments
    if overlay.holds(path):
        is_full = syscall.act is Act.WRITE and not overlay.has_room_for(
            arguments[syscall.size] if syscall.size else 0
        )
        return _answer_for(held, [Verdict.PREVENT] * is_full)
    if held.name == "getdents64":
        with open(f"/proc/{held.thread}/fdinfo/{arguments[0]}", "rb") as lines:
            is_at_start = lines.readline().split()[1] == b"0"
        if entries := overlay.entries_for(arguments[0], path, is_at_start, arguments[2]):
            return _write_at(held.thread, arguments[1], entries), 0, 0
    return _GO_ON if syscall.act in (Act.EXAMINE, Act.ENTER) else _answer_for(held, [judge(path)])


def _carry_out(overlay: Overlay, held: _Held, places: list[str]) -> int:
    """Makes the copy's call on other files than it has named, and returns the result."""
    syscall, arguments = held.syscall, held.arguments
    if syscall.flags or held.name == "creat":
        flags = arguments[syscall.flags] if syscall.flags else os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        own = os.open(places[0], ctypes.c_int(flags).value & ~os.O_PATH, 0o666)
        return _hand_over(held.listener, held.number, own, flags)
    if held.name.startswith("symlink"):
        os.symlink(_text_at(held.thread, arguments[0]), places[0])
    elif held.name.startswith("link"):
        source = _path_of(held.thread, arguments, *(_PATH if held.name == "link" else _PATH_AT)[0])
        source = overlay.resolved(source, follows=True)[0]
        # By a hard link, a real file could be changed as if it were the overlay's.
        (os.link if overlay.has(source) else os.symlink)(overlay.place_of(source), places[0])
    elif held.name in _WITHOUT_EFFECT:
        os.lstat(places[0])
    else:
        return _call_at(held, places)
    return 0


def _call_at(held: _Held, places: list[str]) -> int:
    syscall, status = held.syscall, ctypes.create_string_buffer(_LONGEST_PATH)
    ours: dict[int | None, object] = {syscall.status: status}
    ours |= {text: os.fsencode(x) for (_, text), x in zip(syscall.files, places, strict=True)}
    arguments = [ours.get(k, ctypes.c_ulong(x)) for k, x in enumerate(held.arguments)]
    if (
        result := _libc.syscall(ctypes.c_long(syscall.numbers[_PROCESSOR or 0] or 0), *arguments)
    ) < 0:
        raise OSError(ctypes.get_errno(), places[0])
    if syscall.status:
        size = result if syscall.size else _SIZES_OF_STATUS.get(held.name, _SIZE_OF_STAT)
        _write_at(held.thread, held.arguments[syscall.status], status.raw[:size])
    return int(result)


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
    return os.path.join(start, _text_at(thread, arguments[text]))


def _text_at(thread: int, address: int) -> str:
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        return os.fsdecode(os.pread(memory.fileno(), _LONGEST_PATH, address).partition(b"\0")[0])


def _write_at(thread: int, address: int, data: bytes) -> int:
    with open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        return os.pwrite(memory.fileno(), data, address)
