"""Saved arrays: the kinds of store, their voters, repair, pins, and `skerry store`."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import warnings
from pathlib import Path

import numpy as np
import psutil

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main

warnings.filterwarnings("ignore", "this store is one folder")
SKERRY = sys.executable, "-m", "skerry"


def field(seed, shape=(600, 700)):
    return np.random.default_rng(seed).normal(size=shape)


def save(name, data, store, machines=1):
    with sk.Mesh(4, machines=machines, store=store, shard_above=0):
        sk.save(sk.asarray(data), name)


def load(name, store, machines=1):
    with sk.Mesh(4, machines=machines, store=store, shard_above=0):
        return sk.load(name).to_numpy()


def command(*words):
    done = subprocess.run([*SKERRY, "store", *words], capture_output=True, text=True, timeout=60)
    print(words, done.returncode, done.stdout, done.stderr)
    return done


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return met


def chunks(folder):
    return {str(x.relative_to(folder)) for x in Path(folder).glob("versions/*/*/c*")}


def damage_record(disk):
    (record,) = [x for x in Path(disk, "records").iterdir() if x.name != "roster"]
    data = bytearray(record.read_bytes())
    data[-20] ^= 1
    record.write_bytes(data)


def customise(code):
    """Have every Python process that starts from now on run this first."""
    Path("sitecustomize.py").write_text(code)
    paths = filter(None, [os.getcwd(), os.environ.get("PYTHONPATH")])
    os.environ["PYTHONPATH"] = os.pathsep.join(paths)


def own_secret():
    Path("secret").touch(0o600)
    Path("secret").write_text(os.urandom(32).hex())
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    os.environ["SKERRY_STORE_CREDENTIALS"] = os.path.abspath("credentials")


class Servers(contextlib.AbstractContextManager):
    """`skerry store serve` for each name, on a loopback address that stands for its machine."""

    def __init__(self, repair_after=0, **hosts):
        own_secret()
        self.entries, self.running, self.repair_after = {}, {}, repair_after
        for name, number in hosts.items():
            with socket.create_server((f"127.0.0.{number}", 0)) as sock:
                self.entries[name] = "{}={}:{}".format(name, *sock.getsockname())

    def listed(self, names):
        return ",".join(self.entries[name] for name in names)

    def url(self, names):
        return f"disks://{self.listed(names)}"

    def start(self, names, among=None):
        for name in names:
            words = f"--disks={self.listed(among or self.entries)}", f"--name={name}"
            words += f"--data={name}", f"--repair-after={self.repair_after}"
            with open(f"{name}.log", "w") as log:
                self.running[name] = subprocess.Popen(
                    [*SKERRY, "store", "serve", *words], stderr=log
                )
        for name in names:
            log, server = Path(f"{name}.log"), self.running[name]
            until(lambda: "is serving" in log.read_text() or server.poll() is not None, 60)
        return all(self.running[name].poll() is None for name in names)

    def stop(self, names):
        for name in names:
            with self.running.pop(name) as server:
                server.kill()

    def lose(self, names):
        self.stop(names)
        for name in names:
            shutil.rmtree(name)

    def __exit__(self, *_):
        self.stop(list(self.running))


@contextlib.contextmanager
def small_disk(folder, size):
    os.makedirs(folder, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", f"-osize={size},mode=700", "x", folder]).returncode:
        raise Skipped("it needs the right to mount a tmpfs")
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", folder])


@case("lost")
def folder_of_stand_ins_keeps_its_saves_when_a_cluster_uses_it():
    """A folder of stand-in disks stays one, by whichever way it is opened."""
    save("thesis", field(0), "store", machines=2)
    with contextlib.suppress(sk.StoreError, ValueError):  # the same branch as cluster="slurm"
        save("other", field(1), f"file://{os.path.abspath('store')}")
    assert np.array_equal(load("thesis", "store", machines=2), field(0))


@case("wrong")
def two_meshes_that_open_a_new_folder_share_one_store():
    """Two meshes that are open on an empty folder never make two kinds of store in it."""
    newest = None
    with contextlib.suppress(sk.StoreError, ValueError):
        with sk.Mesh(2, store="store") as one, sk.Mesh(2, machines=2, store="store") as two:
            for mesh, value in (one, 1.0), (two, 2.0):
                sk.save(sk.full(5, value, device=mesh), "x")
                newest = value
    if newest:
        assert (got := load("x", "store", machines=2)[0]) == newest, f"version {got} was loaded"


@known_bug
@case("lost")
def store_that_verifies_outlives_its_next_lost_machine():
    """saving.md: a lost machine's "copies are made again by the machines [...], and then another
    may fail", and `verify` "exits with 1 if any is bad or missing".

    A store has two voters, as has any store of three once it has lost one. One is lost, and a
    replacement is added under its own host name. The servers copy every chunk to it, `repair` and
    `verify` print "ok" and exit with 0, but it is given no record. When the other old machine is
    lost, every save is gone for good, as no record of it is left anywhere.
    saving.md asks for `--forget` only "to save again", and nothing says that it is needed here.

    Cause, confirmed (with `--forget b` the save loads): `repair` in src/skerry/io/store/repair.py
    suppresses the failure of `catalog.ready`, and `Health` counts only chunks.
    Fix: count the copies of records too, and have `ls`, `verify`, `repair` and the servers' log
    say what to do. Better still, keep a readable copy of the records on the new machine.
    """
    with Servers(a=1, b=2, c=3) as servers:
        servers.start("ab", among="ab")
        save("x", field(0), servers.url("ab"))
        servers.lose("b")
        servers.stop("a")
        servers.start("ac")
        until(lambda: chunks("c") == chunks("a"), 30)
        if command("repair", url := servers.url("ac")).returncode:
            return
        if command("verify", url).returncode:
            return
        servers.lose("a")
        assert np.array_equal(load("x", url), field(0))


@contextlib.contextmanager
def nodes(names, ports):
    """`skerry node` for each name. The first two of `ports` are the heads."""
    heads = ",".join(f"127.0.0.1:{port}" for port in list(ports.values())[:2])

    def have_joined():
        said = subprocess.run([*SKERRY, "status", heads], capture_output=True, text=True).stdout
        return all(f"\n{name} " in said for name in names)

    running = []
    try:
        for name in names:
            words = f"--head={heads}", f"--data={name}", f"--name={name}", "--cores=2"
            words += f"--ports={ports[name]}-{ports[name] + 99}", "--memory=2GiB"
            running.append(subprocess.Popen([*SKERRY, "node", *words]))
        assert until(have_joined, 120), "the cluster did not start"
        yield heads
    finally:
        for node in running:
            node.terminate()
        for node in running:
            node.wait()


@known_bug
@case("lost", seconds=400)
def empty_machines_that_start_first_do_not_found_a_second_store():
    """README: a save loads "after any one machine is lost". saving.md: FileNotFoundError is for "a
    name that was never saved", and "If the store cannot be sure [...] you get `sk.StoreError`".

    A cluster of two is stopped, the head's disk is replaced, and a third machine is added. Those
    two empty machines are up before the other old one, which is listed in `--head`. A load then
    says that "x" was never saved, so the loop in slurm.md would start afresh. A save returns, and
    has founded a second store. Once the old machine joins, NOTHING loads or saves: "these disks
    belong to different stores; take the strangers away". One set of saves must be given up, as no
    command joins the two. An empty head that is up alone says "never saved" too.

    Cause, confirmed by that error: `survey` in src/skerry/io/store/protocol/membership.py calls a
    store new if all its disks answer, but `ClusterStore._disks` in src/skerry/io/store/cluster.py
    lists only the machines that have joined so far. `disks://` waits for its whole list.
    Fix: call a cluster's store new only when every host in `--head` has answered, and is blank.
    """
    own_secret()
    taken = {link.laddr.port for link in psutil.net_connections("tcp")}
    first = next(p for p in range(21000, 30000, 300) if taken.isdisjoint(range(p, p + 300)))
    ports = {"a": first, "b": first + 100, "c": first + 200}
    with nodes("ab", ports) as heads, sk.Mesh(2, cluster=heads):
        sk.save(sk.arange(5), "x")
    shutil.rmtree("a")
    with nodes("ac", ports), sk.Mesh(2, cluster=heads):
        with contextlib.suppress(sk.StoreError):
            sk.save(sk.arange(7), "y")
        refusal = None
        try:
            sk.load("x")
        except sk.StoreError as error:
            refusal = error
    with nodes("abc", ports), sk.Mesh(2, cluster=heads):
        assert np.array_equal(sk.load("x").to_numpy(), np.arange(5))
    assert not isinstance(refusal, FileNotFoundError), refusal


FOLDING_CASE = """
import os
def folding(call):
    def folded(path, *more, **options):
        is_inside = isinstance(path, str) and options.get("dir_fd") is not None
        return call(path.lower() if is_inside else path, *more, **options)
    return folded
