"""The two-copy store with no cluster behind it: `skerry store serve` on each of a list of machines.

The servers run under an account of their own, which alone has the secret. Each person has a
certificate made from it, and is a guest: see `disks/guard.py`.
"""

import contextlib
import errno
import json
import logging
import os
import re
import socket
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from skerry.cluster.remote import secret
from skerry.errors import StoreError
from skerry.io.store import catch_up, repair
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import DiskAddress, disk_secret, person_name
from skerry.io.store.disks.server import DiskServer
from skerry.io.store.disks.stalls import unless_hung
from skerry.io.store.locations import Served
from skerry.io.store.owners import Person, checked_user
from skerry.io.store.protocol.reconfiguration import MOST_MEMBERS
from skerry.net import tls
from skerry.net.connections import address_of
from skerry.system.threads import in_background, in_parallel

_log = logging.getLogger("skerry")

SCHEME, PORT = "disks://", 7390
VARIABLE = "SKERRY_STORE_CREDENTIALS"
_ENTRY = re.compile(r"(?:([^=]+)=)?([^=:/]+)(?::(\d{1,5}))?")
_SHORT_LIST = 32  # disks. A longer one has enough to vote, and is not sent with every voter state
_RETURNING = 0.2  # seconds for a disk that was silent last time to show that it is back


class Place(NamedTuple):
    name: str
    host: str
    port: int


def parse_places(text: str) -> list[Place]:
    """A list of [NAME=]HOST[:PORT], separated by commas or spaces."""
    places = []
    for entry in text.replace(",", " ").split():
        if not (parts := _ENTRY.fullmatch(entry)):
            raise ValueError(f"a disk is given as HOST, HOST:PORT or NAME=HOST:PORT; got {entry!r}")
        places.append(Place(parts[1] or entry, parts[2], int(parts[3] or PORT)))
    if not places or len({place.name for place in places}) < len(places):
        raise ValueError(f"give one or more disks, each only once; got {text!r}")
    return places


class Listed(Served):
    """The disks in a list. One that has fallen silent is passed over until it answers again."""

    def __init__(self, places: Sequence[Place], key: bytes | tls.Credentials) -> None:
        super().__init__(self._listed)
        self._places, self._key = list(places), key
        self._probes: dict[str, threading.Thread] = {}
        self._back = set[str]()

    def disk_of(self, machine: int | str) -> str | None:
        short = str(machine).partition(".")[0]
        for name, host, _ in self._places:
            if machine in (name, host) or (not short.isdigit() and short == host.partition(".")[0]):
                return name
        return None

    def _listed(self) -> list[DiskAddress]:
        return list(map(self._address, self._places))

    def _address(self, place: Place) -> DiskAddress:
        return DiskAddress(place.name, "", (place.host, place.port), self._key)

    def locate(self, disk_pool: DiskPool, patience: float = 0.0) -> None:
        disk_pool.relist(addresses := self._listed())
        absent = self._absent
        self._back &= absent
        self._probes = {name: probe for name, probe in self._probes.items() if probe.is_alive()}
        unasked = [x for x in addresses if x.name in absent - self._probes.keys()]
        fresh = {address.name: in_background(self._probe, address) for address in unasked}
        self._probes = self._probes | fresh
        is_hurried = self._recollection and disk_pool.linger < _RETURNING
        for probe in fresh.values():
            probe.join(0 if is_hurried else _RETURNING / len(fresh))
        if disk_pool.addresses.keys() - (silent := absent - self._back):
            disk_pool.pass_over(silent & disk_pool.addresses.keys())

    def _probe(self, address: DiskAddress) -> None:
        with contextlib.suppress(OSError), contextlib.closing(address.open()) as link:
            link.call("seat")
            self._back.add(address.name)


