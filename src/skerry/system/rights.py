"""Who may use a file or a folder, and the rights that a store gives to those that it makes.

In a folder that a group works in, each new entry is as open as that folder, whatever the umask. It
is made closed and then opened through its descriptor, so nothing else can be opened in its place.
"""

import contextlib
import functools
import grp
import os
import pwd
import stat
import struct
from pathlib import Path
from typing import NamedTuple

# The mode of a folder that has been made, and is yet to be opened. Nobody gives it to one of their
# own, since the sticky bit means nothing where only the owner can write.
UNFINISHED = 0o700 | stat.S_ISVTX

# An access control list, as the kernel keeps it: a header, and rows of a tag, rights and an id.
_LIST, _HEADER, _ROW = "system.posix_acl_access", 4, struct.Struct("<HHI")
_OWNER, _USER, _OWN_GROUP, _GROUP, _NO_ID = 1, 2, 4, 8, 2**32 - 1
# A link of root's seems to be this account's inside a user namespace, and on some file servers.
_NOBODY = 65534


def is_shared(folder: os.stat_result) -> bool:
    """Whether several people work in it together, unlike in /tmp."""
    return folder.st_mode & (stat.S_IWGRP | stat.S_ISVTX) == stat.S_IWGRP


def others_may_write(folder: os.stat_result) -> bool:
    """Many systems give each person a group to themselves, and the umask 002."""
    if folder.st_mode & 0o022 == stat.S_IWGRP and folder.st_uid:
        with contextlib.suppress(KeyError):
            group = grp.getgrgid(folder.st_gid)
            return bool(group.gr_mem) or group.gr_name != pwd.getpwuid(folder.st_uid).pw_name
    return bool(folder.st_mode & 0o022)


def is_anothers(link: os.stat_result) -> bool:
    return link.st_uid not in (0, _NOBODY, os.geteuid())


def is_open_to(person: int, path: str, wanted: int, start: Path = Path("/")) -> bool:
    """Whether another account, which has been in the folder `start`, could go to `path` and use
    it. `wanted` is as for `os.access`."""
    origin, above = Path(os.path.realpath(start)), Path(os.path.realpath(path)).parents
    way = (str(folder) for folder in above if not origin.is_relative_to(folder))
    return _allows(person, path, wanted) and all(_allows(person, x, os.X_OK) for x in way)


def _allows(person: int, path: str, wanted: int) -> bool:
    status = os.stat(path)
    if person == status.st_uid or status.st_mode & wanted == wanted:
        return True
    mask = status.st_mode >> 3
    rows = _access_list(path) or {(_OWN_GROUP, _NO_ID): mask}
    groups = {who: granted for (tag, who), granted in rows.items() if tag == _GROUP}
    groups[status.st_gid] = groups.get(status.st_gid, 0) | rows[_OWN_GROUP, _NO_ID]
    grants = [granted for group, granted in groups.items() if _is_in(person, group, status.st_uid)]
    if (_USER, person) in rows:
        grants = [rows[_USER, person]]
    return any(granted & mask & wanted == wanted for granted in grants)


@functools.lru_cache(maxsize=256)
def _is_in(person: int, group: int, owner: int) -> bool:
    """A machine may know neither, and then only the owner's own group is taken to be closed."""
    try:
        account = pwd.getpwuid(person)
        return grp.getgrgid(group).gr_gid in os.getgrouplist(account.pw_name, account.pw_gid)
    except KeyError:
        return group not in (0, owner)


class Person(NamedTuple):
    """An account, or else anyone at all who is in a group, or else anyone."""

    account: int | None = None
    group: int | None = None

    def is_in(self, group: int) -> bool:
        if self.account is None:
            return group == self.group
        return _is_in(self.account, group, os.geteuid())

    def may_use(self, path: str, wanted: int) -> bool:
        if self.account is not None:
            return _allows(self.account, path, wanted)
        status = os.stat(path)
        rows = _access_list(path) or {(_OWN_GROUP, _NO_ID): 7}
        granted = rows.get((_GROUP, self.group), 0) if self.group is not None else 0
        granted |= rows[_OWN_GROUP, _NO_ID] if self.group == status.st_gid else 0
        return wanted in (status.st_mode & wanted, granted & status.st_mode >> 3 & wanted)


def other_writers(folder: str) -> list[Person]:
    """Those who may make entries in it, apart from this account and root."""
    status, rows = os.stat(folder), _access_list(folder)
    people = [Person(), *(Person(account=who) for tag, who in rows if tag == _USER)]
    people += [Person(group=who) for tag, who in rows if tag == _GROUP]
    people += [Person(group=status.st_gid)] if others_may_write(status) else []
    people += [Person(account=status.st_uid)]
    others = (person for person in people if person.account not in (0, os.geteuid()))
    return [person for person in others if person.may_use(folder, os.W_OK)]


def is_settled(entry: os.stat_result, folder: os.stat_result) -> bool:
    """Whether only this account or root can have put an entry where it is."""
    is_movable = others_may_write(folder) and not folder.st_mode & stat.S_ISVTX
    return not is_movable and {entry.st_uid, folder.st_uid} <= {0, os.geteuid()}


def umask() -> int:
    """`os.umask` could tell only by changing it, for every thread."""
    with open("/proc/self/status", "rb") as lines:
        return next((int(x.split()[1], 8) for x in lines if x.startswith(b"Umask:")), 0o022)


