"""Writing one file, such as NetCDF's, as a *staged write* that replaces the old file once it is
whole.

The staged write lies in a closed folder beside the old file, and is reached only through that
folder's descriptor. It is synced, given the old file's permissions, and renamed under a claim.
"""

import contextlib
import errno
import fcntl
import glob
import os
import re
import secrets
import shutil
import stat
import weakref
import zlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.netcdf import hdf5_sources
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.publishing.folders import OLD_FILE
from skerry.io.formats.reading import working_folder
from skerry.system import beneath, linux, nfs, rights
from skerry.system.beneath import closing
from skerry.system.linux import allow_many_files, has_writers
from skerry.system.watchdog import comes_true
from skerry.units import format_bytes

_POSIX_LIST, _NFS_LIST = "system.posix_acl_access", "system.nfs4_acl"
_MOST_LINKS = 40


@dataclass
class StagedWrite:
    own_path: str  # through its folder's descriptor
    shared_path: str  # by which the workers reach it
    final: str  # the path of the file that it is to replace
    has_strays: bool = False  # workers that were given up may still have it open
    closers: list[Callable[[], None]] = field(default_factory=list)  # of libraries' handles of it
    template: "Template | None" = None  # if that is what it is being made into

    def watch(self, manager: Any) -> None:
        """Have the deferred task watch the calls in which this manager of xarray's opens and closes
        it."""
        nbytes = os.path.getsize(self.own_path) if os.path.exists(self.own_path) else 0
        watchers = {
            "_acquire_with_cache_info": publish_steps.moving(nbytes),  # It is called very often.
            "close": publish_steps.moving_all_of(self.own_path),
        }
        for name in filter(partial(hasattr, manager), watchers):
            self.closers.append(partial(delattr, manager, name))
            setattr(manager, name, watchers[name](getattr(manager, name)))

    def check_room(self, nbytes: int) -> None:
        """Raise if its disk has less room than this. Some file systems give no sizes at all."""
        total, _, free = shutil.disk_usage(os.path.dirname(self.own_path))
        if total and free < nbytes:
            reason = f"No space left on device: the write needs {format_bytes(nbytes)} to begin"
            raise OSError(errno.ENOSPC, reason, self.final)

    def close(self) -> None:
        with contextlib.ExitStack() as stack:
            while self.closers:
                stack.callback(self.closers.pop())


class InUse(StoreError):
    """Another writer has the file open. Nothing has been written, so it may be tried again."""


class Lineage:
    """Which file is a delayed write's own. That passes to each copy that we put in its place."""

    def __init__(self, path: str) -> None:
        self._held = contextlib.ExitStack()
        weakref.finalize(self, self._held.close)
        self.pass_to(path)
        _lineages.add(self)

    def pass_to(self, path: str) -> None:
        """It holds the file, or a new one could be given its inode's number."""
        self._held.close()
        file = self._held.enter_context(closing(os.open(path, os.O_PATH)))
        self._status = os.fstat(file)

    def is_of(self, file: os.stat_result) -> bool:
        return os.path.samestat(file, self._status)

    def is_at(self, path: str) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return self.is_of(nfs.stat(path))
        return False

    def let_go(self) -> None:
        self._held.close()


staged_writes: dict[str, StagedWrite] = {}  # those that are being written, by both of their paths
_lineages = weakref.WeakSet[Lineage]()


