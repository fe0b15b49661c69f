"""`skerry store`"""

import contextlib
import functools
import os
import socket
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import click
from click.core import ParameterSource

from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import AUTO, Finder
from skerry.cluster.remote.protocol import parse_places
from skerry.errors import MeshError, NotSavedError, StoreError
from skerry.io.store import repair, standalone
from skerry.io.store.access import INCOMPLETE
from skerry.io.store.catalog import Catalog
from skerry.io.store.cluster import ClusterStore, store_at
from skerry.io.store.disks.link import disk_secret
from skerry.io.store.disks.stalls import unless_hung
from skerry.io.store.format.keys import is_owned_by, split_version
from skerry.io.store.format.schema import TooNew
from skerry.io.store.locations import Store
from skerry.io.store.versions import MANIFEST_AWAY, Version
from skerry.node.config import claim_all, lasting_name
from skerry.node.racks import own_rack
from skerry.tools.cli import _options
from skerry.tools.cli._options import option
from skerry.units import format_bytes

_SILENCE = 5.0  # seconds, after which `repair` takes a save for abandoned
_STARTING = 25.0  # seconds for which `init` waits for machines that have only just been started
_MOST_LOOKS = 3  # at a name that keeps being saved over
_SAFE, _UNHEARD = "ok", "NOT ANSWERING"
# This lets an operator act on another person's names, which is no gain that was measured. It is off
# so that a slip harms nobody else. Use it to clear up after someone who has left, or a save that is
# lost. See journal/owners-and-pins.md.
_force = option("--force", is_flag=True, help="Though the name is another person's.")


@click.group("store")
def main() -> None:
    """Begin a store; list, verify, repair, share and remove saved arrays; or serve a disk.

    STORE is a folder or a URL, as given to sk.Mesh, or a cluster's ADDRESS, as for `skerry status`.
    Machines repair their own disks without being asked, and nothing here needs a mesh to stop.

    For a two-copy store with no cluster, as under Slurm, use `serve`, `init`, `admit` and `join`.
    Then, in Python: sk.Mesh((4, 8), cluster="slurm", store="disks://n1,n2")
    """


def _on_a_store(action: Callable[..., Any]) -> Callable[..., Any]:
    """Open the store that the command names, and call `action(store, catalog, names, ...)`."""

    @click.argument("words", nargs=-1, metavar="STORE [NAME]...")
    @option("--store", "place", metavar="STORE", help="Another way to give it.")
    @option("--cluster", metavar="ADDRESS", help="In place of STORE: the disks of this cluster.")
    @_options.secret_file
    @functools.wraps(action)
    def run(words: Sequence[str], place: str | None, cluster: str | None, **options: Any) -> Any:
        if place and cluster:
            raise click.UsageError("give --store or --cluster, and not both")
        names = [place, *words] if place else list(words)
        store: Store
        machines = options.pop("machines", 0)  # Only `init` has this, and may name a new folder.
        if cluster:
            store = ClusterStore(cluster)
        else:
            store = _open(names.pop(0) if names else None, machines)
        if machines:
            store.deadline = _STARTING
        if "force" in options and not names:
            raise ValueError("say which name")
        # Listing another's names is no accident that needs preventing, if the disks allow it.
        store.person = store.person._replace(overrules=options.pop("force", True))
        with contextlib.closing(store), store.catalog(patient=True) as catalog:
            return action(store, catalog, names, **options)

    return run


def _open(where: str | None, machines: int) -> Store:
    source = click.get_current_context().get_parameter_source("secret_file")
    if where and where.startswith(standalone.SCHEME):
        return standalone.Standalone(where, by_secret=source is ParameterSource.COMMANDLINE)
    if where and machines and _is_no_address(where):
        return store_at(where, machines)
    if where and where.startswith("file://"):
        path = os.path.expanduser(where.removeprefix("file://"))
        if not unless_hung(lambda: os.path.isdir(path) or os.path.isdir(unquote(path))):
            raise FileNotFoundError(f"there is no store at {where}")
    if where and ("://" in where or unless_hung(lambda: os.path.isdir(where))):
        return store_at(where)
    if where and "/" in where:
        raise FileNotFoundError(f"there is no store at {where}")
    if where and where != AUTO:
        if not _names_a_host(where):
            raise FileNotFoundError(f"there is no store at {where}: it is no folder, and no host")
        return ClusterStore(where)  # It waits for a head that pauses, or is being chosen.
    try:
        Finder(AUTO).status(patience=Store.deadline)
    except (MeshError, OSError, ValueError) as error:
        ask = "say which store: a folder, a URL or a cluster's ADDRESS"
        raise FileNotFoundError(f"{ask}\n({error})") from None
    return ClusterStore(AUTO)


