"""What a node is told on its command line, and the address and ports that follow from it."""

import contextlib
import fcntl
import logging
import os
import re
import shlex
import socket
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from skerry.cluster.remote.pilot import addresses_facing
from skerry.cluster.remote.protocol import DEFAULT_PORT, DISK_OFFSET, Place
from skerry.errors import StoreError
from skerry.io.store.disks import mounts
from skerry.io.store.disks.drives import NODE_FILE, Folders, is_blank, is_further_drive
from skerry.io.store.disks.tree import NotPrivate
from skerry.io.store.disks.volume import Folder
from skerry.system.linux import interfaces

_log = logging.getLogger(__name__)

FEWEST_PORTS = 60
_STORES_NAMES = (
    "ballast",
    "folders",
    "leases",
    "manifests",
    "pins",
    "records",
    "retired",
    "versions",
    "writers",
)


class Port(IntEnum):
    """Offsets in a node's range. A third of the rest is for Ray's workers, and the rest ours."""

    RAY_HEAD = 0
    NODE = 1
    GATEWAY = 2
    DISK = DISK_OFFSET
    RAYLET = 4
    OBJECTS = 5
    AGENTS = 6  # and the next three
    REST = 10


@dataclass(frozen=True)
class Config:
    heads: tuple[Place, ...]
    name: str
    address: str
    ports: range
    data: Path
    cores: int
    memory: int
    secret_file: Path
    patience: float
    repair_after: float
    rack: str = ""
    grace: float = 0.0  # seconds from a SIGTERM until the node ends, if it still has workers

    def place(self, port: Port) -> Place:
        return self.address, self.ports[port]

    @property
    def ray_ports(self) -> range:
        return self.ports[Port.REST : Port.REST + len(self.ports) // 3]

    @property
    def mesh_ports(self) -> range:
        return range(self.ray_ports.stop, self.ports.stop)

    def own_entry(self) -> Place | None:
        """The entry in the list of heads that means this node, if there is one."""
        for host, port in self.heads:
            with contextlib.suppress(OSError):
                if (socket.gethostbyname(host), port) == self.place(Port.RAY_HEAD):
                    return host, port
        return None


def claim(data: Path) -> None:
    """Two nodes with one folder would pass off one disk as two. The lock lasts as long as we do."""
    if data.is_file():
        raise ValueError(f"--data must be a folder, and {data} is a file")
    try:
        Folder(data, is_private=True).make_folder("")  # Other users must not see the chunks.
    except NotPrivate:
        raise ValueError(f"others use {data}; give --data a folder of its own, inside it") from None
    if not _lock(data):
        raise ValueError(f"another node is using {data}; each needs a folder of its own")


def _lock(data: Path) -> bool:
    lock = os.open(data / NODE_FILE, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(lock)
        return False
    return True


def _claim_remembered(data: Path) -> bool:
    """A drive that has failed must not stop a server which was not told to use it."""
    try:
        if not _is_declared_new(data):
            mounts.check(str(data), "disk", "", socket.gethostname())
        Folder(data, is_private=True).make_folder("")
        mounts.remember(str(data), "disk", socket.gethostname())
        return _lock(data)
    except StoreError:
        raise
    except OSError:
        return True


def _is_declared_new(folder: Path) -> bool:
    """Whether it has only an empty `versions`, which was made since its mount was noted."""
    if any(any(folder.glob(x)) for x in (NODE_FILE, "records/*", "versions/*")):
        return False
    made = (x.stat().st_mtime for x in folder.glob("versions"))
    return max(made, default=0.0) > mounts.noted_at(str(folder), socket.gethostname())


def claim_all(folders: Sequence[Path]) -> Path:
    """Make one disk of several folders, and return the first, by which it is known."""
    first, *others = dict.fromkeys(folder.absolute() for folder in folders)
    away, left_out = set[Path](), list[Path]()
    for folder in first, *others:
        remedy = f"run `mkdir -p {shlex.quote(str(folder / 'versions'))}`, and start again"
        if is_blank(folder) and folder.resolve() in away:
            _log.warning(
                "%s has none of this disk's files, so it is not used until its drive is mounted. "
                "If it is a new drive, %s",
                *(folder, remedy),
            )
            others.remove(folder)
            left_out.append(folder)
            continue
        if is_blank(folder):
            mounts.check_mounted(str(folder), remedy)
            mounts.check(str(folder), "", remedy, socket.gethostname())
        elif not _is_declared_new(folder):
            mounts.check(str(folder), "disk", "", socket.gethostname())
        _refuse_others_files(folder)
        claim(folder)
        mounts.remember(str(folder), "disk", socket.gethostname())
        if folder == first:
            away = {path.resolve() for path in Folders(first, is_private=True).away()}
        if folder != first and (folder / "records").exists():
            raise ValueError(f"{folder} has a disk's records, so it must be the first --data")
    for gone in Folders(first, is_private=True).add(others, _claim_remembered, left_out):
        _log.warning(
            "%s now belongs to another disk, so %s no longer uses it. If that is a mistake, give "
            "it as a further --data again",
            *(gone, first),
        )
    return first


def _refuse_others_files(folder: Path) -> None:
    """A folder that is no disk yet must have nothing that the store would take for its own."""
    is_a_disk = os.path.exists(folder / NODE_FILE) or os.path.exists(folder / "records/roster")
    ours = ("folders", "versions") if is_further_drive(folder) else ()  # `.node` may be purged
    taken = [x for x in _STORES_NAMES if x not in ours and os.path.lexists(folder / x)]
    if taken and not is_a_disk:
        raise ValueError(
            f"{folder} has {taken[0]!r} in it, which is a name that the store uses; give --data "
            f"a folder of its own"
        )


def claim_address(config: Config) -> socket.socket:
    """Machines are told apart by address, so the nodes on one must not have several. Each shows its
    own in the name of a socket, for as long as that is open."""
    cluster = f"skerry-node-{zlib.crc32(repr(config.heads).encode())}"
    sock = socket.socket(socket.AF_UNIX)
    if not config.address.startswith("127."):  # A loopback address stands in for a machine.
        sock.bind(f"\0{cluster}/{config.address}/{config.ports[0]}")
        names = Path("/proc/net/unix").read_text(errors="replace")
        if others := set(re.findall(f"@{cluster}/(.+)/", names)) - {config.address}:
            sock.close()
            raise ValueError(
                f"another node on this machine is at {min(others)}, and the two would be taken for "
                f"machines that can each hold a copy; give this one --interface {min(others)} too"
            )
    return sock


def lasting_name(data: Path, address: str, ports: range | None, given: str | None) -> str:
    """The store knows a disk by its machine's name, so the disk remembers it.

    Without `ports`, a new disk is called `address`.
    """
    remembered = (data / NODE_FILE).read_text(errors="surrogateescape").strip()
    if not given and not remembered.isprintable():  # a guess would make it a new disk to the store
        raise ValueError(f"{data / NODE_FILE} is damaged; give the name that it had, as --name")
    name = given or remembered or (_default_name(address, ports) if ports else address)
    if name != remembered:
        with (data / NODE_FILE).open("w") as file:
            print(name, file=file, flush=True)
            os.fsync(file.fileno())
    return name


def _default_name(address: str, ports: range) -> str:
    name = address
    with contextlib.suppress(OSError):
        # Containers and network namespaces may share a host name, but never an address.
        if socket.gethostbyname(socket.gethostname()) == address:
            name = socket.gethostname()
    return name + f":{ports[0]}" * (ports[0] != DEFAULT_PORT)


def parse_ports(text: str) -> range:
    first, _, last = text.partition("-")
    ports = range(int(first), int(last) + 1) if first.isdigit() and last.isdigit() else range(0)
    if len(ports) < FEWEST_PORTS or ports[0] < 1 or ports[-1] >= 2**16:
        raise ValueError(f"it must be FIRST-LAST, with at least {FEWEST_PORTS}; got {text}")
    return ports


def own_address(interface: str | None, heads: tuple[Place, ...]) -> str:
    """The interface's address. By default, a head's if it is ours, or the one facing the heads."""
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        if interface and interface in interfaces():
            return interfaces()[interface]
        for host in [interface] if interface else [host for host, _ in heads]:
            with contextlib.suppress(OSError):
                sock.bind((host, 0))
                address = str(sock.getsockname()[0])
                if address.startswith("127.") and host not in (address, "localhost"):
                    _log.warning(
                        "%s is %s here, which no other machine can reach. For a cluster of "
                        "several, give --head its address, or fix /etc/hosts",
                        *(host, address),
                    )
                return address
    if interface:
        raise ValueError(f"this machine has no interface or address called {interface}")
    for address in addresses_facing(host for host, _ in heads):
        return address
    raise ValueError("no host given to --head can be found from here")