@contextlib.contextmanager
def staged_write_of_file(
    path: Any, copy: bool, is_shared: bool = False, is_fill: bool = False
) -> Iterator[Any]:
    """A path for the block to write, which starts as a `copy` of the old file if that is wanted.
    What is not an ordinary file, such as /dev/null, is given back, to be written or refused.

    Only this process can use the path, unless it `is_shared`, as it must be with Dask's workers.
    If it `is_fill`, the old file is a template of ours, which it completes.
    """
    if not is_local(path) or path in staged_writes:
        yield path
        return
    final = destination_of(path)
    if os.path.exists(final) and not _may_be_replaced(final):
        yield path
        return
    (above, name), hidden = os.path.split(final), folders.temporary_name("draft")
    allow_many_files()  # `save_mfdataset` has a staged write open for each of its files
    own = "filled" if is_fill else os.path.basename(path)  # xarray chooses the format by the name.
    with contextlib.ExitStack() as stack:
        parent = stack.enter_context(closing(folders.reach_folder(above)))
        folder = _closed_folder(stack, parent, hidden)
        before, given = _version(parent, name), folders.path_of(folder, own)
        heirs = []
        if copy and before:
            old = stack.enter_context(_kept_from_writers(parent, name, path))
            if not is_fill:
                _refuse_if_writers_are_hidden(old, path, final)
            with publish_steps.moving_all_of(old):
                shutil.copyfile(f"/proc/self/fd/{old}", given)
                hdf5_sources.refuse_to_write_through(given, path)
            copied = os.fstat(old)
            heirs = [x for x in list(_lineages) if x.is_of(copied)]
        staged_write = StagedWrite(given, os.path.join(above, hidden, own), final)
        for key in staged_write.own_path, staged_write.shared_path:
            staged_writes[key] = staged_write
            stack.callback(staged_writes.pop, key)
        try:
            yield staged_write.shared_path if is_shared else given
        except BaseException:
            with contextlib.suppress(Exception), publish_steps.moving_all_of(given):
                staged_write.close()
            raise
        stack.enter_context(publish_steps.moving_all_of(given))  # To rename it may copy it, too.
        staged_write.close()
        if staged_write.has_strays:
            os.replace(shutil.copyfile(given, folders.path_of(folder, hidden)), given)
        new = stack.enter_context(closing(os.open(given, os.O_RDONLY | os.O_NOFOLLOW)))
        folders.sync(new)
        with folders.claimed(parent, f"{folders.CLAIM}-{zlib.crc32(os.fsencode(name)):08x}"):
            if copy and _version(parent, name) != before:
                raise StoreError(f"{path} was changed by another program meanwhile; append again")
            if copy and before:  # another program may have opened it since
                _refuse_if_written(old, path)
            _copy_permissions(parent, name, new)
            publish_steps.begin_publishing()
            folders.check_claims()
            holders = _held_by_tempfile(final)
            os.replace(own, name, src_dir_fd=folder, dst_dir_fd=parent)
            for heir in heirs:
                heir.pass_to(f"/proc/self/fd/{new}")
            for holder, held in holders.items():
                _reopen(holder, held, parent, name, new)
        with contextlib.suppress(PermissionError):  # a folder that we may write in, but not list
            folders.sync_path(".", parent)


class Template:
    """A file that is made now and filled later. Until then any old one is kept beside it, in a
    folder that is not named as litter. That goes when this object does."""

    def __init__(self, final: str) -> None:
        allow_many_files()
        above, self._name = os.path.split(final)
        self._parent, aside = folders.reach_folder(above), OLD_FILE + secrets.token_hex(4)
        self._kept = contextlib.ExitStack()
        self._kept.enter_context(closing(self._parent))
        self._release = weakref.finalize(self, self._kept.close)
        self._release.atexit = False  # a script that fails before it computes must leave it
        self._final, self._aside = final, os.path.join(above, aside)
        self._version: tuple[int, ...] | None = None  # of the template, once xarray has made it
        self.lineage: Lineage | None = None  # from just before it takes its place
        self._folder: int | None = None  # which has the old file
        self.batch = weakref.WeakSet[Template]()  # those that one call has made with it
        self._cause: Exception | None = None  # why it was given up
        if os.path.exists(final):
            self._keep_old_file(_closed_folder(self._kept, self._parent, aside))

    def _keep_old_file(self, folder: int) -> None:
        self._folder, parent, name = folder, self._parent, self._name
        try:
            os.link(name, name, src_dir_fd=parent, dst_dir_fd=folder, follow_symlinks=False)
        except OSError:  # some file systems have no links, or allow none to another person's file
            flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
            with closing(os.open(name, flags, dir_fd=parent)) as old:
                kept = shutil.copyfile(f"/proc/self/fd/{old}", folders.path_of(folder, name))
                with closing(os.open(kept, os.O_RDONLY)) as file:
                    _make_like(old, file)
                    folders.sync(file)
        folders.sync(folder)

    @property
    def is_unfilled(self) -> bool:
        return self._release.alive

    def note_version(self) -> None:
        if self.is_unfilled:
            self._version = _version(self._parent, self._name)

    def _is_untouched(self) -> bool:
        return self.is_unfilled and _version(self._parent, self._name) == self._version

    def put_back(self) -> None:
        if self.lineage and self.lineage.is_at(self._final):
            if self._folder is None:
                os.unlink(self._name, dir_fd=self._parent)
            else:
                os.replace(self._name, self._name, src_dir_fd=self._folder, dst_dir_fd=self._parent)
        self._finish()

    def _finish(self) -> None:
        self.lineage = None
        self._release()

    def give_up(self, cause: BaseException) -> None:
        """It was to be filled after another write, which has failed."""
        with contextlib.suppress(OSError):
            if self._folder is not None and self._is_untouched() and not isinstance(cause, InUse):
                self.put_back()
                self._cause = cause if isinstance(cause, Exception) else None

    @contextlib.contextmanager
    def filled(self) -> Iterator[None]:
        """For the block that fills it."""
        if self._cause:  # a scheduler reports whichever task ends first
            raise self._cause
        if not self.is_unfilled:
            yield
            return
        try:
            yield
        except InUse:
            raise
        except BaseException as error:
            for other in set(self.batch) - {self}:
                other.give_up(error)
            if self._folder is None:  # nothing was lost, and it may be filled again
                raise
            if self._is_untouched():
                self.put_back()
            else:  # something else has been written there, which must stay
                _kept_for_good.append(self)
                error.add_note(f"The file that this replaced is in {self._aside}")
            raise
        self._finish()


