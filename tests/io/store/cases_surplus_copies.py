"""The room that a repair has taken, once the machine that was away is back. It needs root."""

import contextlib
import ctypes
import os
import shutil
import socket
import subprocess
import sys
import time

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main, own_network

STORE = [sys.executable, "-m", "skerry", "store"]
HOSTS = {f"n{k}": f"127.0.0.{k + 1}" for k in (1, 2, 3)}
DISKS = ",".join(f"{name}={host}" for name, host in HOSTS.items())


def run(*command):
    with contextlib.suppress(OSError, subprocess.CalledProcessError):
        return subprocess.run(command, check=True, capture_output=True)
    raise Skipped(f"it needs root, and `{command[0]}`")


def own_mounts():
    """They go with this process. The notes of them stay in the case's folder."""
    if ctypes.CDLL(None).unshare(0x20000):
        raise Skipped("it needs a mount namespace of its own")
    run("mount", "--make-rprivate", "/")
    os.environ["XDG_STATE_HOME"] = os.path.abspath("state")


def store(*words):
    done = subprocess.run([*STORE, *words], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def comes(is_so, seconds=30):
    end = time.monotonic() + seconds
    while not (outcome := is_so()) and time.monotonic() < end:
        time.sleep(0.2)
    return outcome


def serve(name, servers):
    def listens():
        with socket.socket() as sock:
            return not sock.connect_ex((HOSTS[name], 7390))

    words = f"--disks={DISKS}", f"--name={name}", f"--data={name}/data", "--repair-after=3"
    servers.callback((server := subprocess.Popen([*STORE, "serve", *words])).wait)
    servers.callback(server.kill)
    assert comes(listens, 60), "the case's server did not start"
    return server


def noise(mib, seed):
    return sk.asarray(np.random.default_rng(seed).integers(0, 256, mib * 2**20, dtype="u1"))


@known_bug
@case("promise", seconds=150)
def room_comes_back_after_a_machine_has_been_off():
    """A machine that is off for longer than `--repair-after` has its files
    copied, and no surplus copy is ever removed. So a store that was 60% full refuses saves."""
    own_network()
    own_mounts()
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    for name in HOSTS:
        os.mkdir(name)
        run("mount", "-t", "tmpfs", "-o", "size=100m,mode=755", "drive", name)
    with contextlib.ExitStack() as stack:
        servers = {name: serve(name, stack) for name in HOSTS}
        url = f"disks://{DISKS}"
        assert not store("init", url)[0]
        with sk.Mesh((1,), store=url):
            for k in range(9):
                sk.save(noise(10, k), f"x{k}")
            if TRIGGER:
                servers["n3"].kill()
                comes(lambda: min(shutil.disk_usage(x).used for x in ("n1", "n2")) > 90 * 2**20)
                serve("n3", stack)
            status, said = store("repair", url)
            assert not status, said
            sk.save(noise(25, 9), "more")


if __name__ == "__main__":
    main()
