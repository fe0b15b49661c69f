"""Putting a whole Zarr array or group in its place, so that the old or the new is always whole.

The new one is written as a *staged write* in a folder within the old one, where the workers are
sure to be able to write. The driver then swaps them, under a claim, in the best way that the store
allows:

- Most local file systems can exchange two folders in one step, so the place always opens.
- On others, such as NFS and Lustre, the old members move aside and the new ones in. A folder's
  metadata has names that zarr does not open while its members are on the move, so whatever opens is
  whole, and one of the two always does.
- An object store cannot rename, so there the old keys are deleted and the new are copied.

The old one is deleted only once the new one is synced, and litter is never the only copy.
"""

import contextlib
import errno
import os
import posixpath
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any

import zarr
from zarr.storage import StorePath

from skerry.errors import StoreError
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.publishing.folders import CLAIM, NEW, OLD, OLD_FILE, STAGED_WRITE, UNTOUCHED
from skerry.io.formats.zarr import groups, stores
from skerry.io.formats.zarr.publish import exchanging, transaction, trees
from skerry.io.formats.zarr.publish.disk_tree import Disk, closed_folder_in, sync_folders, walk
from skerry.io.formats.zarr.publish.leases import LEASES
from skerry.io.formats.zarr.publish.tree import Tree, chain_to, is_ours, join
from skerry.io.formats.zarr.stores import metadata_in_order
from skerry.system import beneath

_CHUNK = r"c?[\d./]*([0-9a-f]+\.partial)?"  # or one that zarr was in the middle of writing
_OF_AN_ARRAY = ".zarray", "zarr.json"  # without which it cannot be opened
_AS_IT_WAS = "The old one is as it was"
_LEAVING = "-part"  # ends the name of the folder for the old members, until it has them all
_HIDDEN = ".moving"  # ends the names of a folder's metadata while its members are on the move
# In the order in which they arrive. Zarr opens a folder only if it has one of the last three.
_METADATA = ".zattrs", ".zmetadata", ".zarray", ".zgroup", "zarr.json"


def is_vacant(place: Any) -> bool:
    tree = trees.tree_of(place.store)
    return not (any(map(is_ours, tree.names(place.path))) or tree.keys(place.path))