_templates: "weakref.WeakValueDictionary[str, Template]" = weakref.WeakValueDictionary()
_kept_for_good: list[Template] = []
_batch = ContextVar[list[Template]]("batch")  # what the block of `templates_together` has made


@contextlib.contextmanager
def template_at(path: str, copy: bool) -> Iterator[str]:
    """A path at which xarray is to write all but the data of the file at `path`. It starts as a
    `copy` of the old one if that is wanted. If that is an unfilled template, the two become one."""
    final = destination_of(path)
    if os.path.exists(final) and not _may_be_replaced(final):
        yield path
        return
    if copy and _is_unfilled(final):
        with staged_write_of_file(path, copy, True) as staged_write:
            yield staged_write
        return
    _batch.get([]).append(template := Template(final))
    try:
        with staged_write_of_file(path, copy, True) as staged_write:
            if staged_write in staged_writes:
                staged_writes[staged_write].template = template
            yield staged_write
            template.lineage = Lineage(staged_writes[staged_write].own_path)
        publish_steps.check_is_awaited()  # or nobody could ever fill it
    except BaseException:
        template.put_back()
        raise
    _templates[final] = template
    template.note_version()


def _is_unfilled(final: str) -> bool:
    template = _templates.get(final)
    return bool(template and template.lineage and template.lineage.is_at(final))


def _writers_in(processes: str, final: str) -> Iterator[str]:
    """Their descriptors that may write the file. They are a pattern of names in /proc."""
    for descriptor in glob.iglob(f"/proc/{processes}/fd/*"):
        with contextlib.suppress(OSError):  # it has been closed meanwhile
            if os.readlink(descriptor) == final and os.lstat(descriptor).st_mode & stat.S_IWUSR:
                yield descriptor


def _is_written_by(processes: str, final: str) -> bool:
    return not all(map(_is_tempfiles, _writers_in(processes, final)))


def _is_tempfiles(descriptor: str) -> bool:
    """`mkstemp` and `NamedTemporaryFile` leave open a file that is then written by its name.
    Unlike the libraries that write NetCDF, they follow no link."""
    with contextlib.suppress(OSError), open(descriptor.replace("/fd/", "/fdinfo/")) as about:
        return bool(int(about.read().split("flags:")[1].split()[0], 8) & os.O_NOFOLLOW)
    return False


def _held_by_tempfile(final: str) -> dict[int, os.stat_result]:
    """This process's descriptors of that kind. Such a file is private, so few need the search."""
    with contextlib.suppress(OSError):
        if stat.S_IMODE((held := os.stat(final)).st_mode) == 0o600:
            found = filter(_is_tempfiles, _writers_in("self", final))
            return {int(os.path.basename(descriptor)): held for descriptor in found}
    return {}