os.open, os.mkdir = folding(os.open), folding(os.mkdir)
"""
SAVE_OF_TWO_CASES = """
import sys, skerry as sk
with sk.Mesh(2, machines=2, store="store", shard_above=0):
    sk.save(sk.ones(3), "state")
    try:
        sk.save({"T": sk.full((300, 400), 15.0), "t": sk.full((300, 400), 2.0)}, "state")
    except (sk.StoreError, ValueError):
        sys.exit(float(sk.load("state").sum()) != 3)
    sys.exit({key: float(x.mean()) for key, x in sk.load("state").items()} != {"T": 15, "t": 2})
"""


@known_bug
@case("lost")
def keys_that_differ_by_case_survive_a_file_system_that_folds_it():
    """README: "Once `save` has returned, `load` gives the same bits".

    `{"T": temperature, "t": time}` is saved to a folder that ignores case, as do WSL's /mnt/c,
    many SMB shares, and a Mac's folder in Docker. Both arrays are written to the same files. `save`
    returns and removes the old version, and then neither array loads: "no sound copy of chunk".
    It was seen on a FUSE file system that folds case. Here a `sitecustomize` stands in for that.

    Cause, confirmed by escaping capitals: `member_name` in
    src/skerry/io/store/format/zarr3.py keeps a key's case, `Folder.create` writes over a chunk that
    is there, and `Draft.finish` only counts files.
    Fix: give such keys folders that differ by more than case, or refuse them.
    """
    customise(FOLDING_CASE)
    status = subprocess.run([sys.executable, "-c", SAVE_OF_TWO_CASES]).returncode
    assert status == 0, "the save returned, and cannot be loaded"


@known_bug
@case("lost")
def two_servers_on_one_machine_do_not_hold_both_copies():
    """README: a save loads "after any one machine is lost". own-disks.md: "with every chunk on two
    machines". `sk.save`'s docstring: "synced to disk, on two machines".

    Four machines serve five disks, as one has a server for each of its two drives, in the
    HOST:PORT form that own-disks.md offers. Nothing warns. When that ONE machine is lost, two
    voters go with it, so nothing loads, and some saves have chunks with no copy left (2 of 12, in
    one count). By reading, two `skerry node` on one host are treated alike.

    Cause, confirmed by where the files lie: `Homes._least_loaded` in src/skerry/io/store/saving.py,
    `Saved.preference`, `repair.copy` and `View.wanted` tell disks apart by name and never by host.
    Fix: give each disk a machine, and never count two copies or a majority on one. Or refuse such
    a list, unless all of it is on one computer, as in the tests.
    """
    with Servers(repair_after=600, a=1, b=1, c=2, d=3, e=4) as servers:
        if not servers.start("abcde"):
            return
        with sk.Mesh(4, store=(url := servers.url("cd")), shard_above=0):
            for k in range(30):
                try:
                    sk.save(sk.asarray(field(k)), f"x{k}")
                except sk.StoreError:
                    return
        servers.lose("ab")
        with sk.Mesh(4, store=url, shard_above=0):
            for k in range(30):
                assert np.array_equal(sk.load(f"x{k}").to_numpy(), field(k))


@known_bug
@case("lost")
def data_folder_keeps_the_files_that_were_in_it():
    """saving.md says that the store harms nothing of yours, and no page says that `--data` must be
    empty. `claim` accepts any folder that the user owns.

    `--data` names a folder that already has a subfolder called `writers`. The first save deletes
    everything in it, recursively and in silence. A file called `ballast` is padded with zeros.

    Cause, confirmed: `Folder._take_turn` in src/skerry/io/store/disks/volume.py removes every entry
    of `writers/` that stays for 3 s, whatever its name. Pins, leases and versions are matched
    against a pattern first.
    Fix: remove only names that a turn can have, and have `claim` in src/skerry/node/config.py
    refuse a folder that is neither empty nor a disk already.
    """
    (own := Path("a/writers/netcdf/export.py")).parent.mkdir(parents=True)
    own.write_text("a month of work")
    with Servers(a=1, b=2) as servers, contextlib.suppress(sk.StoreError):
        if servers.start("ab"):
            save("x", field(0), servers.url("ab"))
    assert own.exists(), "the user's own file was deleted"


KILLED_IN_A_SAVE = """
import glob, os, threading, time, skerry as sk
def die():
    while not glob.glob("store/*/leases/*"):
        time.sleep(0.01)
    time.sleep(1)
    os._exit(0)
