"""Clusters of `skerry node` whose machines stop, start and fall silent.

Most cases need root, `ip` and Ray, and take about a minute. tests/history has the random search.
"""

import contextlib
import ctypes
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from tests.support.cases import Skipped, case, main
from tests.support.ports import free_ports
from tests.support.processes import runs

SKERRY, DRIVER = (sys.executable, "-m", "skerry"), "10.7.0.100"


class Cluster:
    """`skerry node` on machines that each have their own network and process numbers.

    The caller gets a network of its own too, so make one before starting any thread.
    """

    def __init__(self, machines, heads):
        if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
            raise Skipped("it needs root, for network namespaces")
        os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
        Path("secret").touch(0o600)
        Path("secret").write_text(secrets.token_hex(32))
        self.hosts = [f"10.7.0.{k + 1}" for k in range(machines)]
        self.heads, self._inside, self._nodes = ",".join(self.hosts[:heads]), {DRIVER: ()}, {}
        self._has_store = False
        self._networks = [subprocess.Popen(["unshare", "-n", "sleep", "900"]) for _ in self.hosts]
        self._ip(DRIVER, "link add wire type bridge")
        for k, (host, network) in enumerate(zip(self.hosts, self._networks)):
            until(lambda pid=network.pid: psutil.Process(pid).name() == "sleep")
            peer = f"peer wire netns {network.pid}"
            self._ip(DRIVER, f"link add p{k} master wire up type veth {peer}")
            self._inside[host] = "nsenter", "-n", "-t", str(network.pid)
        for host in self._inside:
            self._ip(host, f"addr add {host}/24 dev wire\nlink set wire up\nlink set lo up")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self._nodes)
        for network in self._networks:
            network.kill()

    def _ip(self, host, commands):
        subprocess.run([*self._inside[host], "ip", "-b", "-"], input=commands.encode(), check=True)

    def start(self, *machines, cores=2):
        apart = "unshare", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child"
        for k in machines:
            init = f'hostname n{k}; mount -t tmpfs x /dev/shm; TMPDIR=/dev/shm "$@"; exit'
            node = "node", f"--head={self.heads}", f"--data={Path.cwd()}/n{k}", f"--cores={cores}"
            words = *self._inside[self.hosts[k]], *apart, "sh", "-c", init, "sh", *SKERRY, *node
            self._nodes[k] = subprocess.Popen([*words, "--memory=2GiB"])

    def stop(self, *machines):
        for k in machines:
            processes = self.processes(k)
            self._nodes[k].kill()
            self._nodes.pop(k).wait()
            with contextlib.suppress(Skipped):
                until(lambda ended=processes[1:]: not any(map(runs, ended)))
            assert not any(map(runs, processes[1:])), "a machine has not stopped"

    def processes(self, k):
        return psutil.Process(self._nodes[k].pid).children(recursive=True)

    def wait(self):
        """Until every machine that is running has joined. The first time, it begins the store."""
        until(lambda: skerry("status", self.heads).stdout.count(" up\n") == len(self._nodes), 180)
        if not self._has_store:
            self._has_store = True
            assert "began" in skerry("store", "init", self.heads).stdout

    def cut(self, k, others=None):
        """Packets both ways go to a hardware address that nobody has."""
        own = self.hosts[k]
        for other in others or self._inside.keys() - {own}:
            for a, b in (own, other), (other, own):
                self._ip(a, f"neigh replace {b} lladdr 02:00:00:00:00:99 dev wire")

    def heal(self):
        for host in self._inside:
            self._ip(host, "neigh flush dev wire nud all")


def skerry(*words):
    return subprocess.run([*SKERRY, *words], capture_output=True, text=True, timeout=120)


def send(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def until(condition, seconds=30):
    give_up = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > give_up:
            raise Skipped("the set-up did not get ready")
        time.sleep(0.1)


@contextlib.contextmanager
def three_of_which_the_head_is_blank(machines):
    """One name is saved. Then all are switched off, and the head's disk is replaced."""
    with Cluster(machines, heads=2) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(1000), "progress")
        cluster.stop(0, 1, 2)
        shutil.rmtree("n0")
        yield cluster


