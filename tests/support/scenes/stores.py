"""Disk servers, drives and savers, for the cases on the store."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import Skipped
from tests.support.ports import free_ports

SKERRY = [sys.executable, "-m", "skerry"]


def at_home():
    """Keep the secret, the credentials and the notes of mounts in the case's own folder."""
    os.makedirs("home/.skerry", mode=0o700, exist_ok=True)
    os.environ["HOME"] = os.path.abspath("home")
    os.environ.pop("XDG_STATE_HOME", None)
    if not (secret := Path("home/.skerry/secret")).exists():
        secret.touch(0o600)
        secret.write_text(os.urandom(32).hex())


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


def state(value):
    """Many files, so that removing a version takes a moment."""
    return {f"v{k}": sk.full((600, 100), value) for k in range(60)}


READER = """
import os, socket, sys, time, skerry as sk
if sys.argv[2:]:
    socket.sethostname(sys.argv[2])
with sk.Mesh(2, store=sys.argv[1]):
    x = sk.load("x")
    open("loaded", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    assert float(x.sum()) == x.size
"""


@contextlib.contextmanager
def reader_of_a_replaced_version(servers, *host, before=()):
    """A script that has loaded a version, which is then saved over. It reads after the block."""
    with sk.Mesh(2, store=servers.url):
        assert saves(np.ones(2**20), "x")
    with script(READER, servers.url, *host, before=before) as reader:
        until(Path("loaded").exists)
        with sk.Mesh(2, store=servers.url):
            assert saves(np.zeros(10), "x")
        yield reader
        Path("go").touch()
        assert not reader.wait(), "the version that a live script had loaded has been removed"
