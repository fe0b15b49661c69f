"""A small laboratory: machines with networks of their own, and a Unix user for each person.

A test passes a function of its module to `run_in_lab`, and that function makes a `Lab`. It runs
with its own processes, network, mounts and folder, so nothing outlives it or leaves the machine.
"""

import fcntl
import os
import secrets
import select
import shutil
import struct
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from pathlib import Path
from subprocess import PIPE, STDOUT

import pytest

import skerry as sk

NODE, ALICE, BOB, STRANGER = 61000, 61001, 61002, 61003  # the stranger has no secret
HEAD, DISK_PORT, LOGIN = "10.88.0.1", 7403, 9
CLI = ["-m", "skerry"]
PIPES = {"text": True, "stdin": PIPE, "stdout": PIPE, "stderr": STDOUT}

_ROOT = Path(__file__).parents[2]
_PRELUDE = f"import os, sys, time, numpy as np, skerry as sk\nHEAD = {HEAD!r}\n"
_TUNSETIFF, _BARE_PACKETS = 0x400454CA, 0x1001
_LONGEST = 240  # seconds


def run_in_lab(function, *arguments):
    """Call `function` as root, in an empty folder. It fails the test by raising."""
    if os.geteuid() or not os.path.exists("/dev/net/tun"):
        pytest.skip("acting as several users needs root, and tapping their network /dev/net/tun")
    module = ".".join(Path(function.__code__.co_filename).relative_to(_ROOT).with_suffix("").parts)
    code = (
        f"import os, sys; sys.path.insert(0, {str(_ROOT)!r}); import {__name__} as n, {module} as m"
        f"; n.prepare(); m.{function.__name__}(*{arguments}); os._exit(0)"
    )
    folder = Path(tempfile.mkdtemp(prefix="", dir="/tmp"))  # short, for Ray's sockets
    folder.chmod(0o1777)
    (folder / "work").mkdir(mode=0o755)
    command = ["timeout", "-s", "KILL", str(_LONGEST), "unshare", "-nmpf", "--mount-proc"]
    command += ["--kill-child", "sh", "-c", '"$@"; exit', "sh", sys.executable, "-u", "-c", code]
    try:
        settings = os.environ | {"TMPDIR": str(folder)}
        settings.pop("COVERAGE_PROCESS_CONFIG", None)  # other users could not write its files
        ended = subprocess.run(command, stdin=subprocess.DEVNULL, cwd=folder / "work", env=settings)
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    assert not ended.returncode, f"{function.__name__} failed; see what it printed"


def prepare():
    os.umask(0o022)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
    share_python()


def share_python(*more):
    """Python and the library may lie in a private home. Here, it appears to hold only those."""
    needed = {
        Path(x).resolve() for x in (sys.base_prefix, sys.prefix, _ROOT, sk.__path__[0], *more)
    }
    handles = {path: os.open(path, os.O_PATH) for path in sorted(needed)}
    for path, handle in handles.items():
        closed = [x for x in reversed(path.parents) if x.exists() and not x.stat().st_mode & 0o1]
        if closed:
            subprocess.run(["mount", "-t", "tmpfs", "-omode=755", "none", closed[0]], check=True)
        if not path.exists():
            path.mkdir(parents=True)
            bind = ["mount", "--no-canonicalize", "--bind", f"/proc/self/fd/{handle}", path]
            subprocess.run(bind, pass_fds=[handle], check=True)


def script(code):
    """Python's arguments to run this code, with `os`, `sys`, `time`, `np`, `sk` and `HEAD`."""
    return ["-u", "-c", _PRELUDE + textwrap.dedent(code)]


