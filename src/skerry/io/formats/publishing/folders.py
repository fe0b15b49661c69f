"""Users' folders, held by descriptors so that nobody can swap one between a check and its use."""

import contextlib
import errno
import fcntl
import os
import secrets
import stat
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path

from skerry.errors import StoreError
from skerry.io.formats.publishing import publish_steps
from skerry.system import beneath, nfs, rights
from skerry.system.beneath import closing
from skerry.system.threads import in_background

OURS = ".skerry-"  # how the names of our temporary files and folders start
CLAIM = f"{OURS}claim"
STAGED_WRITE = f"{OURS}draft-"
UNTOUCHED = (
    f"{OURS}untouched"  # a file that goes with its staged write, if another writer removes that
)
RECEIPTS = f"{OURS}receipts"  # a folder in a staged write, until that is complete
WHOLE = "whole"  # a file in a staged write of chunks, which says that publishing has begun
# These may be the only copy of some values, so they are not named as litter is.
NEW, OLD, UNDO = "skerry-new-", "skerry-old-", "skerry-undo"
OLD_FILE = f"{OLD}file-"  # has the file that a template replaced, and is no part of a swap
PATIENCE = 20.0  # seconds that a store, or the holder of a claim, may be silent
_FOLDER = os.O_RDONLY | os.O_DIRECTORY
_ENOTSUPP = 524  # This code is the kernel's own, but Cray's DVS lets it out.
_WITHOUT_LOCKS = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP, _ENOTSUPP


def temporary_name(purpose: str) -> str:
    return f"{OURS}{purpose}-{secrets.token_hex(4)}"


def path_of(folder: int, name: str = "") -> str:
    """A path into an open folder, for libraries that take nothing else. Only we can use it."""
    return f"/proc/self/fd/{folder}/{name}"


def is_planted(link: os.stat_result, destination: str, wanted: int) -> bool:
    """Whether a link is another person's, and leads to what is not theirs to use as `wanted`."""
    if not rights.is_anothers(link):
        return False
    if not os.path.exists(destination):
        return True
    is_theirs = os.stat(destination).st_uid == link.st_uid
    return not (is_theirs or rights.is_open_to(link.st_uid, destination, wanted))


def planted_link(path: str) -> StoreError:
    return StoreError(
        f"{path} is another person's link, so nothing was written. If you mean to write where "
        f"it leads, give that path"
    )


@contextlib.contextmanager
def _cursor_at(path: str) -> Iterator[beneath.Cursor]:
    try:
        with contextlib.closing(beneath.Cursor(Path(path))) as cursor:
            yield cursor
    except beneath.PlantedLink as error:
        raise StoreError(f"nothing was written: {error}") from None


def reach_folder(path: str) -> int:
    """A descriptor that only says where a folder is. No planted link is followed on the way."""
    nfs.revalidate(path)
    with _cursor_at(path) as cursor:
        return os.dup(cursor.fd)


def refuse_planted_folders(path: str) -> None:
    """Of those on the way to `path` that exist."""
    if nearest := next(filter(os.path.isdir, Path(path).parents), None):
        os.close(reach_folder(str(nearest)))


def refuse_anothers_link(path: str) -> None:
    """For a folder that is to be emptied. Whoever may change it may still not change all that is
    in it, so here a person's link must lead to a folder of their own."""
    with _cursor_at(os.path.dirname(path)) as cursor:
        if cursor.follow(Path(os.path.basename(path))) - {os.fstat(cursor.fd).st_uid}:
            raise planted_link(path)


def open_folder(name: str, parent: int, *, make: bool = False, follows: bool = True) -> int:
    """It follows no planted link, and unless it `follows`, no link at all."""
    if make:
        with contextlib.suppress(FileExistsError):
            os.mkdir(name, dir_fd=parent)
            _share_as_above(name, parent)
    with contextlib.suppress(*[NotADirectoryError] * follows):
        return os.open(name, _FOLDER | os.O_NOFOLLOW, dir_fd=parent)
    with _cursor_at(os.readlink(f"/proc/self/fd/{parent}")) as cursor:
        cursor.follow(Path(name))
        return os.open(".", _FOLDER, dir_fd=cursor.fd)


def _share_as_above(name: str, parent: int) -> None:
    """Workers may have another account than the script, and each moves files in the other's
    folders. So a group that has a folder to work in, and may read our new one, may write there."""
    above = os.fstat(parent)
    is_ours = above.st_gid in (os.getegid(), *os.getgroups())  # or it would lose its setgid bit
    if not (is_ours and rights.is_shared(above) and above.st_mode & stat.S_ISGID):
        return
    with contextlib.suppress(OSError), beneath.opened(parent, name) as new:
        own, group = os.fstat(new), rights.Person(group=above.st_gid)
        is_new = (own.st_uid, own.st_gid) == (os.geteuid(), above.st_gid)
        if is_new and own.st_mode & stat.S_IRGRP and group.may_use(path_of(parent), os.W_OK):
            os.chmod(path_of(new), stat.S_IMODE(own.st_mode) | stat.S_IWGRP)


def sync(descriptor: int) -> None:
    """Some file systems cannot sync a folder, and have no need to."""
    try:
        with publish_steps.moving_all_of(descriptor):
            os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EOPNOTSUPP, _ENOTSUPP):
            raise