with sk.Mesh(2, machines=2, store="store", shard_above=0):
    slowly = lambda x: time.sleep(20 * int((x == 7).any())) or x
    rows = sk.apply_gufunc(slowly, "(i)->(i)", sk.full((2, 9), 7.0), output_dtypes=float)
    threading.Thread(target=die).start()
    sk.save(rows, "x")
"""


@known_bug
@case("lost")
def damaged_record_is_repaired_though_a_dead_save_lies_beside_it():
    """saving.md: "One disk at a time may be gone, empty, out of date or damaged. Its copies are
    made again [...], and then another may fail."

    A driver was killed while it saved over "x". One disk's record of "x" is then damaged. No
    repair ever writes that record again, though `repair` prints "ok" and exits with 0, and the dead
    save is never cleared away. When the other machine is lost, "x" is gone for good, and `load`
    even says that it was never saved.

    Cause, confirmed by a trial of the fix: `tidy` in src/skerry/io/store/repair.py tries
    `abandon` INSTEAD of spreading an uneven record. `Voter.promise` refuses on the damaged disk,
    and the `NoQuorum` is suppressed. The same happens on every pass.
    Fix: settle an uneven record first, and then abandon.
    """
    save("x", field(0), "store", machines=2)
    subprocess.run([sys.executable, "-c", KILLED_IN_A_SAVE], timeout=60)
    assert list(Path("store").glob("*/leases/*")), "the set-up left no dead save"
    damage_record("store/machine-0")
    if command("repair", "store").returncode == 0:
        shutil.rmtree("store/machine-1")
        assert np.array_equal(load("x", "store", machines=2), field(0))


SUSPENDED_READER = """
import os, signal, numpy as np, skerry as sk
with sk.Mesh(2, machines=2, store="store", shard_above=0) as mesh:
    x = sk.load("x")
    assert mesh.release()  # As an idle mesh does. An array that is too large to keep is alike.
    os.kill(os.getpid(), signal.SIGSTOP)
    np.save("seen.npy", x.to_numpy())