def _reopen(holder: int, held: os.stat_result, parent: int, name: str, new: int) -> None:
    """Or the script would read the empty file that has been replaced, and perhaps upload that.
    If it has closed that meanwhile, the number may be another file's."""
    flags = os.O_RDWR | os.O_NOFOLLOW
    with contextlib.suppress(OSError), closing(os.open(name, flags, dir_fd=parent)) as file:
        if os.path.sameopenfile(file, new) and os.path.samestat(os.fstat(holder), held):
            os.lseek(file, os.lseek(holder, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(file, holder, inheritable=False)


@contextlib.contextmanager
def templates_together() -> Iterator[None]:
    """For a block that makes several. If it raises, nobody can fill those that it has made."""
    # An error drops the delayed writes, and a template that nobody holds deletes its old file.
    token = _batch.set(made := list[Template]())
    try:
        yield
    except BaseException:
        try:
            for template in reversed(made):
                template.put_back()
        except BaseException as error:
            _kept_for_good.extend(made)
            error.add_note(f"Old files that were not put back are beside them, in {OLD_FILE}*")
            raise
        raise
    finally:
        _batch.reset(token)
    for template in (batch := weakref.WeakSet(made)):
        template.batch = batch
        template.note_version()  # any change from now on is somebody else's


def _may_be_replaced(final: str) -> bool:
    """What is another person's is refused here, as by the time it is opened it may be a link."""
    status = os.lstat(final)
    if stat.S_ISREG(status.st_mode) and os.access(final, os.W_OK):
        return True
    if rights.is_anothers(status):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), final)
    return False


def is_local(path: Any) -> bool:
    """Whether it is a name in a file system. Anything else is written as xarray would write it."""
    is_path = isinstance(path, (str, os.PathLike)) and "://" not in os.fspath(path)
    return is_path and not _is_nameless(os.fspath(path))


def _is_nameless(path: str) -> bool:
    """A `TemporaryFile` can be reached only by its descriptor, whose link gives a false name."""
    with contextlib.suppress(OSError):
        return bool(re.fullmatch(r"/(dev|proc/\w+)/fd/\d+", path)) and not os.stat(path).st_nlink
    return False


def destination_of(path: Any) -> str:
    """Where the links at `path` lead. It raises if one of them was planted."""
    path = os.path.join(working_folder.current(), os.path.expanduser(path))
    nfs.revalidate(path)
    for _ in range(_MOST_LINKS):
        folders.refuse_planted_folders(path)
        if not os.path.islink(path):
            break
        with closing(os.open(path, os.O_PATH | os.O_NOFOLLOW)) as link:
            owner, text = os.fstat(link), os.readlink("", dir_fd=link)
        next_path = os.path.join(os.path.dirname(path), text)
        if folders.is_planted(owner, next_path, os.W_OK):
            raise folders.planted_link(path)
        if text.endswith(" (deleted)") and os.path.exists(path) and not os.path.lexists(next_path):
            raise StoreError(f"{path} leads to a file that has no name; write to /dev/fd/N itself")
        path = next_path
    else:
        raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)
    with closing(folders.reach_folder(os.path.dirname(path))) as above:
        return os.path.join(os.readlink(f"/proc/self/fd/{above}"), os.path.basename(path))


def _closed_folder(stack: contextlib.ExitStack, parent: int, name: str) -> int:
    """It is removed only when `stack` is closed. A generator would also do that as Python ends."""

    def remove() -> None:
        with contextlib.suppress(OSError):
            os.rmdir(name, dir_fd=parent)

    def empty() -> None:
        with contextlib.suppress(OSError):
            for left in beneath.names(folder):
                os.unlink(left, dir_fd=folder)

    os.mkdir(name, 0o700, dir_fd=parent)
    stack.callback(remove)
    flags = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
    folder = stack.enter_context(closing(os.open(name, flags, dir_fd=parent)))
    with contextlib.suppress(OSError):  # a colleague may have put an open one of ours in its place
        if (mode := stat.S_IMODE(os.fstat(folder).st_mode)) & 0o077:
            os.fchmod(folder, mode & ~0o077)
    # A file system may give our files another owner, so one of them is the yardstick.
    with closing(os.open(name, os.O_CREAT | os.O_EXCL, dir_fd=folder)) as file:
        is_ours = os.fstat(file).st_uid == os.fstat(folder).st_uid
    os.unlink(name, dir_fd=folder)
    if not is_ours or beneath.names(folder):
        raise StoreError(f"the staged write {name} was replaced by another program; write again")
    stack.callback(empty)
    return folder


@contextlib.contextmanager
def _kept_from_writers(parent: int, name: str, path: Any) -> Iterator[int]:
    with closing(os.open(name, os.O_RDONLY | os.O_NOFOLLOW, dir_fd=parent)) as old:
        _refuse_if_written(old, path)
        try:
            yield old
        finally:
            folders.try_lock(old, fcntl.LOCK_UN)


