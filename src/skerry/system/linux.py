"""What is asked of the kernel, where the standard library has no call for it."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import mmap
import os
import pwd
import resource
import select
import signal
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any, TypeVar

from skerry.system.beneath import closing

_T = TypeVar("_T")

POLLING = 0.002  # seconds

_prctl = ctypes.CDLL(None).prctl  # looked up now, since it is called just after a fork
_process_vm_readv = ctypes.CDLL(None, use_errno=True).process_vm_readv
_process_vm_readv.restype = ctypes.c_ssize_t
_mmap = ctypes.CDLL(None, use_errno=True).mmap
_mmap.restype = ctypes.c_size_t
_libc = ctypes.CDLL(None)
_SYNC_FILE_RANGE_WRITE = 2
MAP_NORESERVE = 0x4000  # which Python names only from 3.13
_MAP_FIXED, _SIOCGIFADDR = 0x10, 0x8915
_Vector = ctypes.c_size_t * 2
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER, _PR_SET_PTRACER = 1, 36, 0x59616D61
_UFFDIO_API, _UFFDIO_REGISTER, _UFFDIO_UNREGISTER = 0xC018AA3F, 0xC020AA00, 0x8010AA01
_UFFD_API, _UFFD_USER_MODE_ONLY, _UFFD_WATCH, _UFFD_FEATURE_WP_ASYNC = 0xAA, 1, 2, 1 << 15


def end_with_parent(how: signal.Signals = signal.SIGKILL) -> None:
    _prctl(_PR_SET_PDEATHSIG, how, 0, 0, 0)


def adopt_orphans() -> None:
    """Whatever this process starts stays its descendant, even if those between them die."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def allow_descendants_of(pid: int) -> None:
    """Under Yama, a process must name who may read it. Elsewhere this fails harmlessly."""
    _prctl(_PR_SET_PTRACER, ctypes.c_ulong(pid), 0, 0, 0)


def read_memory(pid: int, address: int, start: int, size: int) -> None:
    """Copy straight out of another process on this machine, to our own address `start`."""
    done = 0
    while left := size - done:
        local, remote = _Vector(start + done, left), _Vector(address + done, left)
        count = _process_vm_readv(pid, local, 1, remote, 1, 0)
        if count <= 0:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
        done += count


def can_read_memory() -> bool:
    """Whether the kernel allows `read_memory`. It is tried from a child of this process."""
    parent, sample = os.getpid(), ctypes.c_int64()
    allow_descendants_of(parent)
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        read_memory(parent, ctypes.addressof(sample), ctypes.addressof(sample), 8)
        os._exit(0)
    finally:
        os._exit(1)


class Semaphore:
    """A POSIX semaphore. It is shared with forked children, and code without the GIL can use it."""

    def __init__(self, value: int, shared: memoryview | None = None) -> None:
        self._memory = ctypes.c_char.from_buffer(shared or mmap.mmap(-1, mmap.PAGESIZE))
        self.address = ctypes.addressof(self._memory)
        self._pointer = ctypes.c_void_p(self.address)
        _libc.sem_init(self._pointer, 1, value)

    def acquire(self) -> None:
        while _libc.sem_wait(self._pointer):  # a signal interrupted it
            pass

    def release(self) -> None:
        _libc.sem_post(self._pointer)

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()


def exchange(folder: int, name: str, other_folder: int, other: str) -> None:
    """Give two entries each other's names in one step. NFS and Lustre cannot, among others."""
    rename, both_ways = getattr(ctypes.CDLL(None, use_errno=True), "renameat2", None), 2
    if not rename or rename(folder, os.fsencode(name), other_folder, os.fsencode(other), both_ways):
        number = ctypes.get_errno() if rename else errno.ENOSYS
        raise OSError(number, os.strerror(number), name, None, other)


def is_in_memory(folder: str) -> bool:
    """Whether it is on tmpfs or ramfs."""
    status = (ctypes.c_long * 32)()  # the kind of file system comes first
    return not _libc.statfs(os.fsencode(folder), status) and status[0] in (0x01021994, 0x858458F6)


def is_local(file: int) -> bool:
    """Whether an open file is on a file system that is known to have no users but this kernel's.
    An overlay is not, as its layers can be changed from beneath it."""
    ext4, xfs, btrfs, zfs = 0xEF53, 0x58465342, 0x9123683E, 0x2FC12FC1
    f2fs, bcachefs, tmpfs, ramfs = 0xF2F52010, 0xCA451A4E, 0x01021994, 0x858458F6
    fat, exfat = 0x4D44, 0x2011BAB0
    kinds = ext4, xfs, btrfs, zfs, f2fs, bcachefs, tmpfs, ramfs, fat, exfat
    return not _libc.fstatfs(file, status := (ctypes.c_long * 32)()) and status[0] in kinds


