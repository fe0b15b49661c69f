"""The operator's tools on full, damaged and newly added disks."""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import time
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main

warnings.simplefilter("ignore")

SKERRY = [sys.executable, "-m", "skerry"]


def at_home():
    """Keep the secret, the credentials and the notes of mounts in the case's own folder."""
    os.makedirs("home/.skerry", mode=0o700, exist_ok=True)
    os.environ["HOME"] = os.path.abspath("home")
    os.environ.pop("XDG_STATE_HOME", None)
    if not (secret := Path("home/.skerry/secret")).exists():
        secret.touch(0o600)
        secret.write_text(os.urandom(32).hex())


def free_ports(count):
    """The first of so many in a row. PORTS=FIRST-LAST says where to look."""
    low, high = map(int, os.environ.get("PORTS", "10000-30000").split("-"))
    while True:
        first = random.randint(low, high - count + 1)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first, first + count):
                sock = stack.enter_context(socket.socket())
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                sock.bind(("", port))
            return first


def store(*words):
    """Run `skerry store ...`, and give its exit status and all that it printed."""
    done = subprocess.run([*SKERRY, "store", *map(str, words)], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def comes(is_so, seconds=30, pause=0.2):
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            return False
        time.sleep(pause)
    return True


def until(is_so, seconds=40, pause=0.2):
    assert comes(is_so, seconds, pause), "the case was not set up: what it waits for never came"


def noise(*shape, seed=0):
    return np.random.default_rng(seed).random(shape)


def as_root(*command):
    if subprocess.run(list(map(str, command)), capture_output=True).returncode:
        raise Skipped(f"it needs root, for `{' '.join(map(str, command))}`")


class Servers(contextlib.AbstractContextManager):
    """`skerry store serve` on several machines, for each of which a loopback address stands in.

    Each machine's name is also its folder.
    """

    def __init__(self, names, repair_after=3, racks=None, spare=""):
        at_home()
        self.listed, self.repair_after, self.racks = list(names), repair_after, racks or {}
        self.running, self.drives, port = {}, {}, free_ports(1)
        self.place = {x: (f"127.0.0.{2 + k}", port) for k, x in enumerate([*names, *spare])}

    def entries(self, names):
        return ",".join("{}={}:{}".format(x, *self.place[x]) for x in names)

    @property
    def url(self):
        return f"disks://{self.entries(self.listed)}"

    def start(self, *names, listed=None):
        for name in names:
            words = ["--disks", self.entries(listed or self.listed), "--name", name]
            words += [f"--data={x}" for x in self.drives.get(name, [name])]
            words += [f"--repair-after={self.repair_after}"]
            words += [f"--rack={self.racks[name]}"] if name in self.racks else []
            with open(f"{name}.log", "a") as log:
                command = [*SKERRY, "store", "serve", *words]
                self.running[name] = subprocess.Popen(command, stdout=log, stderr=log)
        for name in names:
            until(lambda: self._listens(name), pause=0.05)

    def _listens(self, name):
        assert self.running[name].poll() is None, Path(f"{name}.log").read_text()[-300:]
        with socket.socket() as sock:
            return not sock.connect_ex(self.place[name])

    def begin(self):
        self.start(*self.listed)
        status, said = store("init", self.url)
        assert not status, said

    def stop(self, *names):
        for name in names:
            (process := self.running.pop(name)).kill()
            process.wait()

    def states(self, command="ls"):
        rows = (line.split("\t") for line in store(command, self.url)[1].splitlines())
        return {row[0]: row[3] for row in rows if len(row) > 3}

    def all_ok(self):
        return set(self.states().values()) == {"ok"}

    def __exit__(self, *_):
        self.stop(*list(self.running))


def voters(disk):
    """By that disk's `records/roster`; see docs/store-format.md."""
    with contextlib.suppress(FileNotFoundError):
        return json.loads(Path(disk, "records/roster").read_text().partition("\n")[2])["roster"][2]
    return []


def chunk_files(disk):
    return {str(x.relative_to(disk)) for x in Path(disk).glob("versions/*/*/c*[0-9]")}


def flip(path, at=100):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, at)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)


def loaded(name):
    """The array, or the store's error."""
    try:
        return sk.load(name).to_numpy()
    except sk.StoreError as error:
        return error


def gives(name, array):
    return np.array_equal(loaded(name), array)


def saves(array, name):
    """Whether the save returned. A refusal confirms nothing."""
    try:
        sk.save(sk.asarray(array), name)
    except sk.StoreError:
        return False
    return True


@contextlib.contextmanager
def script(text, *arguments, before=()):
    command = [*before, sys.executable, "-W", "ignore", "-c", text, *map(str, arguments)]
    process = subprocess.Popen(command)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def mounted(folder, *how):
    os.makedirs(folder, exist_ok=True)
    as_root("mount", *how, folder)
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", folder], capture_output=True)


def drive_at(folder, contents):
    os.makedirs(contents, exist_ok=True)
    return mounted(folder, "--bind", contents)


def small_drive(folder, size="8m"):
    return mounted(folder, "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs")