def sync_path(path: str, parent: int | None = None) -> None:
    with closing(os.open(path, os.O_RDONLY | os.O_NONBLOCK, dir_fd=parent)) as descriptor:
        sync(descriptor)


def try_lock(descriptor: int, kind: int) -> bool | None:
    """Whether the lock was free, or None if the file system has no locks."""
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    except OSError as error:
        if error.errno not in _WITHOUT_LOCKS:
            raise
        return None
    return True


class Silence:
    """How long another writer's sign of life has stayed the same, by our own clock."""

    def __init__(self) -> None:
        self._sign: object = None
        self._since = time.monotonic()

    def is_too_long(self, sign: object) -> bool:
        if sign != self._sign:
            self._sign, self._since = sign, time.monotonic()
        return time.monotonic() - self._since > PATIENCE


@contextlib.contextmanager
def renewing(renew: Callable[[], None]) -> Iterator[None]:
    """Call `renew` every second while the block runs."""
    ended = threading.Event()

    def keep_on() -> None:
        while not ended.wait(1):
            with contextlib.suppress(Exception):
                renew()

    in_background(keep_on)
    try:
        yield
    finally:
        ended.set()


@contextlib.contextmanager
def claimed(folder: int, name: str = CLAIM) -> Iterator[None]:
    """Only one writer at a time runs the block. The claim is a lock on a file in `folder`, so it
    ends with its holder's process, and is never taken from one that is only paused. On some mounts
    a lock does not reach other machines, so the file also says which machine holds it."""
    with closing(_take_claim(folder, name)) as file:
        claim, before = _Claim(folder, name, file), _claims.get()
        try:
            _claims.set((*before, claim))
            with renewing(lambda: os.utime(name, dir_fd=folder, follow_symlinks=False)):
                yield
        finally:
            _claims.set(before)
            with contextlib.suppress(OSError):
                if claim.is_ours():
                    os.unlink(name, dir_fd=folder)
            try_lock(file, fcntl.LOCK_UN)  # a child that was forked meanwhile shares the lock


class _Claim:
    def __init__(self, folder: int, name: str, file: int) -> None:
        self._folder, self._name, self._looked = folder, name, now()
        self._mark = os.fstat(file).st_ino, os.pread(file, 64, 0)

    def is_ours(self) -> bool:
        nfs.revalidate(path_of(self._folder))
        flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
        try:
            with closing(os.open(self._name, flags, dir_fd=self._folder)) as file:
                return (os.fstat(file).st_ino, os.pread(file, 64, 0)) == self._mark
        except FileNotFoundError:
            return False

    def check(self) -> None:
        if (began := now()) - self._looked > PATIENCE / 20:
            if not self.is_ours():
                raise StoreError("another program has taken our claim over while we were paused")
            self._looked = began


_claims = ContextVar[tuple[_Claim, ...]]("claims", default=())


def check_claims() -> None:
    """For before each change that readers can see. Where locks reach no other machine, a writer
    that was paused may have lost its claim, and must not go on."""
    for claim in _claims.get():
        claim.check()


def now() -> float:
    """This clock also counts the time for which the machine was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _take_claim(folder: int, name: str) -> int:
    silence, flags = Silence(), os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK
    while True:
        publish_steps.check_is_wanted()
        with contextlib.ExitStack() as stack:
            try:
                claim, is_new = os.open(name, flags | os.O_CREAT | os.O_EXCL, dir_fd=folder), True
            except FileExistsError:
                stack.enter_context(nfs.suppress_stale())  # Its holder may remove it at any moment.
                try:
                    may_write = os.access(name, os.W_OK, dir_fd=folder)  # NFS locks only then
                    how = flags if may_write else flags & ~os.O_RDWR
                    claim, is_new = os.open(name, how, dir_fd=folder), False
                except FileNotFoundError:
                    continue
            stack.enter_context(closing(claim))
            if is_new:  # whoever may write in the folder must be able to take it over
                with contextlib.suppress(OSError):
                    os.fchmod(claim, 0o666)
            status = os.fstat(claim)
            is_silent = not is_new and silence.is_too_long((status.st_ino, status.st_mtime_ns))
            may_try = is_new or is_silent or _was_made_here(claim)
            is_free = may_try and try_lock(claim, fcntl.LOCK_EX)
            if is_free or (is_free is None and is_new):
                nfs.revalidate(path_of(folder))
                with contextlib.suppress(FileNotFoundError):  # its last holder has removed it
                    if os.path.samestat(status, os.lstat(name, dir_fd=folder)):
                        with contextlib.suppress(OSError):  # the first sign of life
                            os.utime(claim)
                        with contextlib.suppress(OSError):  # it may name a dead writer's machine
                            if is_new or status.st_nlink == 1:  # or it is some other file too
                                os.pwrite(claim, _kernel(), 0)
                        stack.pop_all()
                        return claim
            elif is_silent:
                raise StoreError(
                    f"another program has stopped while it holds "
                    f"{os.path.realpath(path_of(folder, name))}, so nothing was written. Let it "
                    f"finish, or end it and delete that file. Then write again"
                )
        publish_steps.wait_for_claim(0.02)


def _kernel() -> bytes:
    """It is the same for all the processes that are sure to see each other's locks."""
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


def _was_made_here(claim: int) -> bool:
    with contextlib.suppress(OSError):
        return os.pread(claim, 64, 0) == _kernel()
    return False