class Replacement:
    """`staged_write` is where to write the new node. `parents` are the places of the groups above
    the old one, nearest first, which may have copies of its metadata."""

    def __init__(self, tree: Tree, place: Any, parents: Sequence[Any], staged_write: str) -> None:
        self.tree, self.place, self.parents = tree, place, parents
        self.staged_write = StorePath(place.store, staged_write)
        self.held: int | None = None  # the place's folder, on a file system
        self.litter = [posixpath.basename(staged_write)]  # what to remove from the place afterwards
        self.has_replaced = False
        self.lobby: exchanging.Lobby | None = None
        # Whether workers that were given up may still have the staged write's folders open.
        self.has_strays: Callable[[], bool] = lambda: False

    def swap_in(self, check: Callable[[], None], finish: Callable[[], None]) -> None:
        """`check` may refuse to replace what is there now. `finish` completes the groups above."""
        self.tree.attend(lambda: self._swap_in(check, finish))

    def _swap_in(self, check: Callable[[], None], finish: Callable[[], None]) -> None:
        tree, place = self.tree, self.place
        tree.check_is_untouched(self.staged_write.path)
        if isinstance(tree, Disk) and self.has_strays():
            self._move_to_new_folders()
        outer = [group for group in self.parents if group.store is not place.store]
        with trees.claimed(tree, [place.path], outer or groups.outside(place.store)):
            tree.check_is_untouched(self.staged_write.path)
            check()
            if isinstance(tree, Disk):
                names = set(_METADATA).intersection(tree.names(self.staged_write.path))
                files = [join(tree.root, self.staged_write.path, name) for name in names]
                groups.refuse_to_disclose(place, self.parents, files)
            self._refresh()  # if it cannot be done, this is the time to find out
            publish_steps.begin_publishing()
            if self.held is None:
                self._copy_in(finish)
            else:
                self._swap_on_disk(self.held, finish)
            self.has_replaced = True

    def _move_to_new_folders(self) -> None:
        """The staged write's folders are to become the node's, so a worker that woke with one of
        them open would put its chunk over whatever had been written there since."""
        tree, old = self.tree, self.staged_write.path
        assert isinstance(tree, Disk)
        with tree.opened(old) as top:
            if closed := closed_folder_in(top):  # its files would come out into open ones
                raise self._failure(PermissionError(f"{closed} was moved into its staged write"))
        self.staged_write = StorePath(
            self.place.store, tree.begin_staged_write(self.place.path, True)
        )
        self.litter.append(posixpath.basename(self.staged_write.path))
        whole = [key for key in tree.keys(old) if not (is_ours(key) or key.endswith(".partial"))]
        tree.publish(old, self.staged_write.path, whole)
        tree.check_is_untouched(old)
        tree.remove(old)

    def remove_litter(self) -> None:
        tree, folder = self.tree, self.place.path
        for name in self.litter:
            with contextlib.suppress(OSError):
                tree.remove(join(folder, name), wholly=self.has_replaced)
        if self.lobby:
            self.lobby.clear(tree, self.has_replaced)
        if folder:
            tree.remove_if_empty(folder)

    def _refresh(self, is_absent: bool = False) -> None:
        _refresh(self.parents, self.place, is_absent)

    def _copy_in(self, finish: Callable[[], None]) -> None:
        tree, folder, staged_write = self.tree, self.place.path, self.staged_write.path
        if UNTOUCHED not in (new := set(tree.keys(staged_write))) or not groups.has_metadata(new):
            raise StoreError(
                f"{self.staged_write} could not be listed in full, so nothing was written"
            )
        new.remove(UNTOUCHED)
        tree.check_may_publish(folder, new)
        old = [key for key in tree.keys(folder) if not (is_ours(key) or f"/{LEASES}/" in key)]
        others = [name for name in tree.names(folder) if is_ours(name) and name != LEASES]
        self.litter = []
        try:
            # Metadata goes first and comes last, or missing chunks would read as blanks.
            for key in reversed(metadata_in_order(old)):
                tree.delete(folder, [key])
            self._refresh()
            tree.delete(folder, set(old) - set(metadata_in_order(old)) - new)
            tree.publish(staged_write, folder, new - set(metadata_in_order(new)))
            for key in metadata_in_order(new):
                tree.publish(staged_write, folder, [key])
            finish()
            self._refresh()
        except Exception as error:
            raise StoreError(
                f"{self.place} could not be replaced: {error!r}. "
                f"If another writer has taken over, it has added -kept to the name that follows. "
                f"The new one is whole at {self.staged_write}"
            ) from None
        self.litter = others
        for key in *(join(name, UNTOUCHED) for name in others), *others:  # some are only files
            with contextlib.suppress(OSError):
                tree.delete(folder, [key])

    def _swap_on_disk(self, top: int, finish: Callable[[], None]) -> None:
        assert isinstance(self.tree, Disk)
        with self.tree.opened(self.place.path) as now:
            if not os.path.samestat(os.fstat(now), os.fstat(top)):
                raise StoreError(
                    f"{self.place} was moved by another program meanwhile; write again"
                )
        _put_back_if_cut_off(top)
        staged_write = posixpath.basename(self.staged_write.path)
        try:
            with beneath.opened(top, staged_write) as inner:
                within = [name for name, is_folder in walk(inner) if is_folder]
                sync_folders(inner, ["", *within])
        except OSError as error:
            raise self._failure(error) from None
        if not (
            groups.has_metadata(beneath.names(top)) and self._exchange(top, staged_write, finish)
        ):
            self._move_in(top, staged_write, finish)

    def _exchange(self, top: int, staged_write: str, finish: Callable[[], None]) -> bool:
        """Whether the file system could. The groups above do not list the node meanwhile, as they
        would describe the new chunks with the old metadata."""
        if (lobby := exchanging.lobby_beside(top, staged_write)) is None:
            return False
        self.lobby, is_in_place = lobby, False
        with contextlib.ExitStack() as stack:
            try:
                new = stack.enter_context(beneath.opened(top, staged_write))
                stack.enter_context(folders.claimed(new))  # the claim is in the old folder
                if not lobby.admit(top, staged_write, new):
                    return False
                self._refresh(is_absent=True)
                try:
                    lobby.exchange()
                except OSError as error:  # a folder of a container's image cannot be moved, for one
                    if error.errno not in (errno.EXDEV, errno.EBUSY, errno.EPERM, errno.EACCES):
                        raise
                    lobby.dismiss(top, staged_write, new)
                    return False
                is_in_place = True
                lobby.sync()
                finish()
                self._refresh()
            except Exception as error:
                outcome = _AS_IT_WAS
                try:
                    if is_in_place:
                        # The old node must come back all the same.
                        with contextlib.suppress(Exception):
                            self._refresh(is_absent=True)
                        lobby.exchange()
                        lobby.sync()
                    self._refresh()
                except Exception:
                    outcome = "It is whole, but may be the old one or the new. Write it again"
                raise self._failure(error, outcome) from None
        return True

    def _move_in(self, top: int, staged_write: str, finish: Callable[[], None]) -> None:
        token = staged_write.removeprefix(STAGED_WRITE)
        new, old = NEW + token, OLD + token
        try:
            _rename(top, staged_write, new)
            os.mkdir(old + _LEAVING, 0o700, dir_fd=top)
            with beneath.opened(top, old + _LEAVING) as aside:
                _move_node(top, aside, aside, self._refresh)
            _rename(top, old + _LEAVING, old)
            with beneath.opened(top, new) as inner:
                os.lstat(UNTOUCHED, dir_fd=inner)  # or a colleague has put another in its place
                _move_node(inner, top, inner)
            finish()
            self._refresh()
        except Exception as error:
            self._put_back(top, token, error)
        self.litter = [_as_litter(top, name) for name in beneath.names(top) if _is_left_over(name)]

    def _try_to_refresh(self) -> None:
        with contextlib.suppress(Exception):  # the old node must come back all the same
            self._refresh()

    def _put_back(self, top: int, token: str, error: Exception) -> None:
        try:
            _put_back(top, token, self._try_to_refresh)
            self._refresh()
            outcome = _AS_IT_WAS
        except Exception:
            outcome = (
                f"Keep what is in {OLD}{token} and {NEW}{token} there, until it is written again"
            )
        raise self._failure(error, outcome) from None

    def _failure(self, error: Exception, outcome: str = _AS_IT_WAS) -> StoreError:
        return StoreError(f"{self.place} could not be replaced: {error!r}. {outcome}")