def _is_no_address(where: str) -> bool:
    return "/" in where or not (where == AUTO or set(where) & set(":,") or _names_a_host(where))


def _names_a_host(address: str) -> bool:
    with contextlib.suppress(ValueError):
        for host, _ in parse_places(address):
            with contextlib.suppress(OSError):
                return bool(socket.gethostbyname(host))
    return False


@main.command()
@_on_a_store
@_options.count("--machines", default=1, help="Make a new folder so many stand-in disks.")
def init(store: Store, catalog: Catalog, names: list[str]) -> None:
    """Begin a store, unless there is one. A folder needs this once. So do machines' own disks,
    which must all be up.

    In a bucket the first save does it too. Until then a load is refused, since only a store can
    say that nothing is saved.
    """
    if names:
        raise click.UsageError("give one store, and no names")
    print(f"{'began a' if catalog.begin() else 'there is already a'} store at {store.where}")
    if store.notes:  # This copy of the store is the one to use.
        store.notes.forget()
    _warn_of_disks(catalog)


@main.command()
@_on_a_store
def ls(store: Store, catalog: Catalog, names: list[str]) -> None:
    """List the names, their sizes and the state of their copies."""
    _show(store, catalog, names, deep=False)


@main.command()
@_on_a_store
def verify(store: Store, catalog: Catalog, names: list[str]) -> int:
    """Read every copy of every chunk and record, and fail if any is bad or missing."""
    return _show(store, catalog, names, deep=True)


@main.command("repair")
@_on_a_store
@option("--forget", multiple=True, metavar="DISK", help="It is gone for good, and has no vote.")
@option("--unpin-after", type=float, metavar="MINUTES", help="By default, a week and a day.")
def mend(
    store: Store, catalog: Catalog, names: list[str], forget: list[str], unpin_after: float | None
) -> int:
    """Make lost copies again, and clear away abandoned saves.

    Other machines' drivers are taken for dead once they have been silent for --unpin-after, and the
    old versions that they kept are removed.
    """
    if store.person.is_guest:
        raise ValueError("the servers repair this store by themselves; only their account may ask")
    if unpin_after is not None:
        catalog.pin_lapses = 60 * unpin_after
    catalog.salvages = True
    catalog.answering()
    catalog.await_silent()  # A disk that only pauses keeps its vote and its chunks.
    view = catalog.persist("repair the store", catalog.view)
    if alive := sorted(set(forget) & set(view.voter_states)):
        raise ValueError(f"{alive[0]} answers, so it cannot be forgotten. Stop its server first")
    held = catalog.disk_pool.ask(list(view.voter_states), "versions")
    if any(age <= _SILENCE for ages in held.values() for age in ages.values()):
        time.sleep(_SILENCE + 1)  # to see whether those saves are alive
    healths = repair.repair(
        catalog, deep=True, without=view.absent, dead=list(forget), abandoned_after=_SILENCE
    )
    print(f"made {sum(health.copied for health in healths.values())} copies")
    return _show(store, catalog, names, deep=False, read=healths)


@main.command()
@_on_a_store
@_force
def rm(store: Store, catalog: Catalog, names: list[str]) -> None:
    """Remove each NAME."""
    for name in names:
        store.remove(name)


@main.command()
@_on_a_store
@_force
def share(store: Store, catalog: Catalog, names: list[str]) -> None:
    """Say who else may read a name, as in: share STORE NAME USER... '*' is everyone."""
    store.share(names[0], names[1:])


@main.command()
@option("--disks", required=True, metavar="HOST[:PORT],...", help="All of them, the same on each.")
@option("--name", help="This machine's entry in --disks, if its address does not tell.")
@_options.data
@_options.rack
@_options.repair_after
@_options.secret_file
def serve(
    disks: str, name: str | None, data: list[Path], rack: str | None, repair_after: float
) -> None:
    """Serve this machine's disk. Run it on each machine of the store, under one account."""
    standalone.refuse_second_address(places := standalone.parse_places(disks))
    here, folder = standalone.own_place(places, name), claim_all(data)
    try:
        known_as = lasting_name(folder, here.name, None, None)
    except ValueError:  # It is damaged. Only then may `--name` replace it.
        known_as = lasting_name(folder, here.name, None, name)
    if known_as != here.name:
        raise ValueError(
            f"the store knows {folder} as {known_as}; "
            f"list it as {known_as}={here.host}:{here.port} on every machine"
        )
    key = disk_secret(secret.read_or_create(secret.location()))
    standalone.serve(places, here, folder, key, repair_after, own_rack(rack, folder))