class Standalone(Listed):
    """The store at a disks:// URL, which names one or more of its servers. They know the rest."""

    def __init__(self, url: str, *, by_secret: bool = False) -> None:
        """`by_secret` is for an operator, who may also have a person's credentials."""
        super().__init__(parse_places(url.removeprefix(SCHEME).rstrip("/")), b"")
        self.where = url
        try:
            unless_hung(lambda: self._read_credentials(by_secret))
        except TimeoutError as error:
            raise StoreError(f"cannot read your credentials for {url}: {error}") from None

    def _read_credentials(self, by_secret: bool) -> None:
        if (path := credentials_file()).exists() and not by_secret:
            name, self._key = _parse_credentials(secret.read(path).decode(), str(path))
            self.person = Person(name, has_namespace=True, is_guest=True)
        elif by_secret or secret.location().exists():
            self._key = disk_secret(secret.read(secret.location()))
        else:
            raise StoreError(f"there are no credentials in {path}. {_ASK}")

    def locate(self, disk_pool: DiskPool, patience: float = 0.0) -> None:
        """The servers are asked for their list each time, as machines may have been added."""
        super().locate(disk_pool)
        asked = set[DiskAddress]()
        while not (lists := self._lists(disk_pool, list(disk_pool.addresses), asked)):
            if not (disk_pool.ask_again(patience) or disk_pool.may_restart(patience)):
                is_refused = any(isinstance(x, PermissionError) for x in disk_pool.errors.values())
                hint = f"\nSpell each host as the servers' list does. {_ASK}" * is_refused
                raise StoreError(f"no disk of {self.where} answers{disk_pool.troubles()}{hint}")
            time.sleep(_RETURNING)
        found = dict[str, Place]()
        while lists:
            found = {x[0]: Place(*x) for listed in lists for x in listed} | found
            self._places = list(found.values())
            disk_pool.relist(self._listed())
            unasked = [name for name, x in disk_pool.addresses.items() if x not in asked]
            lists = self._lists(disk_pool, unasked, asked)  # They have moved.

    def locate_again(self, disk_pool: DiskPool, patience: float) -> None:
        """Each voter state comes with a digest of its server's list."""
        super().locate(disk_pool)

    def how_to_begin(self) -> str:
        return f"{super().how_to_begin()} under the servers' account"

    def _lists(self, disk_pool: DiskPool, names: list[str], asked: set[DiskAddress]) -> list[Any]:
        """The lists of these servers, after those of any that they lead to.

        One may be yet to be restarted with a longer list, which others have. Each is asked as soon
        as it has been named, so that the waits for silent ones do not add up.
        """

        def follow(name: str) -> None:
            asked.add(disk_pool.addresses[name])
            lists[name] = disk_pool.call(name, "disks")
            with lock:
                new = [Place(*x) for x in lists[name] if x[0] not in disk_pool.addresses]
                if new:
                    disk_pool.relist([*disk_pool.addresses.values(), *map(self._address, new)])
            in_parallel(follow, [place.name for place in new])

        lists, lock = dict[str, Any](), threading.Lock()
        with disk_pool.skipping_stragglers("disks", _are_most_of_many):
            in_parallel(follow, names, waiting=disk_pool.check)
        disk_pool.forgive_the_late()  # Only a survey can tell whether the voters can spare them.
        return [lists[x] for x in (*sorted(lists.keys() - set(names)), *names) if x in lists]


def _are_most_of_many(lists: dict[str, Any]) -> bool:
    return MOST_MEMBERS - 1 <= max(map(len, lists.values()), default=0) < 2 * len(lists)


_ASK = "If you are new, ask whoever runs the store for the output of `skerry store admit YOU`"


