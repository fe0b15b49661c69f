"""List, verify, repair, share and remove saved arrays, or serve a disk.

The actions are:

    skerry store ls STORE            the names, their sizes and the state of their copies
    skerry store verify STORE        read every copy of every chunk; fails if any is bad or missing
    skerry store repair STORE        make lost copies again, and clear away abandoned saves
    skerry store rm STORE NAME...
    skerry store share STORE NAME [USER...]     who else may read it: '*' is everyone

STORE is a folder or a URL, as given to sk.Mesh, or a cluster's ADDRESS, as for `skerry status`.
Machines repair their own disks without being asked, and nothing here needs a mesh to stop.

For a two-copy store that needs no cluster, as under Slurm:

    skerry store serve --disks n1,n2,n3 --data /scratch/skerry     on each, under one account
    skerry store admit USER          under that account: prints one person's credentials
    skerry store join                under the person's own: keeps them, from the standard input

Then, in Python: sk.Mesh((4, 8), cluster="slurm", store="disks://n1,n2")
"""

import argparse
import contextlib
import os
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

from skerry.errors import MeshError, NotSavedError
from skerry.tools.cli import _options
from skerry.units import format_bytes

if TYPE_CHECKING:
    from skerry.io.store.catalog import Catalog, Version
    from skerry.io.store.places import Store
    from skerry.io.store.repair import Health

_SILENCE = 5.0  # seconds, after which `repair` takes a save for abandoned


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    actions = "ls", "verify", "repair", "rm", "share", "serve", "admit", "join"
    add("action", choices=actions, help="as above")
    add("words", nargs="*", default=[], metavar="STORE [NAME]", help="by default, every name")
    add("--store", help="another way to give STORE")
    add("--cluster", metavar="ADDRESS", help="in place of STORE: the disks of this cluster")
    _options.add_secret_file(parser)
    add(
        "--forget",
        action="append",
        default=[],
        metavar="DISK",
        help="with repair: this disk is gone for good, so a majority need not include it",
    )
    add(
        "--unpin-after",
        type=float,
        metavar="MINUTES",
        help="with repair: take other machines' drivers for dead if they have been silent so long, "
        "and remove the old versions that they kept (default: a week)",
    )
    add("--force", action="store_true", help="with rm: though the name is another person's")
    add = parser.add_argument_group("with serve").add_argument
    add("--disks", metavar="HOST[:PORT],...", help="every machine of the store, the same on each")
    add("--name", help="this machine's entry in --disks, if its address does not tell")
    add(
        "--data",
        action="append",
        type=Path,
        metavar="DIR",
        help="a folder on a local drive. Repeat it for more drives, always with the same one first",
    )
    add(
        "--repair-after",
        type=float,
        default=60.0,
        metavar="SECONDS",
        help="how long a machine may be away before its chunks are copied anew (default: 60)",
    )


def run(arguments: argparse.Namespace) -> int:
    from skerry.cluster.remote import secret

    if arguments.secret_file != secret.location():
        os.environ[secret.VARIABLE] = str(arguments.secret_file)
    if arguments.action in ("serve", "admit", "join"):
        return _administer(arguments)
    store, names = _open(arguments)
    # Listing another's names is no accident that needs preventing, if the disks allow it.
    is_change = arguments.action in ("rm", "share")
    store.person = store.person._replace(overrules=arguments.force or not is_change)
    with contextlib.closing(store), store.catalog() as catalog:
        if is_change and not names:
            raise ValueError("say which name")
        if arguments.action == "share":
            store.share(names[0], names[1:])
            return 0
        if arguments.action == "rm":
            for name in names:
                store.remove(name)
            return 0
        if arguments.action == "repair":
            if arguments.unpin_after is not None:
                catalog.pin_lapses = 60 * arguments.unpin_after
            _repair(store, catalog, arguments.forget)
        versions = [catalog.find(name) for name in names] or catalog.versions()
        if not versions:
            print("nothing is saved in this store", file=sys.stderr)
        short = False
        for version in versions:
            if (
                store.person.is_guest
                and store.person.parse(version.name).space != store.person.name
            ):
                print(_line(version, None, None))  # only its owner may look at its copies
                continue
            with contextlib.suppress(NotSavedError):  # it was removed meanwhile
                version, health = _look_at(catalog, version, deep=arguments.action == "verify")
                print(_line(version, health, store.location(version.folder)))
                short |= health.short > 0
        short |= _show_retired(catalog, names, deep=arguments.action == "verify")
        return int(arguments.action != "ls" and short)