@contextlib.contextmanager
def staged_write_for(
    place: Any, parents: Sequence[Any], meshes: Collection[Any] = ()
) -> Iterator[Replacement]:
    """The block makes a whole array or group in the staged write, from `meshes`, and then swaps it
    in."""
    turnover = [mesh._turnover for mesh in meshes]
    tree = trees.tree_of(place.store)
    place.store._check_writable()
    made = contextlib.ExitStack()

    def begin() -> Replacement:
        groups.refuse_to_disclose(place, parents)
        held = None
        if isinstance(tree, Disk):
            held = made.enter_context(tree.opened(place.path, make=True))
            _refuse_a_link_to_other_files(join(tree.root, place.path).rstrip("/"), held)
        replacement = Replacement(tree, place, parents, tree.begin_staged_write(place.path, True))
        replacement.held = held
        replacement.has_strays = lambda: turnover != [mesh._turnover for mesh in meshes]
        made.callback(replacement.remove_litter)
        tree.refuse_a_cache(replacement.staged_write.path)
        return replacement

    try:
        yield tree.attend(begin)
    finally:
        tree.clear_up(made.close)


def recover(place: Any, parents: Sequence[Any] = ()) -> None:
    """Undo what a writer that died as it published has left half done, at `place` or above it."""
    tree = trees.tree_of(place.store)
    tree.attend(lambda: _recover(tree, place, parents))