def overrider_of_umask(folder: Path) -> Path | None:
    """The entry on the way to a folder, if any, by which another person may have opened it further
    than this account's umask would.

    In a place such as /tmp a new folder is its maker's alone, but anybody may have come first. A
    link of this account's own shows that it knew of the folder, so that is not looked behind.
    """
    if not (closed := umask()) & stat.S_IROTH:
        return None
    for entry in filter(os.path.lexists, (folder, *folder.parents)):
        own, above = entry.lstat(), entry.parent.stat()
        groups_may_read = not closed & stat.S_IRGRP
        is_as_usual = groups_may_read and own.st_gid == os.getegid()
        unwanted = 0o007 if is_as_usual and not _access_list(str(entry)) else 0o077
        if own.st_uid == os.geteuid() and not own.st_mode & unwanted:
            break
        is_public = above.st_mode & stat.S_ISVTX and above.st_mode & 0o022
        is_let_in = groups_may_read and _would_let_its_maker_read(own, above)
        if is_public and is_anothers(own) and own.st_uid != above.st_uid and not is_let_in:
            return entry
    return None


def _would_let_its_maker_read(entry: os.stat_result, folder: os.stat_result) -> bool:
    """Whether it has the group that one of this account's own would have had, and whoever made it
    is in that group."""
    group = folder.st_gid if folder.st_mode & stat.S_ISGID else os.getegid()
    return entry.st_gid == group and _is_ours(group) and _is_in(entry.st_uid, group, os.geteuid())


def _is_ours(group: int) -> bool:
    return group in (os.getegid(), *os.getgroups())


def could_be_made_in(inner: int, outer: int) -> bool:
    """Whether a folder has the rights that the store would have given it there.

    A colleague who cannot change a folder can still move it, with the folder above it.
    """
    below, above = os.fstat(inner), os.fstat(outer)
    if not is_shared(above) and len({below.st_uid, above.st_uid} - {0}) <= 1:
        return True
    are_ours = os.geteuid() == below.st_uid == above.st_uid != 0
    # `inherit` sets this bit, which a closed folder that was made there by hand would lack.
    is_marked = below.st_mode & ~above.st_mode & stat.S_ISGID and below.st_gid != above.st_gid
    if are_ours and is_marked and not _is_ours(above.st_gid):
        return True  # An owner who is not in a folder's group cannot pass that group on.
    if not (is_shared(below) and above.st_mode & stat.S_IWGRP):
        return False
    if below.st_mode & stat.S_IWOTH:
        return True
    if below.st_gid == above.st_gid:
        return _lets_its_group_write(inner) or not _lets_its_group_write(outer)
    return bool(_access_list(inner) and _access_list(outer))  # Its maker is not in the group.


def _lets_its_group_write(folder: int) -> bool:
    """For one whose mode says so. That is only a mask, if it has an access list."""
    rows, group = _access_list(folder), os.fstat(folder).st_gid
    return not rows or bool((rows[_OWN_GROUP, _NO_ID] | rows.get((_GROUP, group), 0)) & os.W_OK)


def is_inherited(folder: os.stat_result) -> bool:
    """Whether new entries follow this folder. What root makes must stay of use to the owner."""
    return is_shared(folder) or (os.geteuid() == 0 and folder.st_uid != 0)


def is_unfinished(folder: os.stat_result) -> bool:
    return stat.S_ISDIR(folder.st_mode) and folder.st_mode & 0o1777 == UNFINISHED


def inherit(entry: int, model: int) -> None:
    """Make a new file or folder as open as the folder `model`, as far as its file system allows."""
    wanted, rows = os.fstat(model), _access_list(model)
    with contextlib.suppress(OSError):
        os.fchown(entry, wanted.st_uid if os.geteuid() == 0 else -1, wanted.st_gid)
    actual = os.fstat(entry)
    allowed = 7 if stat.S_ISDIR(actual.st_mode) else 6  # files are never executable
    mode = wanted.st_mode & 0o111 * allowed
    if actual.st_gid != wanted.st_gid:  # the group's rights must not go to some other group
        mode = mode & 0o707 | (mode & 0o007) << 3
    if rows:  # The group's bits are then the list's mask, which only the list may set.
        mode &= 0o700
    if allowed == 7 and is_shared(wanted):
        mode |= stat.S_ISGID
    with contextlib.suppress(OSError):
        os.fchmod(entry, mode)
        copy_access_list(model, entry, allowed)


def copy_access_list(model: int, entry: int, allowed: int = 7) -> None:
    """If `model` has one. Its owner and its group keep their rights, where `entry` has others."""
    if rows := _access_list(model):
        wanted, actual = os.fstat(model), os.fstat(entry)
        if actual.st_uid != wanted.st_uid:
            rows[_USER, wanted.st_uid] = rows[_OWNER, _NO_ID]
        if actual.st_gid != wanted.st_gid:
            named = rows.get((_GROUP, wanted.st_gid), 0)
            rows[_GROUP, wanted.st_gid] = named | rows[_OWN_GROUP, _NO_ID]
            rows[_OWN_GROUP, _NO_ID] = 0
        packed = (_ROW.pack(tag, rows[tag, who] & allowed, who) for tag, who in sorted(rows))
        os.setxattr(entry, _LIST, (2).to_bytes(_HEADER, "little") + b"".join(packed))


def _access_list(entry: int | str) -> dict[tuple[int, int], int]:
    try:  # The call takes no descriptor that was opened with O_PATH.
        packed = os.getxattr(entry if isinstance(entry, str) else f"/proc/self/fd/{entry}", _LIST)
    except OSError:
        return {}
    return {(tag, who): granted for tag, granted, who in _ROW.iter_unpack(packed[_HEADER:])}
