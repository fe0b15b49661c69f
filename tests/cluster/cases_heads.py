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

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main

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
            psutil.wait_procs(processes[1:], 30)

    def processes(self, k):
        return psutil.Process(self._nodes[k].pid).children(recursive=True)

    def wait(self):
        """Until every machine that is running has joined."""
        until(lambda: skerry("status", self.heads).stdout.count(" up\n") == len(self._nodes), 180)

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


@known_bug
@case("lost", seconds=400)
def blank_machines_that_start_first_found_no_second_store():
    """README: once `save` has returned, `load` gives the same bits "after any one machine is lost".
    clusters.md names no order in which machines must start.

    A cluster is switched off. One machine gets a new disk, and one machine is added. Those two
    start first, and a waiting job's `save` returns. As the others join, EVERY load, old or new,
    raises "these disks belong to different stores; take the strangers away", and so does
    `skerry store repair`. No command merges the two: one side's disks must go, with its saves.

    Cause, confirmed by a trial fix: `ClusterStore._disks` in src/skerry/io/store/cluster.py lists
    only the machines that have joined by now. If all of those are blank, `membership.survey` in
    src/skerry/io/store/protocol/membership.py takes the store for new, and `Catalog.ready` founds
    one. `Standalone` is safe because all its listed disks must answer first.
    Fix: call a cluster's store new only when every host of `--head` has shown a blank disk, and at
    least two have. The nodes could found it then, so that a head that dies early stops no save.
    """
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


@known_bug
@case("wrong", seconds=400)
def blank_head_does_not_say_that_nothing_is_saved():
    """The brief: "Refusing is allowed; guessing is not". errors.py: with `NotSavedError` "the store
    is sure that nothing is saved under this name".

    The head comes back first, with a new disk. `load` raises `NotSavedError` for a name that is
    whole on the other two machines. A job that follows the recipe in slurm.md (`except
    FileNotFoundError`) starts again from its inputs, and later saves over its real progress.

    Cause, confirmed by a trial fix: as in the case above. `Catalog._read` in
    src/skerry/io/store/catalog.py answers "the store is new" from one blank disk.
    Fix: the same. Mending only the founding of a store does not mend this.
    """
    with three_of_which_the_head_is_blank(machines=3) as cluster:
        cluster.start(0)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads), contextlib.suppress(sk.StoreError):
            try:
                sk.load("progress")
            except FileNotFoundError as error:
                raise AssertionError(f"it was sure that {error}") from None


@known_bug
@case("promise", seconds=400)
def job_carries_on_if_the_head_is_lost_just_before_a_save():
    """README: with `on_failure="recover"` the job "carries on". recovery.md: "the program never
    sees the failure [...] a save, a load or an `asarray` starts again".

    The head loses power or its cable, and has none of this mesh's workers, as is usual on a shared
    cluster. A save or a load that begins in the next few seconds raises `StoreError` after 13 s:
    "the machines' disks cannot be found". That ends the job, though a second head was listed.

    Cause, confirmed by a trial fix: `Finder.settled_status` in src/skerry/cluster/remote/finding.py
    waits 10 s for a head, and the mesh misses its head only after 19 s or more. So
    `Supervisor.restartable` in src/skerry/driver/recovery/supervisor.py finds that the workers
    still answer, and takes the error for the store's last word.
    Fix: wait for a head for as long as the mesh itself would, or use the disks that are already
    known. Under "recover", try again after any refusal that only means that somebody is away.
    """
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


@known_bug
@case("promise", seconds=400)
def store_follows_the_cluster_to_its_next_head():
    """clusters.md: if the head's machine is lost, "the rest re-form on the next host listed;
    `mesh.recover()` follows them there". README: with "recover" the job "carries on".

    The nodes list two heads, and the script names the first, as `cluster="head"` in recovery.md
    does. That machine dies before the job has used the store. The mesh recovers under the second
    head and computes rightly, but can never save: "the machines' disks cannot be found". So the
    job's results are lost at its last line.

    Cause, confirmed by a trial fix: `choose_launcher` in src/skerry/cluster/resources.py and
    `ClusterStore` in src/skerry/io/store/cluster.py each have a `Finder` of their own. The store's
    learns of the other heads only at its first use. `Cleanup` starts from the bare address too.
    Fix: give a mesh one `Finder`, and pass the heads that it knows to the clean-up process.
    """
    with Cluster(3, heads=2) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads):
            sk.save(sk.arange(9), "an earlier job")
        with sk.Mesh(2, cluster=cluster.hosts[0], on_failure="recover") as mesh:
            x = sk.arange(1000) * 2
            mesh.wait()
            cluster.stop(0)
            cluster.wait()
            assert int(x.sum()) == 999_000 and mesh.recoveries
            sk.save(x, "results")