"""


@known_bug
@case("lost")
def pin_of_a_suspended_driver_is_repaired():
    """saving.md: "A pin outlasts a driver that is idle or suspended." reliability.md: "The version
    that was loaded. No refusal, whichever disks have been lost and repaired since".

    A driver loads "x" and is suspended, and somebody saves over "x". Each of the two machines is
    replaced in turn, with a full repair after each. The second repair DELETES the pinned version,
    and the driver's array raises StoreError when it wakes.

    Cause, confirmed (with one replacement it is read): repair copies a pinned version's chunks and
    its record, but never the pin. Only the driver does, in `Holder._run` of
    src/skerry/io/store/pins.py. `Catalog.pin` is also content with one disk.
    Fix: have `Catalog.pinned` or `tidy` bring each pin, with its age, to the voters that lack it.
    """
    save("x", field(0), "store", machines=2)
    with subprocess.Popen([sys.executable, "-c", SUSPENDED_READER]) as reader:
        try:
            assert until(lambda: psutil.Process(reader.pid).status() == psutil.STATUS_STOPPED, 60)
            save("x", field(1), "store", machines=2)
            for disk in "store/machine-0", "store/machine-1":
                shutil.rmtree(disk)
                os.mkdir(disk)
                assert command("repair", "store").returncode == 0
        finally:
            reader.send_signal(signal.SIGCONT)
    assert reader.returncode == 0, "the loaded array could no longer be read"
    assert np.array_equal(np.load("seen.npy"), field(0))


@known_bug
@case("wrong")
def verify_does_not_call_a_copy_missing_because_its_disk_was_slow_once():
    """saving.md: `verify` "reads every copy; exits with 1 if any is bad or missing". This is one
    half of the journal's "Eight names not whole"; the other is `stand_in_disks_may_start_slowly`.

    One disk's server is silent for 12 s, once. Every name with a chunk on it is printed as "AT
    RISK: n chunks have one sound copy", and nothing says that a disk was never read. Every copy is
    sound, and a second run prints "ok". After the same pause `repair` takes that disk's vote at
    once, and makes third copies that are never removed. It deletes nothing.

    Cause, confirmed: `_on_a_store` in src/skerry/tools/cli/store.py uses one `Fleet` for the whole
    command, `Fleet.call` never asks a disk again after 8 s of silence, and `_holders` in
    src/skerry/io/store/repair.py takes no answer for no copy.
    Fix: ask a silent disk again, and tell "disk X did not answer" from a bad or missing copy.
    """
    with Servers(repair_after=600, north=1, south=2, east=3) as servers:
        servers.start(["north", "south", "east"])
        with sk.Mesh(3, store=(url := servers.url(["north"])), shard_above=0):
            for k in range(8):
                sk.save(sk.asarray(field(k)), f"x{k}")
        (server := servers.running["east"]).send_signal(signal.SIGSTOP)
        (waking := threading.Timer(12, server.send_signal, [signal.SIGCONT])).start()
        done = command("verify", url)
        waking.join()
        assert command("verify", url).returncode == 0
        assert done.returncode == 0 or "east" in done.stdout + done.stderr, done.stdout


@known_bug
@case("wrong")
def verify_fails_for_a_save_whose_record_is_damaged():
    """saving.md: `verify` "reads every copy; exits with 1 if any is bad or missing".

    One bit of a name's record is flipped in a plain folder, so `load` raises. `ls` and `verify`
    leave that name out in silence, and `verify` exits with 0. On two disks, one damaged record is
    "ok" too, though the save would not outlive the other machine.

    Cause, confirmed: `Voter._entries` in src/skerry/io/store/protocol/voter.py drops damaged
    entries, `Catalog._listed` drops senseless ones, and `_show` in src/skerry/tools/cli/store.py
    judges only the chunks of what is left.
    Fix: have `entries` name the damaged keys, and have `_show` report them and fail.
    """
    save("x", field(0), "store")
    damage_record("store/.skerry")
    with contextlib.suppress(sk.StoreError):
        assert np.array_equal(load("x", "store"), field(0))
        return
    assert command("verify", "store").returncode == 1, "it passed a save that cannot be loaded"


SLOW_TO_LINK = """
import os, time, skerry as sk
def symlink(*arguments, real=os.symlink, **options):  # As if it were descheduled just here.
    open("committed", "w").close()
    end = time.monotonic() + 8
    while not os.path.exists("overtaken") and time.monotonic() < end:
        time.sleep(0.05)
    real(*arguments, **options)
