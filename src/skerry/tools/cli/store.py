"""List, verify, repair and remove saved arrays.

The actions are:

    skerry store ls STORE            the names, their sizes and the state of their copies
    skerry store verify STORE        read every copy of every chunk; fails if any is bad or missing
    skerry store repair STORE        make lost copies again, and clear away abandoned saves
    skerry store rm STORE NAME...

STORE is a folder or a URL, as given to sk.Mesh, or --cluster ADDRESS for the machines' own disks.
A cluster repairs those without being asked, and nothing here needs a mesh to stop.
"""

import argparse
import contextlib
import os
import sys
import time
from typing import TYPE_CHECKING

from skerry.errors import NotSavedError
from skerry.tools.cli import _options
from skerry.units import format_bytes

if TYPE_CHECKING:
    from skerry.io.store.catalog import Catalog, Version
    from skerry.io.store.places import Store
    from skerry.io.store.repair import Health

_SILENCE = 5.0  # seconds, after which `repair` takes a save for abandoned


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("action", choices=("ls", "verify", "repair", "rm"), help="as above")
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


def run(arguments: argparse.Namespace) -> int:
    store, names = _open(arguments)
    with contextlib.closing(store), store.catalog() as catalog:
        if arguments.action == "rm":
            if not names:
                raise ValueError("say which names to remove")
            for name in names:
                store.remove(name)
            return 0
        if arguments.action == "repair":
            _repair(store, catalog, arguments.forget)
        versions = [catalog.find(name) for name in names] or catalog.versions()
        if not versions:
            print("nothing is saved in this store", file=sys.stderr)
        short = False
        for version in versions:
            with contextlib.suppress(NotSavedError):  # it was removed meanwhile
                version, health = _look_at(catalog, version, deep=arguments.action == "verify")
                print(_line(version, health, store.location(version.folder)))
                short |= health.short > 0
        return int(arguments.action != "ls" and short)


def _look_at(catalog: "Catalog", version: "Version", deep: bool) -> "tuple[Version, Health]":
    """The chunks of a version that is saved over meanwhile go, but are not lost."""
    from skerry.io.store.repair import inspect

    while (health := inspect(catalog, version, deep=deep)).short:
        seen, version = version, catalog.find(version.name)
        if version.folder == seen.folder:
            break
    return version, health


def _open(arguments: argparse.Namespace) -> "tuple[Store, list[str]]":
    from skerry.cluster.remote import secret
    from skerry.io.store.cluster import ClusterStore
    from skerry.io.store.places import open_store

    if arguments.cluster:
        os.environ[secret.VARIABLE] = str(arguments.secret_file)
        return ClusterStore(arguments.cluster), arguments.words
    where, *names = [*filter(None, [arguments.store]), *arguments.words] or [None]
    if where is None:
        raise ValueError("say which store: a folder, a URL or --cluster")
    if "://" not in where and not os.path.isdir(where):
        raise FileNotFoundError(f"there is no store at {where}")
    return open_store(where), names


def _repair(store: "Store", catalog: "Catalog", dead: list[str]) -> None:
    from skerry.io.store.repair import repair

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


def _line(version: "Version", health: "Health", location: str | None) -> str:
    arrays = version.arrays
    what = f"{arrays[None].dtype}{list(arrays[None].shape)}" if None in arrays else None
    size = format_bytes(sum(saved.nbytes for saved in arrays.values()))
    state = "ok"
    if health.lost:
        state = f"LOST: {health.lost} of {health.chunks} chunks have no sound copy"
    elif health.short:
        state = f"AT RISK: {health.short} of {health.chunks} chunks have one sound copy"
    columns = version.name, what or f"{len(arrays)} arrays", size, state, location
    return "\t".join(filter(None, columns))