def start_writing_back(file: int) -> None:
    """Have the disk begin on a file, so that a later `fsync` waits less. That reports any error."""
    _libc.sync_file_range(file, ctypes.c_int64(0), ctypes.c_int64(0), _SYNC_FILE_RANGE_WRITE)


def has_writers(file: int) -> bool | None:
    """Whether any process has a file open for writing, or None if the kernel will not say.

    It grants a lease only if none has. NFS and SMB also refuse one for reasons of their own.
    """
    status = (ctypes.c_long * 32)()
    if _libc.fstatfs(file, status) or status[0] in (0x6969, 0xFF534D42, 0xFE534D42):
        return None
    try:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGWINCH)  # or a writer that came would kill us
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError as error:
        return error.errno == errno.EAGAIN or None
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    return False


def mount_of(path: Path) -> int:
    """The kernel's number for the mount that a path is on. A bind mount has its own."""
    with closing(os.open(path, os.O_PATH)) as fd:
        words = Path(f"/proc/self/fdinfo/{fd}").read_text().split()
        return int(words[words.index("mnt_id:") + 1]) if "mnt_id:" in words else os.fstat(fd).st_dev


def birth_of(path: str) -> int:
    """When a file was made, in nanoseconds, or 0 if its file system does not say."""
    status, here, birth = (ctypes.c_uint32 * 64)(), -100, 0x800  # AT_FDCWD, STATX_BTIME
    with contextlib.suppress(AttributeError):  # before glibc 2.28
        _libc.statx(here, os.fsencode(path), 0, birth, status)
    return status[20] * 10**9 + status[22] if status[0] & birth else 0


def has_lasting_inodes(path: str) -> bool:
    """Whether a file has one number on every machine, and keeps it. FUSE, SMB, 9P and overlays may
    make their own up."""
    return _file_system_of(path) not in (0x65735546, 0xFF534D42, 0xFE534D42, 0x01021997, 0x794C7630)


def is_on_xfs(path: str) -> bool:
    return _file_system_of(path) == 0x58465342


def _file_system_of(path: str) -> int:
    """Return its magic number, or 0."""
    _libc.statfs(os.fsencode(path), status := (ctypes.c_long * 32)())
    return int(status[0])


def sleep_until_used(clock: int) -> None:
    """Wait until the thread that has this processor clock runs again."""
    _libc.clock_nanosleep(clock, 0, _Vector(0, 1), None)


def map_over(
    start: int, nbytes: int, descriptor: int, is_private: bool = False, offset: int = 0
) -> None:
    """Put a file in the place of some mapped memory. Unlike `mmap.mmap`, it keeps no descriptor.

    A `descriptor` of -1 puts fresh memory there.
    """
    access = mmap.PROT_READ | mmap.PROT_WRITE
    flags = _MAP_FIXED | (mmap.MAP_PRIVATE | MAP_NORESERVE if is_private else mmap.MAP_SHARED)
    flags |= mmap.MAP_ANONYMOUS if descriptor < 0 else 0
    place = ctypes.c_void_p(start), ctypes.c_size_t(nbytes)
    if _mmap(*place, access, flags, descriptor, ctypes.c_long(offset)) != start:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))


@functools.cache
def overcommits() -> bool:
    """If not, memory that one process has only mapped is denied to all the others."""
    with contextlib.suppress(OSError):
        return Path("/proc/sys/vm/overcommit_memory").read_text().strip() != "2"
    return True


def uncommitted() -> int:
    """The bytes that a machine that never overcommits has yet to promise to any process."""
    with contextlib.suppress(OSError, ValueError):
        words = Path("/proc/meminfo").read_text().split()
        limit, used = (int(words[words.index(x) + 1]) for x in ("CommitLimit:", "Committed_AS:"))
        return 1024 * (limit - used)
    return 0