@case("lost", seconds=400)
def blank_machines_that_start_first_found_no_second_store():
    """A blank head and a new machine that start before the others found no second store."""
    with three_of_which_the_head_is_blank(machines=4) as cluster:
        cluster.start(0, 3)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            names = ["progress"]
            with contextlib.suppress(sk.StoreError):
                sk.save(sk.arange(1000), "results")
                names.append("results")
            cluster.start(1, 2)
            cluster.wait()
            for name in names:
                assert (sk.load(name).to_numpy() == np.arange(1000)).all()


@case("lost", seconds=400)
def blank_machines_that_include_every_head_found_no_second_store():
    """The only head gets a new disk, and starts with a new machine while the old ones are off.

    What was saved before must load once the old machines have joined.
    """
    with Cluster(3, heads=1) as cluster:
        cluster.start(0, 1)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(1000), "progress")
        cluster.stop(0, 1)
        shutil.rmtree("n0")
        cluster.start(0, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            with contextlib.suppress(sk.StoreError):
                sk.save(sk.arange(1000), "results")
            cluster.start(1)
            cluster.wait()
            assert (sk.load("progress").to_numpy() == np.arange(1000)).all()


@case("lost", seconds=400)
def second_store_stays_apart_from_the_first():
    """Somebody begins another store on blank machines. When the disks meet, neither is harmed."""
    with Cluster(3, heads=1) as cluster:
        cluster.start(0, 1)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            for name in "old", "both":
                sk.save(sk.arange(1000), name)
        cluster.stop(0, 1)
        shutil.rmtree("n0")
        cluster.start(0, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads, deadline=5):
            with pytest.raises(sk.StoreError, match=f"skerry store init {cluster.heads}"):
                sk.load("old")
            assert not skerry("store", "init", cluster.heads).returncode
            for name in "new", "both":
                sk.save(sk.arange(1000) + 1, name)
        cluster.start(1)
        cluster.wait()
        assert "different stores" in skerry("store", "repair", cluster.heads).stderr
        cluster.stop(1)
        with sk.Mesh(2, cluster=cluster.heads):
            for name in "new", "both":
                assert (sk.load(name).to_numpy() == np.arange(1000) + 1).all()
        cluster.stop(0, 2)
        os.rename("n0", "of the second")
        cluster.start(0, 1)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            for name in "old", "both":
                assert (sk.load(name).to_numpy() == np.arange(1000)).all()


@case("wrong", seconds=400)
def blank_head_does_not_say_that_nothing_is_saved():
    """A head that comes back first, with a new disk, does not say that a name was never saved."""
    with three_of_which_the_head_is_blank(machines=3) as cluster:
        cluster.start(0)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads), contextlib.suppress(sk.StoreError):
            try:
                sk.load("progress")
            except FileNotFoundError as error:
                raise AssertionError(f"it was sure that {error}") from None


@case("wrong", seconds=400)
def machines_that_remember_nothing_do_not_say_that_nothing_is_saved():
    """P4: "Once `save` has returned, every later load [...] never says that nothing is saved".

    The only head is installed afresh, and starts with a new machine while the old one is off.
    """
    with Cluster(3, heads=1) as cluster:
        cluster.start(0, 1)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(1000), "progress")
        cluster.stop(0, 1)
        shutil.rmtree("n0")
        cluster.start(0, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads), contextlib.suppress(sk.StoreError):
            try:
                sk.load("progress")
            except FileNotFoundError as error:
                raise AssertionError(f"it was sure that {error}") from None


@case("promise", seconds=400)
def job_carries_on_if_the_head_is_lost_just_before_a_save():
    """Under "recover", a save that begins as the head is lost waits for the next head."""
    with Cluster(4, heads=2) as cluster:
        cluster.start(0, cores=1)
        cluster.start(1, 2, 3)
        cluster.wait()
        with sk.Mesh(4, cluster=cluster.heads, on_failure="recover") as mesh:
            if cluster.hosts[0] in [worker.machine for worker in mesh.workers]:
                raise Skipped("the head was given workers")
            sk.save(x := sk.arange(1000), "progress")
            cluster.cut(0)
            sk.save(x + 1, "progress")
            assert (sk.load("progress").to_numpy() == np.arange(1000) + 1).all()