os.symlink = symlink
with sk.Mesh(1, store="store"):
    sk.save(sk.full(5, 1.0), "x")
"""


@known_bug
@case("wrong")
def link_shows_the_current_version_after_two_saves():
    """saving.md: "`<store>/<name>` links to the current version". The journal has this as left.

    The first saver is held up between its commit and its link, and a second saves over the name.
    When both have returned, the link leads to the FIRST version. While a reader pins that, xarray
    and Zarr open the older data in silence, and afterwards the link dangles. No open mesh mends it,
    but only `skerry store repair`. A driver that is killed at that point leaves the same.

    Cause, confirmed: `Shared.publish` in src/skerry/io/store/places.py sets the link outside the
    records' lock, without comparing stamps.
    Fix: set it under the lock from the record itself, and have `tidy` mend a link that is wrong.
    """
    import zarr

    with sk.Mesh(1, store="store"), subprocess.Popen([sys.executable, "-c", SLOW_TO_LINK]) as first:
        assert until(Path("committed").exists, 60)
        reader = sk.load("x")
        sk.save(sk.full(5, 2.0), "x")
        Path("overtaken").touch()
        first.wait()
        assert float(sk.load("x")[0]) == 2 and float(reader[0]) == 1
        assert (got := zarr.open_group("store/x", mode="r")["data"][0]) == 2, f"it shows {got}"


@known_bug
@case("hang", seconds=180, measured=True)
def disks_that_copy_from_one_another_do_not_deadlock():
    """README: "Never hangs". `Scrubber`: "Any number may run at once".

    One machine of three is lost while many callers make copies, as does every save that was under
    way, in `Draft.finish`. By arithmetic eight are enough. All 32 threads of each server then wait
    in `fetch` for a `get` that is queued behind the other's 32. Both keep saying that they are
    working, so every later call with the store's secret, as all on a `skerry node` cluster are,
    waits without end. Here the callers are 16 repairs. They are made to start together, and half go
    through the chunks backwards, since different saves have different orders.

    Cause, confirmed (with 500 threads it ends): `DiskServer._fetch` in
    src/skerry/io/store/disks/server.py calls another server from a thread of the trusted caller's
    one pool (`_THREADS` in src/skerry/net/quotas.py), outside `Stalls` and `unless_hung`.
    Fix: give `fetch` threads of its own, or refuse it while half the pool is fetching. A call that
    only waits for a thread should also not pass for one that is working, without any limit.
    """
    from skerry.io.store import repair
    from skerry.tools import cli

    def copy(catalog, version, saved, holders, *more, real=repair.copy):
        if together.wait(60) % 2:
            for index in reversed(list(holders)):
                holders[index] = holders.pop(index)
        return real(catalog, version, saved, holders, *more)

    def start(*words):
        thread = threading.Thread(target=cli.main, args=(["store", *words],), daemon=True)
        thread.start()
        return thread

    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        with sk.Mesh(6, store=(url := servers.url("ab"))):
            sk.save(sk.ones((192, 2**17)), "x")
        servers.lose("c")
        start("ls", url).join()
        together, repair.copy = threading.Barrier(16), copy
        repairs = [start("repair", url) for _ in range(16)]
        if not until(lambda: not any(x.is_alive() for x in repairs), 40):
            (listing := start("ls", url)).join(35)
            assert not listing.is_alive(), "the store has hung, for everybody"


SLOW_TO_START = """
import sys, time
if "disks.server" in " ".join(sys.orig_argv):
    time.sleep(10)