@known_bug
@case("promise", seconds=300)
def pause_of_the_head_within_the_deadline_fails_no_save():
    """failures.md: "A pause shorter than the deadline, however often", is not a failure.

    The head is paused for 15 s, under a deadline of 19 s. The mesh is unharmed, but a save raises
    `StoreError`. With the default deadline, a cut of 13 s did the same, also under "recover".

    Cause, confirmed by a trial fix: the same fixed 10 s in `Finder.settled_status`. Trying again
    only under "recover" does not mend this.
    """
    with Cluster(3, heads=2) as cluster:
        cluster.start(0, 1, 2)
        cluster.wait()
        with sk.Mesh(2, cluster=cluster.heads, deadline=19):
            sk.save(x := sk.arange(1000), "progress")
            send(paused := cluster.processes(0), signal.SIGSTOP)
            threading.Timer(15, send, [paused, signal.SIGCONT]).start()
            sk.save(x + 1, "progress")


@known_bug
@case("promise", seconds=400)
def driver_leaves_a_head_that_has_lost_all_its_machines():
    """clusters.md: when the head is lost, "the rest re-form on the next host listed;
    `mesh.recover()` follows them there". README: `load` works "after any one machine is lost".

    The head is cut off from the other machines, but not from the driver. They re-form, and `skerry
    status` shows three of them under the new head. The mesh recovers with all its workers on the
    old head alone, and every load and save is refused for as long as the cut lasts: "3 of the
    store's 4 voting disks must answer, and 1 did". A new process can load at once.

    Cause, confirmed by a trial fix: `Finder._find` in src/skerry/cluster/remote/finding.py asks
    only the head that it found last, for as long as that one answers.
    Fix: ask the others again when that head has lost followers, before a recovery, and when the
    store has no quorum. A mesh that has already moved onto the lone head must move again.
    """
    with Cluster(4, heads=2) as cluster:
        cluster.start(0, 1, 2, 3)
        cluster.wait()
        with sk.Mesh(4, cluster=cluster.heads, on_failure="recover"):
            sk.save(sk.arange(1000), "progress")
            cluster.cut(0, cluster.hosts[1:])
            until(lambda: "Head: 10.7.0.2" in skerry("status", cluster.heads).stdout, 180)
            until(lambda: "progress" in skerry("store", "ls", cluster.heads).stdout, 60)
            assert (sk.load("progress").to_numpy() == np.arange(1000)).all()


@known_bug
@case("promise", seconds=300)
def machine_that_is_silent_for_less_than_its_patience_stays():
    """clusters.md: `--patience` is the "seconds for which a machine may be silent, by default 20".
    failures.md: a deadline below that keeps the engine from giving a machine up first.

    The link from one machine to the head is cut for 17 s, and the deadline is 19 s. The mesh rides
    that out. Some seconds after the link is back, Ray ends on that machine, and the mesh fails with
    "it closed the connection". A cut of 16 s did the same. Under load one of 14 s did, with the
    default deadline.

    Cause, confirmed by a trial fix: `Membership._environment` in src/skerry/node/membership.py
    gives Ray's health checks just `patience` in all. It seems that TCP, which has backed off, stays
    silent for some time after the link is back, and Ray counts that too.
    Fix: give Ray about twice as long. Our own watchdogs notice a lost machine anyway.
    """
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


@known_bug
@case("promise", seconds=120)
def verify_does_not_call_lost_a_version_that_nobody_reads():
    """saving.md: `verify` "exits with 1 if any [copy] is bad or missing", and an old version stays
    "until the pin is let go".

    While one machine is away, a name that a mesh had loaded is saved over, and the mesh closes. The
    machine comes back. `verify` and `repair` now print "LOST: n of m chunks have no sound copy" and
    exit with 1, though nothing is lost and nobody is reading. That lasts while the driver's process
    does. If that was on another machine, the code lets the pin lapse only after a week.

    Cause, from reading: the absent disk keeps its pin, and only a `Holder` that is still open
    removes one late (src/skerry/io/store/pins.py). `Catalog.pinned` in
    src/skerry/io/store/catalog.py believes a pin on any one disk, though the others have let it go
    and dropped their chunks. `_show` in src/skerry/tools/cli/store.py then counts that version.
    Fix: note on the other disks that a pin was let go, or a version dropped, and have repair finish
    the job on one that was away.
    """
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    Path("secret").touch(0o600)
    Path("secret").write_text(secrets.token_hex(32))
    with contextlib.ExitStack() as stack:
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in "abc"]
        ports = {name: x.getsockname()[1] for name, x in zip("abc", listeners)}
        disks = ",".join(f"{name}=127.0.0.1:{port}" for name, port in ports.items())
        for listener in listeners:
            listener.close()

        def serve(name):
            words = "store", "serve", f"--disks={disks}", f"--name={name}", f"--data={name}"
            stack.callback((server := subprocess.Popen([*SKERRY, *words])).kill)
            until(lambda: not socket.socket().connect_ex(("127.0.0.1", ports[name])), 60)
            return server

        *_, last = map(serve, "abc")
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