class Lab:
    """Machines 1 to 3, which run `skerry node`, and a login machine. Bob has saved "thesis".

    Every packet between them passes through `tap`. With `nodes=False` nothing is started or saved.
    """

    def __init__(self, nodes=True):
        self.secret, self.tap = secrets.token_hex(32), lambda packet: packet
        self._machines, self._wires = {}, {}
        for user in (NODE, ALICE, BOB, STRANGER):
            file = Path(str(user), ".skerry", "secret")
            file.parent.mkdir(parents=True)
            if user != STRANGER:
                file.write_text(self.secret)
                file.chmod(0o600)
            subprocess.run(["chown", "-R", f"{user}:{user}", str(user)], check=True)
            os.chmod(str(user), 0o755 if user == NODE else 0o700)  # as systemd and useradd do
        for k in (1, 2, 3, LOGIN):
            self._wire(k)
        threading.Thread(target=self._route, daemon=True).start()
        if nodes:
            self._start_nodes()
            assert "began" in (said := self.run(NODE, [*CLI, "store", "init", HEAD])), said
            said = self.on_mesh(BOB, "sk.save(sk.full((600, 600), 1234.5), 'thesis'); print('ok')")
            assert said.endswith("ok"), said

    def _start_nodes(self):
        nodes = []
        for k in (1, 2, 3):
            options = f"node --head {HEAD} --data data{k} --name n{k} --cores 4 --memory 2GiB"
            with open(f"n{k}.log", "w") as log:
                nodes.append(self._popen(k, NODE, CLI + options.split(), stdout=log, stderr=log))
        while not all("has joined" in Path(f"n{k}.log").read_text() for k in (1, 2, 3)):
            for k, node in enumerate(nodes, 1):
                assert node.poll() is None, Path(f"n{k}.log").read_text()
            time.sleep(0.2)

    def _wire(self, k):
        hold = f"echo n{k} >/proc/sys/kernel/hostname; echo; exec cat"
        holder = subprocess.Popen(["unshare", "-nu", "sh", "-c", hold], **PIPES)
        holder.stdout.readline()
        self._machines[k], self._wires[k] = holder, os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._wires[k], _TUNSETIFF, struct.pack("16sH", b"t%d" % k, _BARE_PACKETS))
        setup = f"ip link set lo up; ip a add 10.88.0.{k}/24 dev t{k}; ip l set t{k} mtu 60000 up"
        subprocess.run(["ip", "link", "set", f"t{k}", "netns", str(holder.pid)], check=True)
        subprocess.run(["nsenter", "-n", "-t", str(holder.pid), "sh", "-c", setup], check=True)

    def _route(self):
        while True:
            for wire in select.select(list(self._wires.values()), [], [])[0]:
                packet = os.read(wire, 65536)
                if packet[0] >> 4 == 4 and packet[19] in self._wires:
                    os.write(self._wires[packet[19]], self.tap(packet))

    def inside(self, machine):
        """The words that run a command on that machine."""
        return ["nsenter", "-n", "-u", f"-t{self._machines[machine].pid}"]

    def _popen(self, k, user, arguments, **options):
        home = os.path.abspath(str(user))
        command = [*self.inside(k), "setpriv", "--clear-groups"]
        command += [f"--reuid={user}", f"--regid={user}", sys.executable, *arguments]
        return subprocess.Popen(
            command, env=os.environ | {"HOME": home, "SKERRY_USER": str(user)}, cwd=home, **options
        )

    def start(self, user, arguments, machine=LOGIN):
        """Start Python with these arguments, as that user, in their home."""
        return self._popen(machine, user, arguments, **PIPES)

    def run(self, user, arguments, machine=LOGIN):
        return self.start(user, arguments, machine).communicate()[0].strip()

    def on_mesh(self, user, code, options=""):
        """What the code prints, with a worker on each node."""
        opening = f"with sk.Mesh((3,), cluster=HEAD, machines=3, {options}):\n"
        return self.run(user, script(opening + textwrap.indent(textwrap.dedent(code), "    ")))

    def has_thesis(self):
        return "True" in self.on_mesh(BOB, "print(bool((sk.load('thesis') == 1234.5).all()))")

    def damage_once(self, is_wanted):
        """Swap two 16-bit words of one large packet, which TCP's checksum cannot tell.

        `is_wanted` is given the packet's two machines and its destination port. The list that is
        returned gains that port when the harm has been done.
        """
        hits = []

        def tap(p):
            i, port = len(p) // 4 * 2, int.from_bytes(p[22:24])
            if hits or len(p) < 8000 or not is_wanted({p[15], p[19]}, port):
                return p
            if p[i : i + 2] == p[i + 2 : i + 4]:
                return p
            hits.append(port)
            return p[:i] + p[i + 2 : i + 4] + p[i : i + 2] + p[i + 4 :]

        self.tap = tap
        return hits