def _show_retired(catalog: "Catalog", names: list[str], deep: bool) -> bool:
    """List the old versions that are still being read, and say whether any is short of copies."""
    from skerry.io.store.repair import inspect

    chosen = [version for version, _ in catalog.retired() if not names or version.name in names]
    healths = {version.folder: inspect(catalog, version, deep=deep) for version in chosen}
    short = False
    for version, age in catalog.retired():  # again, since one that has gone meanwhile is not lost
        if health := healths.get(version.folder):
            note = f"old version, kept for a reader who was last heard from {age / 60:.0f} min ago"
            print(_line(version, health, note))
            short |= health.short > 0
    return short


def _administer(arguments: argparse.Namespace) -> int:
    from skerry.cluster.remote import secret
    from skerry.io.store import standalone
    from skerry.io.store.disks.link import disk_secret
    from skerry.node.config import claim_all, lasting_name

    if arguments.action == "join":
        print(f"the store will know you as {standalone.install(sys.stdin.read())}")
    elif arguments.action == "admit":
        if len(arguments.words) != 1:
            raise ValueError("say which one user to admit")
        print(standalone.admit(arguments.words[0], disk_secret(secret.read(secret.location()))))
    elif not (arguments.disks and arguments.data):
        raise ValueError("serving needs --disks and --data")
    else:
        places = standalone.parse_places(arguments.disks)
        own = standalone.own_place(places, arguments.name)
        data = claim_all(arguments.data)
        if (known_as := lasting_name(data, own.name, None, None)) != own.name:
            raise ValueError(
                f"the store knows {data} as {known_as}; "
                f"list it as {known_as}={own.host}:{own.port} on every machine"
            )
        key = disk_secret(secret.read_or_create(secret.location()))
        standalone.serve(places, own, data, key, arguments.repair_after)
    return 0


def _look_at(catalog: "Catalog", version: "Version", deep: bool) -> "tuple[Version, Health]":
    """The chunks of a version that is saved over meanwhile go, but are not lost."""
    from skerry.io.store.repair import inspect

    while (health := inspect(catalog, version, deep=deep)).short:
        seen, version = version, catalog.find(version.name)
        if version.folder == seen.folder:
            break
    return version, health


def _open(arguments: argparse.Namespace) -> "tuple[Store, list[str]]":
    from skerry.cluster.remote.finding import Finder
    from skerry.io.store.cluster import ClusterStore, store_at

    if arguments.cluster:
        return ClusterStore(arguments.cluster), arguments.words
    where, *names = [*filter(None, [arguments.store]), *arguments.words] or [None]
    if where and ("://" in where or os.path.isdir(where)):
        return store_at(where), names
    if where and "/" in where:
        raise FileNotFoundError(f"there is no store at {where}")
    try:
        Finder(where or "auto").status(patience=3.0)
    except (MeshError, OSError, ValueError) as error:
        what = f"there is no store at {where}: it is no folder, and no cluster answers there"
        ask = "say which store: a folder, a URL or a cluster's ADDRESS"
        raise FileNotFoundError(f"{what if where else ask}\n({error})") from None
    return ClusterStore(where or "auto"), names


def _repair(store: "Store", catalog: "Catalog", dead: list[str]) -> None:
    from skerry.io.store.repair import repair

    if store.person.is_guest:
        raise ValueError("the servers repair this store by themselves; only their account may ask")
    view = catalog.persist("repair the store", catalog.view)
    if alive := sorted(set(dead) & set(view.seats)):
        raise ValueError(f"{alive[0]} answers, so it cannot be forgotten")
    held = catalog.fleet.ask(list(view.seats), "versions")
    if any(age <= _SILENCE for ages in held.values() for age in ages.values()):
        time.sleep(_SILENCE + 1)  # to see whether those saves are alive
    found = repair(catalog, deep=True, without=view.absent, dead=dead, abandoned_after=_SILENCE)
    for version in catalog.versions():
        store.publish(version.name, version.folder)
    print(f"made {sum(health.copied for health in found.values())} copies")


def _line(version: "Version", health: "Health | None", location: str | None) -> str:
    arrays = version.arrays
    what = f"{arrays[None].dtype}{list(arrays[None].shape)}" if None in arrays else None
    size = format_bytes(version.nbytes)
    state = "ok"
    if health is None:
        state = "shared with you"
    elif health.lost:
        state = f"LOST: {health.lost} of {health.chunks} chunks have no sound copy"
    elif health.short:
        state = f"AT RISK: {health.short} of {health.chunks} chunks have one sound copy"
    columns = version.name, what or f"{len(arrays)} arrays", size, state, location
    return "\t".join(filter(None, columns))