def _recover(tree: Tree, place: Any, parents: Sequence[Any]) -> None:
    for folder in chain_to(place.path):
        names = tree.names(folder) if isinstance(tree, Disk) else []
        # An exchange that is under way, or was cut off, has taken a member off the groups' lists.
        has_lobby = any(map(exchanging.is_lobby, names))
        if has_lobby and os.access(stores.location(StorePath(place.store, folder)), os.W_OK):
            claim = trees.claimed(tree, [folder], groups.outside(place.store))
            with claim, contextlib.suppress(Exception):  # they may not all be ours to change
                _refresh([StorePath(place.store, x) for x in chain_to(folder)[::-1]])
        if isinstance(tree, Disk) and _tokens_of_swaps(names):
            groups.refuse_to_disclose(place, parents)
            with trees.claimed(tree, [folder], groups.outside(place.store)):
                with tree.opened(folder) as top:
                    litter = _put_back_if_cut_off(top)
                above = [StorePath(place.store, x) for x in chain_to(folder)[-2::-1]]
                outer = (x for x in parents if x.store is not place.store)
                _refresh([*above, *outer], StorePath(place.store, folder))
            for name in litter:
                with contextlib.suppress(OSError):
                    tree.remove(join(folder, name))
    if place.path and not isinstance(tree, Disk) and _may_be_unlisted(tree, place.path):
        claim = trees.claimed(tree, [place.path], groups.outside(place.store))
        with claim, contextlib.suppress(Exception):  # they may not all be ours to change
            _refresh([StorePath(place.store, x) for x in chain_to(place.path)[-2::-1]], place)
    if transaction.has_cut_off_append(tree, place.path):
        with trees.claimed(tree, [place.path], groups.outside(place.store)):
            transaction.undo_cut_off_append(tree, place.path)


def _may_be_unlisted(tree: Tree, folder: str) -> bool:
    """A node that is copied from its staged write opens before the groups above it list it
    again."""
    staged_writes = [x for x in tree.names(folder) if x.startswith(NEW)]
    are_whole = (groups.has_metadata(tree.names(join(folder, x))) for x in staged_writes)
    return any(are_whole) and groups.has_metadata(tree.names(folder))


def check_is_one_array(place: Any) -> None:
    """Anything else there is not ours to delete."""
    tree = trees.tree_of(place.store)
    keys = [key for key in tree.keys(place.path) if not is_ours(key)]
    others = [key for key in keys if key not in (*_OF_AN_ARRAY, ".zattrs")]
    strangers = [key for key in others if not re.fullmatch(_CHUNK, key)]
    if strangers := [key for key in strangers if not _is_link_to_nothing(tree, place, key)]:
        raise FileExistsError(f"{place} holds something other than one Zarr array: {strangers[0]}")
    if set(keys) & set(_OF_AN_ARRAY):
        try:
            zarr.open_array(place, mode="r")
        except (FileNotFoundError, ValueError):
            raise FileExistsError(f"{place} holds something other than one Zarr array") from None
    # An interrupted write may leave chunks, no metadata, and a staged write or a mark of ours.
    elif keys and not any(map(is_ours, tree.names(place.path))):
        raise FileExistsError(f"{place} holds something other than one Zarr array")


def check_is_still_vacant(place: Any) -> None:
    if not all(map(is_ours, trees.tree_of(place.store).keys(place.path))):
        raise StoreError(f"{place} was written by another program meanwhile, and is left as it is")


def _is_link_to_nothing(tree: Tree, place: Any, key: str) -> bool:
    """Whether it leads to a folder with no files."""
    if not isinstance(tree, Disk) or not os.path.isdir(path := join(tree.root, place.path, key)):
        return False
    return not any(files for _, _, files in os.walk(path))


def _refuse_a_link_to_other_files(path: str, folder: int) -> None:
    if not os.path.samestat(os.lstat(path or "/"), os.fstat(folder)):
        folders.refuse_anothers_link(path)
        names = beneath.names(folder)
        if not (groups.has_metadata(names) or all(map(is_ours, names))):
            raise FileExistsError(f"{path} is a link to a folder that is not Zarr, so it is kept")