"""


@known_bug
@case("promise")
def stand_in_disks_may_start_slowly():
    """failures.md, of a machine that is starting: "One that is only slow is waited for". This is
    the likely cause of the journal's "Eight names not whole", in which nothing was lost.

    Every command and every mesh starts a server for each stand-in disk, and gives it 8 s to answer,
    its imports included. With 36 or 42 busy processes on the same core they took longer. `verify`
    and `repair` then listed no name at all, which a lane reads as no name being whole, and every
    chunk was intact afterwards. A mesh's first load or save is refused likewise. Here a
    `sitecustomize` makes the start slow, as a cold shared file system also would.

    Cause, confirmed under that load: `StandIns._serve` in src/skerry/io/store/places.py hands out a
    listening socket at once, so the first call's `rpc.SILENCE` runs while Python is starting.
    Fix: wait for each server to say that it is ready, for as long as its process is alive. And have
    `verify` in tests/chaos/lane.py keep all that the command printed.
    """
    save("x", field(0), "store", machines=3)
    customise(SLOW_TO_START)
    assert (done := command("verify", "store")).returncode == 0, done.stderr
    assert np.array_equal(load("x", "store", machines=3), field(0))


@known_bug
@case("promise")
def pause_under_the_deadline_does_not_fail_a_save():
    """failures.md lists "A pause shorter than the deadline, however often" as no failure.

    In a store of two machines, one pauses for 10 s as a save begins. The mesh has `deadline=60` and
    `on_failure="recover"`, yet the job ends with "two copies need two machines' disks, and only 1
    answered". A pause at the commit is alike, by reading. One in between costs a second attempt.

    Cause, confirmed by that error: after `rpc.SILENCE`, 8 s whatever the deadline, `Fleet.call` in
    src/skerry/io/store/disks/fleet.py never asks that disk again. So the retries of
    `Catalog.persist` reach nobody new, and what it raises is not `Interrupted`.
    Fix: where a save cannot do without a silent disk, keep asking it until the mesh's deadline.
    """
    with Servers(repair_after=600, a=1, b=2) as servers:
        servers.start("ab")
        with sk.Mesh(2, store=servers.url("a"), deadline=60, on_failure="recover"):
            sk.save(sk.ones(3), "x")
            (server := servers.running["b"]).send_signal(signal.SIGSTOP)
            threading.Timer(10, server.send_signal, [signal.SIGCONT]).start()
            sk.save(sk.zeros(3), "x")


@known_bug
@case("promise")
def one_full_disk_that_is_behind_does_not_stop_every_save():
    """saving.md: a disk that "has no room is passed over for the next", `skerry store rm` "works on
    one that something else has filled", and "One disk at a time may be gone, empty, out of date or
    damaged".

    One machine of three comes back with an empty disk that something else has filled. Then EVERY
    save, and every `rm`, raises "its disks could not all be brought up to date", for as long as
    that machine is on. The same follows if a disk has been full for 40 saves, and then a machine is
    added. With the full one switched off, saves work. A read-only disk is alike.

    Cause, confirmed by a trial: `Catalog.ready` in src/skerry/io/store/catalog.py needs
    `View.is_ready`, which demands that every disk that answers `seat` has caught up.
    Fix: treat a disk that refuses `install` as absent, and go on if a majority is ready.
    """
    save("x", field(0), "store", machines=3)
    shutil.rmtree("store/machine-2")
    with small_disk("store/machine-2", "1m"):
        with contextlib.suppress(OSError):
            Path("store/machine-2/filler").write_bytes(bytes(2**21))
        assert np.array_equal(load("x", "store", machines=3), field(0))
        save("y", field(1), "store", machines=3)


@known_bug
@case("promise")
def open_mesh_can_save_after_machines_are_added():
    """own-disks.md: "To add a machine, restart the servers with the longer list, one at a time",
    and "Name one or more of the servers [...]. They know the rest."

    A store of two grows to four in just that way, with no fault. A mesh that was already open can
    then neither save nor load, ever again: "3 of the store's 4 voting disks must answer, and 2
    did". So a long job cannot save its results. By reading, after growing from three to four such a
    mesh cannot bear one lost machine.

    Cause, confirmed by asking each time: `Standalone._listed` in src/skerry/io/store/standalone.py
    asks for the list once, and keeps `_is_complete` for the life of the mesh.
    Fix: ask again whenever the roster or a record names a disk that is not in the list.
    """
    with Servers(repair_after=60, a=1, b=2, c=3, d=4) as servers:
        servers.start("ab", among="ab")
        with sk.Mesh(2, store=servers.url("ab"), shard_above=0):
            sk.save(x := sk.asarray(field(0)), "early")
            servers.start("cd")
            for name in "ab":
                servers.stop(name)
                servers.start(name)
            save("by-a-new-mesh", field(1), servers.url("ab"))
            sk.save(x + 1, "results")
            assert np.array_equal(sk.load("by-a-new-mesh").to_numpy(), field(1))


@known_bug
@case("promise", seconds=300)
def repair_begins_soon_however_much_is_saved():
    """saving.md: a lost machine's "copies are made again by the machines (after `--repair-after`,
    60 s) [...], and then another may fail."

    The wait is really 100 times the processor time of a pass over the WHOLE store, and no lost
    machine cuts it short. With 3,000 small arrays and `--repair-after 0`, nothing is copied in
    45 s, and 1,500 gave 71 s. A pass also takes 6 us for each copy of a chunk, which by arithmetic
    is over ten minutes of rest for each array of 3 TB in the store. Meanwhile there is one copy.

    Cause, confirmed by taking the factor out: `Scrubber._run` in
    src/skerry/io/store/repair.py sleeps for `100 * (time.thread_time() - start)`.
    Fix: look at the seats every few seconds, which is cheap, and end the rest when a disk has gone
    or come back empty. Ration only the passes that have no cause.
    """
    with Servers(repair_after=0, a=1, b=2, c=3) as servers:
        servers.start("abc")
        with sk.Mesh(2, store=servers.url("ab")):
            sk.save(dict.fromkeys(map(str, range(3000)), sk.ones(3)), "x")
        servers.stop("a")  # So that a pass begins at a known time.
        servers.start("a")
        first = psutil.Process(servers.running["a"].pid)

        def is_resting():
            return first.cpu_percent(1.5) < 3

        time.sleep(2)
        until(is_resting, 60)
        servers.lose("c")
        before = len(chunks("a")) + len(chunks("b"))
        has_begun = until(lambda: time.sleep(1) or len(chunks("a")) + len(chunks("b")) > before, 45)
        assert has_begun, "no copy was made in 45 s"


BUCKET = """
import email.utils, io, logging, threading, time, moto.server, werkzeug.serving
logging.disable(logging.INFO)
app, lock = moto.server.create_backend_app("s3"), threading.Lock()
def earlier(name, value):
    if name.lower() == "last-modified":
        when = email.utils.parsedate_to_datetime(value).timestamp() - 120
        value = email.utils.formatdate(when, usegmt=True)
    return name, value