def serve(
    places: Sequence[Place], own: Place, folder: Path, key: bytes, grace: float, rack: str
) -> None:
    """Serve one disk for ever. The first by name that answers also repairs the store."""
    store, turns = Listed(places, key), threading.Semaphore(4)
    store.is_a_daemons = True

    def do(work: Callable[[Catalog], object]) -> bool:
        """A few at a time, since it calls this very server, whose threads must not all wait."""
        if not turns.acquire(blocking=False):
            raise BlockingIOError(errno.EAGAIN, "it is busy")
        try:
            with store.catalog() as catalog:
                return bool(catalog.persist("put the store in order", partial(work, catalog)))
        finally:
            turns.release()

    def is_first() -> bool:
        with contextlib.closing(DiskPool([])) as disk_pool:
            store.locate(disk_pool)
            # The nearest is asked first, so that no server is called by all the others.
            earlier = sorted((x.name for x in places if x.name < own.name), reverse=True)
            return not any(disk_pool.ask([name], "seat") for name in earlier)

    services: dict[str, Callable[[], object]] = {
        "disks": partial(list, places),
        "convene": partial(do, Catalog.ready),
        "tidy": partial(do, repair.clear_staged_writes),
    }
    listener = socket.create_server((_interface(own.host), own.port), backlog=4096)
    labels = {"rack": rack, "list": zlib.crc32(repr(places).encode())}
    if len(places) <= _SHORT_LIST:
        labels["knows"] = [place.name for place in places]
    learn = partial(catch_up.latest_readers, store.addresses(), own.name)
    DiskServer(
        *(own.name, str(folder), key, listener, services),
        labels=labels,
        learn_readers=learn,
        peers=store.addresses(),
        grace=grace,
    )
    repair.Scrubber(store.catalog, grace, on_duty=is_first, own=folder)
    _log.info("%s is serving %s%s", own.name, folder, f", in rack {rack}" * bool(rack))
    threading.Event().wait()


def own_place(places: Sequence[Place], name: str | None) -> Place:
    """The entry with this name, or else the one whose address is this machine's."""
    matches = [x for x in places if x.name == name] if name else list(filter(_is_here, places))
    if len(matches) != 1:
        raise ValueError(
            f"{len(matches)} entries of --disks are {name or 'this machine'}; "
            f"say which one is, with --name"
        )
    return matches[0]


def refuse_second_address(places: Sequence[Place]) -> None:
    """Machines are told apart by address, so one that had two could be given both copies."""
    here = {place.host for place in places if _is_here(place)}
    # A loopback address stands in for a machine, as do all in a store that is on one computer.
    real = sorted(host for host in here if not host.startswith("127."))
    if len(set(map(address_of, real))) > 1 and any(place.host not in here for place in places):
        raise ValueError(
            f"{' and '.join(real)} are the same machine, and would be taken for several that can "
            f"each hold a copy; list its disks under one of them, as NAME=HOST:PORT"
        )


def _is_here(place: Place) -> bool:
    with contextlib.suppress(OSError), socket.socket() as sock:
        sock.bind((place.host, 0))
        return True
    return False


def _interface(host: str) -> str:
    """Debian gives a machine's own name a loopback address, which no other machine could reach."""
    address = socket.gethostbyname(host)
    return "" if address.startswith("127.") and host not in (address, "localhost") else address


def credentials_file() -> Path:
    return Path(os.environ.get(VARIABLE) or Path.home() / ".skerry" / "store-credentials")


def admit(person: str, key: bytes) -> str:
    """The contents of one person's credentials file."""
    authority, identity = tls.issue(key, person_name(checked_user(person)))
    return json.dumps([person, authority.decode(), identity.decode()])


def install(text: str) -> str:
    """Keep what `admit` gave where only this account can read it, and return whose it is."""
    person, _ = _parse_credentials(text, "the standard input")
    (path := credentials_file()).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as staged_write:
        staged_write.write(text)
    os.rename(staged_write.name, path)
    return person


def _parse_credentials(text: str, where: str) -> tuple[str, tls.Credentials]:
    with contextlib.suppress(ValueError):
        match json.loads(text):
            case [str(person), str(authority), str(identity)]:
                return person, tls.Credentials(authority.encode(), identity.encode())
    raise ValueError(f"what is in {where} is not the output of `skerry store admit`")