def _refresh(parents: Sequence[Any], written: Any = None, is_absent: bool = False) -> None:
    for group in parents:
        transaction.consolidate(group, written, is_absent=is_absent)


def _rename(top: int, name: str, new: str) -> None:
    folders.check_claims()
    os.rename(name, new, src_dir_fd=top, dst_dir_fd=top)
    folders.sync(top)


def _move_node(
    source: int, target: int, aside: int, when_hidden: Callable[[], None] = lambda: None
) -> None:
    """Neither folder opens until all has moved, as the metadata waits under other names in `aside`,
    which is the one of the two that we made. It can go on from any point, in either direction."""
    names = beneath.names(source)
    _move(source, aside, {x: x + _HIDDEN for x in reversed(_METADATA) if x in names})
    when_hidden()
    metadata = {*_METADATA, *(name + _HIDDEN for name in _METADATA)}
    _move(source, target, {x: x for x in names if not (is_ours(x) or x in metadata)})
    waiting = beneath.names(aside)
    _move(aside, target, {x + _HIDDEN: x for x in _METADATA if x + _HIDDEN in waiting})


def _move(source: int, target: int, new_names: dict[str, str]) -> None:
    for name, new_name in new_names.items():
        folders.check_claims()
        os.rename(name, new_name, src_dir_fd=source, dst_dir_fd=target)
    if new_names:
        folders.sync(target)
        folders.sync(source)


def _put_back(top: int, token: str, before_the_rest: Callable[[], None] = lambda: None) -> None:
    """Undo a swap from wherever it had got to. This too may be cut off, and begun again."""
    new, old, names = NEW + token, OLD + token, beneath.names(top)
    if old in names:
        with beneath.opened(top, new) as inner:
            _move_node(top, inner, inner, before_the_rest)
        _rename(top, old, old + _LEAVING)
    if old in names or old + _LEAVING in names:
        with beneath.opened(top, old + _LEAVING) as aside:
            _move_node(aside, top, aside)
        os.rmdir(old + _LEAVING, dir_fd=top)
    if new in names:
        _rename(top, new, STAGED_WRITE + token)


def _tokens_of_swaps(names: Sequence[str]) -> list[str]:
    swaps = (x for x in names if x.startswith(OLD) and not x.startswith(OLD_FILE))
    return [x.removeprefix(OLD).removesuffix(_LEAVING) for x in swaps]


def _put_back_if_cut_off(top: int) -> list[str]:
    """It gives the names of what is then litter. If the place has a node again, whoever wrote that,
    it stays, and so does the old one unless the swap had ended."""
    litter = []
    for token in _tokens_of_swaps(names := beneath.names(top)):
        new, old = NEW + token, OLD + token
        if not groups.has_metadata(names):
            if new in names or old not in names:
                _put_back(top, token)
                return [STAGED_WRITE + token]
        elif old not in names:
            with contextlib.suppress(OSError):  # it is empty if nothing had been moved yet
                os.rmdir(old + _LEAVING, dir_fd=top)
                litter.append(_as_litter(top, new))
        elif new not in names or not _has_members(top, new):
            if new in names:
                with beneath.opened(top, new) as inner:
                    _move_node(inner, top, inner)  # an earlier version moved .zmetadata last
            litter += [_as_litter(top, name) for name in (old, new) if name in names]
    return litter


def _has_members(top: int, name: str) -> bool:
    with beneath.opened(top, name) as inner:
        return any(not is_ours(x) and x != ".zmetadata" for x in beneath.names(inner))


def _is_left_over(name: str) -> bool:
    """Other writers' staged writes count, since they were begun in the old node."""
    return is_ours(name) and name != CLAIM


def _as_litter(top: int, name: str) -> str:
    with contextlib.suppress(OSError):
        os.rename(name, litter := folders.temporary_name("litter"), src_dir_fd=top, dst_dir_fd=top)
        return litter
    return name