@main.command()
@click.argument("user")
@_options.secret_file
def admit(user: str) -> None:
    """Print one person's credentials. Run it under the servers' account."""
    print(standalone.admit(user, disk_secret(secret.read(secret.location()))))


@main.command()
def join() -> None:
    """Keep your credentials, which are read from the standard input."""
    print(f"the store will know you as {standalone.install(sys.stdin.read())}")


def _show(
    store: Store,
    catalog: Catalog,
    names: list[str],
    deep: bool,
    read: Mapping[str, repair.Health] = {},
) -> int:
    """List the versions, old ones that are being read included. 1 if any is not safe.

    `read` has what a reading of every copy has just found, which their sizes would not show.
    """
    states = []

    def say(version: Version, state: str, note: str | None) -> None:
        if state == _SAFE and version.folder in read and not read[version.folder].is_safe:
            state = _state(_inspect(catalog, version, deep=True))
        print(_line(version, state, note))
        states.append(state)

    if deep:
        catalog.uncache()
    versions = [catalog.find(name) for name in names] or catalog.versions()
    unreadable = {} if names else catalog.ruins_met()
    removals = [] if names else catalog.unsafe_removals()
    if not (versions or unreadable):
        print("nothing is saved in this store", file=sys.stderr)
    own = [version for version in versions if not _is_only_shared(store, version)]
    healths = {} if deep or names else repair.at_a_glance(catalog, own)
    for version in versions:
        if _is_only_shared(store, version):
            states.append(_show_shared(version, deep, is_named=bool(names)))
            continue
        with contextlib.suppress(NotSavedError):  # it was removed meanwhile
            if health := healths.get(version.folder):
                state = _state(health)
            else:
                version, state = _look_at(catalog, version, deep)
            say(version, state, _note_on(catalog, version, versions))
    states += _show_unlisted(catalog, unreadable, removals)
    for old in _old_versions(catalog, names, deep):
        say(*old)
    if unsafe := [state for state in states if state != _SAFE]:
        _advise(catalog, unsafe)
    _warn_of_disks(catalog)
    return int(bool(unsafe))


def _show_unlisted(catalog: Catalog, ruins: Mapping[str, str], removals: list[str]) -> list[str]:
    """The keys that have no version to show, and yet are not in order. Returns their states."""
    person, states = catalog.person, []
    if catalog.reach().incomplete:
        states.append(f"NOT CHECKED: {INCOMPLETE}")
        print("?", "?", "?", states[-1], sep="\t")
    for key in *ruins, *removals:
        if not person.is_guest or is_owned_by(key, person.name):
            state = "AT RISK: only one machine knows that it was removed, or who may read it"
            states.append(
                _state_without_record(catalog, key, ruins[key]) if key in ruins else state
            )
            print(catalog.name_in_chunks(key) or key, "?", "?", states[-1], sep="\t")
    return states


def _old_versions(
    catalog: Catalog, names: list[str], deep: bool
) -> Iterator[tuple[Version, str, str]]:
    """Those that only readers keep, each with its state and a note."""
    chosen = [version for version, _ in catalog.retired() if not names or version.name in names]
    retired = {version.folder: _inspect(catalog, version, deep) for version in chosen}
    let_go = catalog.persist("list the store", catalog.doubtfully_pinned) if retired else {}
    copied = catalog.persist("list the store", catalog.pinned_elsewhere) if retired else set()
    for version, age in catalog.retired():  # again, since one that has gone meanwhile is not lost
        if (health := retired.get(version.folder)) and not (
            health.short and version.folder in {*let_go, *copied}
        ):
            note = f"old version, kept for a reader who was last heard from {age / 60:.0f} min ago"
            yield version, _state(health), note


def _is_only_shared(store: Store, version: Version) -> bool:
    return store.person.is_guest and store.person.parse(version.name).space != store.person.name


def _warn_of_disks(catalog: Catalog) -> None:
    view = catalog.surveyed.view
    for advice in filter(None, (repair.advice_on_drives(view), repair.advice_on_racks(view))):
        print(f"warning: {advice}", file=sys.stderr)


def _show_shared(version: Version, deep: bool, is_named: bool) -> str:
    """Only its owner may look at its copies. That is a failure if it was to be verified."""
    print(_line(version, "shared with you", None))
    if deep and is_named:
        print(f"only its owner or an operator can verify {version.name}", file=sys.stderr)
    return _UNHEARD if deep and is_named else _SAFE


def _advise(catalog: Catalog, states: Sequence[str]) -> None:
    if advice := repair.advice(catalog.persist("list the store", catalog.view)):
        print(advice, file=sys.stderr)
    if any(state.startswith(_UNHEARD) for state in states) and catalog.disk_pool.errors:
        print(f"the disks' latest errors:{catalog.disk_pool.troubles()}", file=sys.stderr)