def fill(folder):
    """As another program's log would."""
    with open(f"{folder}/log", "ab", buffering=0) as log, contextlib.suppress(OSError):
        while True:
            log.write(bytes(4096))


def damage_every_copy_and_repair(where, disks):
    with sk.Mesh(2, store=where):
        sk.save(sk.asarray(noise(200, 200)), "x")
    for disk in disks if TRIGGER else ():
        for file in chunk_files(disk):
            flip(Path(disk, file))
    status, said = store("repair", where)
    with sk.Mesh(2, store=where):
        assert status or gives("x", noise(200, 200)), f"it does not load; repair gave 0: {said}"


@case("wrong")
def repair_says_ok_and_exits_with_0_for_a_save_that_it_found_lost():
    """P50, P93, P210: `repair` exits with 1 unless every name is `ok`, which means sound.

    Trigger: one flipped bit in a folder store's chunk.
    Cause: `mend` in tools/cli/store.py throws away the healths of its deep pass, and reports by
    `_show(deep=False)`, which goes by files' sizes. So all damage that it cannot mend is `ok`.
    """
    at_home()
    damage_every_copy_and_repair("./s", ["s/.skerry"])


@case("wrong")
def repair_says_ok_for_a_damaged_copy_that_it_had_no_room_to_mend():
    """P50, P5: `ok` means that the save would outlive any one machine.

    Trigger: of two machines, one has a damaged copy and a full disk. Cause: as in the last case.
    """
    with small_drive("a"), Servers("ab") as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
        flip(Path("a", min(chunk_files("a"))))
        if TRIGGER:
            fill("a")
        status, said = store("repair", servers.url)
        Path("a/log").unlink(missing_ok=True)
        servers.stop("b")
        with sk.Mesh(2, store=servers.url):
            assert status or gives("x", noise(200, 200)), f"lost with b; repair gave 0: {said}"


@case("lost")
def loaded_version_that_is_removed_on_full_disks_is_never_repaired():
    """P46, P211: a loaded version stays readable, and is repaired, though its name is removed.

    Trigger: `rm` is run while the disks are full. Then room is made, one machine is lost, `repair`
    exits with 0, and a second is lost. `ls` never shows the old version, which keeps its room.
    Cause: `Disk._accept` writes `retired/` outside the lock, so without the ballast, and
    `_after_a_commit` swallows ENOSPC. Repair knows a pinned old version only by that file.
    """
    with small_drive("a"), small_drive("b"), small_drive("c"), Servers("abc") as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
            x, (first, second) = sk.load("x"), filter(chunk_files, "abc")
            for disk in "abc" * TRIGGER:
                fill(disk)
            assert store("rm", servers.url, "x") == (0, "")
            for disk in "abc" * TRIGGER:
                os.unlink(f"{disk}/log")
            servers.stop(first)
            status, said = store("repair", servers.url)
            assert not status, said
            servers.stop(second)
            assert np.array_equal(x.to_numpy(), noise(200, 200))


@case("promise")
def one_lost_machine_stops_all_loads_while_two_are_being_added():
    """P5, P47, P213: machines are added by restarting the servers one at a time.

    Trigger: two are added to three. The first old server is restarted with the longer list, and is
    lost before the next has been.
    Cause: it gave the new disks votes at once (`View.wanted`), though it alone of the old servers
    has their addresses. The roster has only names, so a script finds two of five voters.
    """
    with Servers("abc", spare="de") as servers:
        servers.begin()
        with sk.Mesh(2, store=(url := servers.url)):
            sk.save(sk.asarray(noise(200, 200)), "x")
        if TRIGGER:
            servers.stop("a")
            servers.start("d", "e", "a", listed="abcde")
            comes(lambda: all(len(voters(x)) == 5 for x in "abcde"), 20)
        servers.stop("a")
        with sk.Mesh(2, store=url):
            assert np.array_equal(got := loaded("x"), noise(200, 200)), got


@case("wrong")
def verify_reads_the_page_cache_and_passes_a_copy_that_is_damaged_on_its_drive():
    """P50, P93, P5: `verify` reads every copy, and finds damage that keeps a file's size.

    Trigger: a bit flips on the drive itself (an ext4 image), under a file that is cached. `repair`
    and `verify` exit with 0. That machine restarts, the other is lost, and the save is gone.
    Cause: `Disk.is_sound` reads through the page cache, and so also keeps the file there.
    """
    as_root("mkfs.ext4", "-q", "drive.img", "32M")
    with mounted("drive", "-o", "loop", "drive.img"), Servers("ab") as servers:
        servers.drives = {"a": ["drive/a"]}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
        assert not store("verify", servers.url)[0]
        some = Path("drive/a", min(chunk_files("drive/a"))).read_bytes()[:64]
        if TRIGGER:
            flip("drive.img", Path("drive.img").read_bytes().index(some))
        status, said = max(store("repair", servers.url), store("verify", servers.url))
        servers.stop("a", "b")
        as_root("umount", "drive")
        as_root("mount", "-o", "loop", "drive.img", "drive")
        servers.start("a")
        with sk.Mesh(2, store=servers.url):
            assert status or gives("x", noise(200, 200)), f"lost with b; verify gave 0: {said}"


if __name__ == "__main__":
    main()
