"""Saving while the head's machine is shut down."""

import contextlib
import ctypes
import os
import subprocess
import sys
import time

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main

SKERRY = sys.executable, "-m", "skerry"


def new_home():
    os.makedirs("home")
    os.environ.update(HOME=os.path.abspath("home"), XDG_STATE_HOME=os.path.abspath("home/state"))


def shell(command):
    subprocess.run(["sh", "-ec", command], check=True)


def own_namespaces():
    """From here on, this process has a network and mounts of its own."""
    if ctypes.CDLL(None).unshare(0x40000000 | 0x20000):
        raise Skipped("it needs root")
    shell("mount --make-rprivate /; ip link set lo up")
    os.environ.update(SKERRY_SECRET_FILE=os.path.abspath("secret"), SKERRY_USER="ann")
    with open("secret", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(os.urandom(32).hex())


@contextlib.contextmanager
def nodes(count, *options):
    """Each has its own network and process numbers, so that one kill ends all of its processes."""
    own_namespaces()
    shell("ip link add wire up type bridge; ip addr add 10.7.0.200/24 dev wire")
    shell("mount -t tmpfs shm /dev/shm")
    heads, machines = "10.7.0.1,10.7.0.2", []
    try:
        for k in range(count):
            node = [*SKERRY, "node", f"--head={heads}", f"--name=n{k}", f"--data=data{k}", *options]
            wire = f"ip link set lo up; ip addr add 10.7.0.{k + 1}/24 dev wire; ip link set wire up"
            boot = f'echo; read _; {wire}; mkdir tmp{k}; mount --bind tmp{k} /var/tmp; exec "$@"'
            apart = "unshare", "-npf", "--mount-proc", "--kill-child", "env", "TMPDIR=/var/tmp"
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
            words = [*apart, "sh", "-ec", boot, "sh", *node, "--cores=4", "--memory=2GiB"]
            machines.append(machine := subprocess.Popen(words, **pipes))
            machine.stdout.readline()
            shell(f"ip link add n{k} master wire up type veth peer name wire netns {machine.pid}")
            machine.stdin.write(b"\n")
        status = [*SKERRY, "status", heads]
        while subprocess.run(status, capture_output=True).stdout.count(b" up\n") < count:
            time.sleep(0.5)
        subprocess.run([*SKERRY, "store", "init", "--cluster", heads], check=True)
        yield heads, machines
    finally:
        for machine in machines:
            machine.kill()
            machine.wait()


@known_bug
@case("promise", 180)
def the_shutdown_of_the_head_has_saves_refused_while_one_follower_still_waits_for_it():
    """An ordinary fault: the head's machine is shut down, or a spot machine that is the head is
    taken away. Its processes end, and its network goes a moment later. A follower that calls in
    that moment is refused, and leaves at once. One that calls later hears nothing, and waits for
    its `--patience` of 20 s. Here the third node's link to the head goes first, so that the order
    is sure. A record showed it with no such help, after a notice to the head. Expected saves to go
    on, or to wait, since one machine of three is lost and the mesh recovers."""
    new_home()
    with nodes(3) as (heads, machines), sk.Mesh(2, cluster=heads, on_failure="recover"):
        sk.save(sk.zeros(4), "state")
        held = [os.open(f"/proc/{machines[0].pid}/ns/net", os.O_RDONLY)]  # Its kernel stays up.
        if TRIGGER:
            nowhere = "ip neigh replace 10.7.0.1 lladdr 02:00:00:00:00:99 dev wire"
            shell(f"nsenter -n -t {machines[2].pid} {nowhere}")
            nowhere = nowhere.replace("10.7.0.1", "10.7.0.3")
            shell(f"nsenter -n -t {machines[0].pid} {nowhere}")
        machines[0].kill()
        time.sleep(2)
        shell("ip link set n0 down")
        os.close(held.pop())
        end, turn = time.monotonic() + 25, 0
        while time.monotonic() < end:
            sk.save(sk.full(4, turn := turn + 1), "state")
        assert int(sk.load("state")[0]) == turn


if __name__ == "__main__":
    main()