def _note_on(catalog: Catalog, version: Version, versions: Sequence[Version]) -> str | None:
    if not version.is_set_aside:
        return catalog.store.location(version.folder)
    key = split_version(version.folder)[0]
    heirs = (x.name for x in versions if not x.is_set_aside and x.folder.startswith(key))
    name = next(heirs, None) or catalog.name_in_chunks(key)
    return f"an earlier save of {name!r}, kept when two stores were joined"


def _inspect(catalog: Catalog, version: Version, deep: bool) -> repair.Health:
    """A disk that only pauses is waited for."""
    health = repair.inspect(catalog, version, deep=deep)
    if health.unheard and catalog.await_silent():
        health = repair.inspect(catalog, version, deep=deep)
    return health


def _look_at(catalog: Catalog, version: Version, deep: bool) -> tuple[Version, str]:
    """The chunks and manifest of a version that is saved over meanwhile go, but are not lost.

    Its replacement is pinned, since a job may well save faster than one machine can read.
    """
    with contextlib.ExitStack() as pins:
        is_pinned = False
        for _ in range(_MOST_LOOKS):
            if (state := _state_of_files(catalog, version, deep)) == _SAFE:
                state = _state_of_record(catalog, version)
            if state == _SAFE or is_pinned:
                return version, state
            if (current := catalog.find(version.name)).folder == version.folder:
                return version, state
            version = current
            with contextlib.suppress(StoreError):  # The store may be full.
                pins.callback((pin := catalog.store.pins.pin(catalog, version.name)).release)
                version = pin.version
                is_pinned = version.folder in catalog.persist("list the store", catalog.pinned)
    return version, "NOT CHECKED: it was saved over each time, and could not be pinned"


def _state_of_files(catalog: Catalog, version: Version, deep: bool) -> str:
    state = _state(_inspect(catalog, version, deep))
    if state == _SAFE and (bad := repair.bad_metadata(catalog, version)):
        file = min(bad).partition("/")[2]
        return f"AT RISK: other programs cannot read it, for want of a sound {file}"
    if state == _SAFE and deep and catalog.store.shows_another(version):
        catalog.store.publish(version.name, version.folder)  # Its commit may be just about to.
        is_astray = catalog.store.shows_another(version)
        if is_astray and catalog.current_folder(version.name) == version.folder:
            return "AT RISK: its link shows other programs another version"
    return state


def _state_of_record(catalog: Catalog, version: Version) -> str:
    if risk := catalog.record_risk(version):
        catalog.await_silent()
        catalog.find(version.name)  # It completes a commit that has only reached some disks.
        risk = catalog.record_risk(version)
    return f"AT RISK: {risk}" if risk else _SAFE


def _state(health: repair.Health) -> str:
    of_all, unheard = f"of {health.chunks} chunks", ", ".join(health.unheard)
    if health.lost and unheard:
        return f"{_UNHEARD}: {unheard}; {health.lost} {of_all} have no sound copy elsewhere"
    if health.lost:
        return f"LOST: {health.lost} {of_all} have no sound copy"
    if health.short:
        why = f"; no answer from {unheard}" if unheard else ""
        have = "one sound copy" if health.wanted < 3 else "fewer than three sound copies"
        return f"AT RISK: {health.short} {of_all} have {have}{why}"
    if health.crowded:
        return f"AT RISK: {health.crowded} {of_all} have all their copies in one rack"
    if health.damaged:
        return f"AT RISK: {health.damaged} spare copies of its chunks are damaged"
    return _SAFE


def _state_without_record(catalog: Catalog, key: str, why: str) -> str:
    if why == TooNew.REMEDY:
        return f"NOT CHECKED: {why}"
    if absent := catalog.persist("list the store", catalog.view).absent:
        return f"{_UNHEARD}: {', '.join(absent)}; on the other disks, {why}"
    if error := catalog.census.unread.get(key):
        return f"NOT CHECKED: {error}. If that lasts, delete the file, and then `rm --force {key}`"
    if why == MANIFEST_AWAY:
        return f"{_UNHEARD}: {why}"
    return f"LOST: {why}; `rm --force {key}` removes what is left"


def _line(version: Version, state: str, location: str | None) -> str:
    arrays = version.arrays
    what = f"{arrays[None].dtype}{list(arrays[None].shape)}" if None in arrays else None
    what = what or f"{len(arrays)} arrays"
    return "\t".join(
        filter(None, [version.name, what, format_bytes(version.nbytes), state, location])
    )