def map_singly(start: int, nbytes: int, singly: bool) -> None:
    """Whether a fault in this mapping of a file is to map one page, or 16 and more as usual.

    The only way to ask is to let a userfaultfd watch for writes to protected pages, of which there
    will be none. That takes Linux 6.7, and where it is refused nothing changes.
    """
    span = start, -(-nbytes // mmap.PAGESIZE) * mmap.PAGESIZE
    request = _UFFDIO_REGISTER if singly else _UFFDIO_UNREGISTER
    _libc.ioctl(_userfaultfd(), ctypes.c_ulong(request), (ctypes.c_uint64 * 4)(*span, _UFFD_WATCH))


def can_map_singly() -> bool:
    return _userfaultfd() >= 0


@functools.cache
def _userfaultfd() -> int:
    call = {"x86_64": 323, "aarch64": 282}.get(os.uname().machine, -1)
    descriptor: int = _libc.syscall(call, os.O_CLOEXEC | _UFFD_USER_MODE_ONLY)
    features = (ctypes.c_uint64 * 3)(_UFFD_API, _UFFD_FEATURE_WP_ASYNC)
    return -1 if _libc.ioctl(descriptor, ctypes.c_ulong(_UFFDIO_API), features) else descriptor


def processor_time(pid: int) -> int:
    """In nanoseconds, where /proc counts only whole ticks. It reads the process's own clock."""
    return time.clock_gettime_ns(~pid << 3 | 2)  # as `clock_getcpuclockid` numbers it


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the run state on. The name before it may be any bytes."""
    return Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")[2].split()


class StolenTime:
    """What a virtual machine's host has taken of the processor time that the machine wanted."""

    def __init__(self, statistics: str = "/proc/stat") -> None:
        self._statistics, self._stolen, self._wanted = statistics, 0, 0
        self.share()

    def share(self) -> float:
        """Return the share since the last call."""
        try:
            with open(self._statistics, "rb") as file:
                user, nice, system, _, _, hard, soft, stolen = map(
                    int, file.readline().split()[1:9]
                )
        except (OSError, ValueError):
            return 0.0
        wanted = user + nice + system + hard + soft + stolen
        share = (stolen - self._stolen) / max(1, wanted - self._wanted)
        self._stolen, self._wanted = stolen, wanted
        return min(1.0, max(0.0, share))


def is_stopped(pid: int) -> bool:
    """A stopped process cannot end by itself, so waiting for it would only delay a recovery."""
    with contextlib.suppress(OSError):
        return stat_of(pid)[0] in "Tt"
    return False


def waits_to_print(pid: int) -> bool:
    """Whether a child is held up by the output that it shares with us, as behind a pager."""
    with contextlib.suppress(OSError, IndexError, ValueError):
        descriptor = int(Path(f"/proc/{pid}/syscall").read_text().split()[1], 16)
        return descriptor in (1, 2) and not select.select([], [descriptor], [], 0)[1]
    return False


def end_awaited_program(thread: int) -> None:
    """If a thread of ours is waiting for one child to end, kill that and all that it has begun."""
    with contextlib.suppress(OSError, IndexError, ValueError):
        task, processes = Path(f"/proc/self/task/{thread}"), ProcessTree()
        child = int((task / "syscall").read_text().split()[1], 16)
        if child in processes.children(os.getpid()) and (task / "wchan").read_text() == "do_wait":
            for pid in child, *processes.descendants(child):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)


def is_dumping_core(pid: int) -> bool:
    """It looks busy until the dump is written, and keeps its sockets open."""
    with contextlib.suppress(OSError):
        return b"\nCoreDumping:\t1" in Path(f"/proc/{pid}/status").read_bytes()
    return False


def private_bytes(pid: int) -> int:
    """A process's resident memory, without the pages of files, which the kernel can take back."""
    try:
        resident, of_files = Path(f"/proc/{pid}/statm").read_text().split()[1:3]
    except OSError:
        return 0
    return (int(resident) - int(of_files)) * mmap.PAGESIZE


class ProcessTree:
    """The machine's processes at one moment. They are listed only if somebody asks."""

    def children(self, pid: int) -> list[int]:
        return self._children.get(pid, [])

    def descendants(self, pid: int) -> list[int]:
        children = self._children.pop(pid, [])  # taken out, since a reused pid could make a loop
        return children + [below for child in children for below in self.descendants(child)]

    @functools.cached_property
    def _children(self) -> dict[int, list[int]]:
        children: dict[int, list[int]] = {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError, IndexError):
                children.setdefault(int(stat_of(pid)[1]), []).append(pid)
        return children


def interfaces() -> dict[str, str]:
    """The IPv4 address of each network interface that has one."""
    addresses = {}
    for _, name in socket.if_nameindex():
        with socket.socket() as sock, contextlib.suppress(OSError):
            answer = fcntl.ioctl(sock, _SIOCGIFADDR, name.encode().ljust(40, b"\0"))
            addresses[name] = socket.inet_ntoa(answer[20:24])
    return addresses


def account_name() -> str:
    """$USER is no guide, as it often survives a change of account."""
    with contextlib.suppress(KeyError):
        return pwd.getpwuid(os.getuid()).pw_name
    return str(os.getuid())


def allow_many_files() -> None:
    with contextlib.suppress(ValueError, OSError):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def poll_briefly(poll: Callable[[], _T]) -> _T:
    """Until it finds something, or for a moment. This is for a process with a core of its own, as
    to be woken takes longer than a short message does."""
    until = time.monotonic() + POLLING
    while not (found := poll()) and time.monotonic() < until:
        os.sched_yield()
    return found


def is_readable(sock: socket.socket | IO[Any], within: float) -> bool:
    """Unlike `select.select`, this takes descriptors above 1023, which a large mesh has."""
    poller = select.poll()
    poller.register(sock, select.POLLIN)
    return bool(poller.poll(1000 * within))