@case("promise", seconds=400)
def store_follows_the_cluster_to_its_next_head():
    """A mesh that was given only the first head can still save once that has gone."""
    with Cluster(3, heads=2) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(9), "an earlier job")
        with sk.Mesh(2, cluster=cluster.hosts[0], on_failure="recover") as mesh:
            x = sk.arange(1000) * 2
            mesh.wait()
            had_workers = cluster.hosts[0] in [worker.machine for worker in mesh.workers]
            cluster.stop(0)
            cluster.wait()
            assert int(x.sum()) == 999_000 and bool(mesh.recoveries) == had_workers
            sk.save(x, "results")


@case("promise", seconds=300)
def pause_of_the_head_within_the_deadline_fails_no_save():
    """A head that pauses for less than the mesh's deadline fails no save."""
    with Cluster(3, heads=2) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads, deadline=19):
            sk.save(x := sk.arange(1000), "progress")
            send(paused := cluster.processes(0), signal.SIGSTOP)
            threading.Timer(15, send, [paused, signal.SIGCONT]).start()
            sk.save(x + 1, "progress")


@case("promise", seconds=300)
def verify_waits_for_a_head_that_pauses():
    """P50: `skerry store verify ADDRESS` does not take a pause for a missing store."""
    with Cluster(2, heads=2) as cluster:
        cluster.start(0, 1)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(1000), "progress")
        send(paused := cluster.processes(0), signal.SIGSTOP)
        threading.Timer(10, send, [paused, signal.SIGCONT]).start()
        done = skerry("store", "verify", cluster.heads)
        assert not done.returncode and "progress" in done.stdout, done.stdout + done.stderr


@case("promise", seconds=400)
def driver_leaves_a_head_that_has_lost_all_its_machines():
    """A driver follows the machines to their new head, though it can still reach the old one."""
    with Cluster(4, heads=2) as cluster:
        cluster.start(0, 1, 2, 3)
        cluster.wait()
        with sk.Mesh(4, cluster=cluster.heads, on_failure="recover"):
            sk.save(sk.arange(1000), "progress")
            cluster.cut(0, cluster.hosts[1:])
            until(lambda: "Head: 10.7.0.2" in skerry("status", cluster.heads).stdout, 180)
            until(lambda: "progress" in skerry("store", "ls", cluster.heads).stdout, 60)
            assert (sk.load("progress").to_numpy() == np.arange(1000)).all()


@case("promise", seconds=300)
def machine_that_is_silent_for_less_than_its_patience_stays():
    """A cut that is shorter than `--patience` does not make Ray give the machine up afterwards."""
    with Cluster(3, heads=1) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(6, cluster=cluster.heads, deadline=19) as mesh:
            x = sk.arange(1000)
            mesh.wait()
            cluster.cut(2, cluster.hosts[:1])
            time.sleep(17)
            cluster.heal()
            time.sleep(35)
            assert int(x.sum()) == 499_500


@case("promise", seconds=120)
def verify_does_not_call_lost_a_version_that_nobody_reads():
    """A pin that was let go while a disk was away does not come back with it as a lost version."""
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    Path("secret").touch(0o600)
    Path("secret").write_text(secrets.token_hex(32))
    with contextlib.ExitStack() as stack:
        first = free_ports(3)
        ports = {name: first + k for k, name in enumerate("abc")}
        disks = ",".join(f"{name}=127.0.0.1:{port}" for name, port in ports.items())

        def serve(name):
            words = "store", "serve", f"--disks={disks}", f"--name={name}", f"--data={name}"
            stack.callback((server := subprocess.Popen([*SKERRY, *words])).kill)
            until(lambda: not socket.socket().connect_ex(("127.0.0.1", ports[name])), 60)
            return server

        *_, last = map(serve, "abc")
        assert not skerry("store", "init", f"disks://{disks}").returncode
        with sk.Mesh((2, 3), store=f"disks://{disks}", shard_above=0):
            sk.save(sk.arange(600_000), "state")
            state = sk.load("state") + 1
            last.kill()
            sk.save(state, "state")
        serve("c")
        skerry("store", "repair", f"disks://{disks}")
        done = skerry("store", "verify", f"disks://{disks}")
        assert done.returncode == 0, done.stdout


if __name__ == "__main__":
    main()