def _refuse_if_written(old: int, path: Any) -> None:
    """A writer would go on in a file that had no name. HDF5 locks a file that it writes, unless it
    is told not to, and NetCDF 3 never does. So this machine's kernel is asked too."""
    final = os.readlink(f"/proc/self/fd/{old}")
    can_tell = has_writers(old) is not None and not _held_by_tempfile(final)
    # A child that another thread is starting has all our files open for a moment.
    is_written = can_tell and not comes_true(lambda: not has_writers(old), within=0.5, pause=0.05)
    if not can_tell:
        is_written = _is_written_by("[0-9]*" if os.pread(old, 3, 0) == b"CDF" else "self", final)
    if is_written or folders.try_lock(old, fcntl.LOCK_SH) is False:
        raise InUse(f"{path} is open for writing elsewhere; close it, and write again")
    if not can_tell and hdf5_sources.is_marked_as_open(old):
        raise InUse(
            f"{path} is open for writing elsewhere; close it, and write again. If its writer was "
            f'killed, open it once with netCDF4.Dataset(path, "a") and close it'
        )


def _refuse_if_writers_are_hidden(old: int, path: Any, final: str) -> None:
    """A writer that holds no lock is known only to its own kernel. NetCDF 3 never takes one."""
    is_netcdf_3 = os.pread(old, 3, 0) == b"CDF"
    if _is_unfilled(final):
        if is_netcdf_3:
            raise InUse(
                f"{path} is open for writing, and NetCDF 3 allows only one writer. Compute the "
                f"earlier write, and append again"
            )
        return
    has_locks = not is_netcdf_3 and folders.try_lock(old, fcntl.LOCK_SH)
    if not (has_locks or (linux.is_local(old) and has_writers(old) is not None)):
        raise StoreError(
            f"Skerry cannot tell whether another machine or account has {path} open for writing, "
            f"as {'NetCDF 3' if is_netcdf_3 else 'its file system'} has no locks. Open it, merge "
            f'your variables into it, and write it whole with mode="w"'
        )


def _version(parent: int, name: str) -> tuple[int, ...] | None:
    """The file is opened, since NFS may otherwise answer from its cache."""
    nfs.revalidate(folders.path_of(parent))
    flags = os.O_NOFOLLOW | os.O_NONBLOCK
    try:
        try:
            with closing(os.open(name, os.O_RDONLY | flags, dir_fd=parent)) as file:
                status = os.fstat(file)
        except PermissionError:
            status = os.lstat(name, dir_fd=parent)
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _copy_permissions(parent: int, name: str, new: int) -> None:
    try:
        old = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)
    except FileNotFoundError:
        return
    with closing(old):
        if not stat.S_ISREG(os.fstat(old).st_mode):
            raise StoreError(f"{name} was replaced by another program meanwhile; write it again")
        _make_like(old, new)


def _make_like(model: int, new: int) -> None:
    """If the group or the access list cannot be kept, the group gets only what everyone had."""
    old = os.fstat(model)
    for owner in -1, old.st_uid:  # only root can keep another person's file theirs
        with contextlib.suppress(OSError):
            os.fchown(new, owner, old.st_gid)
    mode, is_kept = stat.S_IMODE(old.st_mode) & 0o777, os.fstat(new).st_gid == old.st_gid
    with contextlib.suppress(OSError):  # which the folder may have handed down
        os.removexattr(new, _POSIX_LIST)
    with contextlib.suppress(OSError):  # some file systems have no modes
        os.fchmod(new, mode & (0o707 | (mode & 0o7) << 3))
    path, attributes = f"/proc/self/fd/{model}", []
    with contextlib.suppress(OSError):
        attributes = os.listxattr(path)
    for attribute in attributes:
        with contextlib.suppress(OSError):
            if attribute == _POSIX_LIST:
                rights.copy_access_list(model, new)
            elif attribute.startswith("user.") or (is_kept and attribute == _NFS_LIST):
                os.setxattr(new, attribute, os.getxattr(path, attribute))
    if is_kept and {_POSIX_LIST, _NFS_LIST}.isdisjoint(attributes):  # a list brings its own mode
        with contextlib.suppress(OSError):
            os.fchmod(new, mode)