def serve(request, respond):
    body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    time.sleep(2 * (len(body) > 2**19))  # So that the save takes 16 s.
    answer = lambda status, headers: respond(status, [earlier(*x) for x in headers])
    with lock:
        return app(request | {"wsgi.input": io.BytesIO(body)}, answer)
app.test_client().put("/ocean")
server = werkzeug.serving.make_server("127.0.0.1", 0, serve, threaded=True)
print(server.port, flush=True)
server.serve_forever()
"""


@known_bug
@case("promise", seconds=180)
def running_save_is_not_cleared_away_by_a_clock_that_is_fast():
    """failures.md: "No deadline reads the time of day." saving.md: only "A save that has been
    silent for a minute is cleared away".

    The driver's clock is two minutes ahead of the bucket's, which S3 allows. The mesh's own
    background repair then takes each running save for abandoned, and deletes its chunks. Every save
    that lasts for more than a few seconds fails, after three attempts. By reading, so do those of
    everybody else while that mesh is open, and the same holds for a file server's clock.

    Cause, confirmed (with equal clocks it saves): `Bucket.age` and `Folder.age` in
    src/skerry/io/store/disks subtract the server's time from the client's, and `tidy` believes it.
    Fix: measure an age by one clock. Watch for a lease that stays unchanged, or compare it with a
    file that has just been written there.
    """
    with subprocess.Popen([sys.executable, "-c", BUCKET], stdout=subprocess.PIPE) as server:
        try:
            os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{int(server.stdout.readline())}"
            os.environ.update(AWS_ACCESS_KEY_ID="x", AWS_SECRET_ACCESS_KEY="x", AWS_REGION="x")
            with sk.Mesh(2, store="s3://ocean/saves"):
                sk.save(sk.ones((32, 2**17)), "x")
                assert float(sk.load("x").mean()) == 1
        finally:
            server.kill()


SLOW_TO_UNLINK = """
import os, sys, time
if "serve" in sys.orig_argv:
    os.unlink = lambda *x, real=os.unlink, **y: time.sleep(0.3) or real(*x, **y)
"""


@known_bug
@case("promise")
def disk_that_is_removing_an_old_version_is_not_stuck():
    """saving.md: a disk counts as absent if it "has written nothing for 15 s, while a write waits",
    and only a removal "that gets nowhere for 20 s fails".

    Saving over a name has every disk remove the old version at once. If that takes over 15 s,
    though it never stops, each refuses ALL calls with "the disk is stuck" until it is done. So a
    load just after the save fails, with no fault anywhere. It needs a file system that is not on
    one block device, as ZFS and Btrfs are not. Here it is a tmpfs, and a few slow removals stand
    in for the 90,000 files that 3 TB leaves on each of 16 machines. By reading, a listing of over
    15 s does the same on any idle disk, and every pass of repair lists every chunk.

    Cause, confirmed (it passes if `advance` feeds them): the watchdogs of `Stalls` in
    src/skerry/io/store/disks/stalls.py hear only of `put`, `repair` and the kernel's counters.
    Fix: let a call's own `advance` count for that call, and watch only calls that write.
    """
    customise(SLOW_TO_UNLINK)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, contextlib.chdir(folder):
        with Servers(repair_after=600, a=1, b=2) as servers:
            servers.start("ab")
            with sk.Mesh(2, store=servers.url("ab")):
                sk.save(dict.fromkeys(map(str, range(50)), sk.ones(3)), "x")
                sk.save(sk.arange(5), "x")
                assert np.array_equal(sk.load("x").to_numpy(), np.arange(5))


EARLIER_SAVER = """
import os, time, skerry as sk
def slowly(row, folder=os.getcwd()):
    while (row == 7).any() and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return row
with sk.Mesh(1, store="store", on_failure="recover") as mesh:
    print(mesh.workers[0].pid, flush=True)
    sk.save(sk.apply_gufunc(slowly, "(i)->(i)", sk.full((2, 9), 7.0), output_dtypes=float), "x")
"""


@known_bug
@case("promise")
def save_that_began_later_wins_though_the_earlier_one_recovers():
    """saving.md: "Of two saves at once, the one that began later wins."

    A long save is under way when a second one saves over the name, and returns. The first then
    loses a worker, recovers, and replaces the second, whose confirmed data is removed. Without the
    fault the second stays. By reading, a retry after a lost disk does the same, if the later save
    has yet to commit.

    Cause, confirmed by that control: each attempt takes a new stamp, in `Catalog.saving` of
    src/skerry/io/store/catalog.py, and `_is_replaced` is asked only after a `StoreError`.
    Fix: keep the first attempt's stamp as the save's place in the order, through `Store.save` and
    `CheckpointPolicy.saving`, and give way to any record that began after it.
    """
    with subprocess.Popen([sys.executable, "-c", EARLIER_SAVER], stdout=subprocess.PIPE) as first:
        try:
            worker = psutil.Process(int(first.stdout.readline()))
            assert until(lambda: list(Path("store").glob(".skerry/leases/*")), 60)
            save("x", np.ones((2, 9)), "store")
            worker.kill()
        finally:
            Path("go").touch()
    assert first.returncode == 0
    assert (got := load("x", "store")[0, 0]) == 1, f"the earlier save's {got} was loaded"


@known_bug
@case("crash")
def names_and_keys_may_be_numpys_strings():
    """`sk.save` takes `Mapping[str, Array]` and a `str`, and the docs say that a script stays the
    same from one store to the next.

    Keys from `ds.member.values` or `np.unique` are `np.str_`, which is a `str`. They save in a
    plain folder. On any two-copy store the whole array is written, and then the commit raises
    "TypeError: a message cannot hold a str_".

    Cause, confirmed: `save` in src/skerry/api/storage.py passes them on as they are, and
    `_to_plain` in src/skerry/net/wire.py takes no subclass of `str`.
    Fix: make plain strings of names, keys and readers where they come in.
    """
    keys = np.array(["control", "warm"])
    with sk.Mesh(2, machines=2, store="store"):
        sk.save({key: sk.ones(3) for key in keys}, "runs")
        sk.save(sk.ones(3), keys[0])
        assert list(sk.load("runs")) == list(keys)


if __name__ == "__main__":
    main()
