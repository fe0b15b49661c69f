"""Saved arrays: the kinds of store, their voters, repair, pins, and `skerry store`."""

import contextlib
import ctypes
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
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path
from unittest import mock

import numpy as np
import psutil

import skerry as sk
from skerry.io.store import pins
from skerry.net import rpc
from tests.support.cases import Skipped, case, main
from tests.support.clusters import free_ports, init_store
from tests.support.probes import go_among_probes, probes_in
from tests.support.stores import begun

warnings.filterwarnings("ignore", "this store is one folder")
SKERRY = sys.executable, "-m", "skerry"


def field(seed, shape=(600, 700)):
    return np.random.default_rng(seed).normal(size=shape)


def save(name, data, store, machines=1):
    with sk.Mesh(4, machines=machines, store=begun(store), shard_above=0):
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
        self._has_store = False
        self._held = contextlib.ExitStack()
        for name, number in hosts.items():
            # It is bound but never listens, so a server can use the port and no other is given it.
            sock = self._held.enter_context(socket.socket())
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind((f"127.0.0.{number}", 0))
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
        are_serving = all(self.running[name].poll() is None for name in names)
        alive = {name for name, server in self.running.items() if server.poll() is None}
        if not self._has_store and alive >= set(among or self.entries):
            self._has_store = True
            init_store(self.url(names))
        return are_serving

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
        self._held.close()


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
        with sk.Mesh(2, store=begun("store")) as one, sk.Mesh(2, machines=2, store="store") as two:
            for mesh, value in (one, 1.0), (two, 2.0):
                sk.save(sk.full(5, value, device=mesh), "x")
                newest = value
    if newest:
        assert (got := load("x", "store", machines=2)[0]) == newest, f"version {got} was loaded"


@case("lost")
def store_that_verifies_outlives_its_next_lost_machine():
    """If `repair` and `verify` pass, then every save outlives the next machine that is lost."""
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


@case("lost", seconds=400)
def empty_machines_that_start_first_do_not_found_a_second_store():
    """A cluster's store is new only when every host in `--head` has shown a blank disk."""
    own_secret()
    first = free_ports(300)
    ports = {"a": first, "b": first + 100, "c": first + 200}
    with nodes("ab", ports) as heads, sk.Mesh(2, cluster=heads):
        init_store(heads)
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
sk.init_store("store")
with sk.Mesh(2, machines=2, store="store", shard_above=0):
    sk.save(sk.ones(3), "state")
    try:
        sk.save({"T": sk.full((300, 400), 15.0), "t": sk.full((300, 400), 2.0)}, "state")
    except (sk.StoreError, ValueError):
        sys.exit(float(sk.load("state").sum()) != 3)
    sys.exit({key: float(x.mean()) for key, x in sk.load("state").items()} != {"T": 15, "t": 2})
"""


@case("lost")
def keys_that_differ_by_case_survive_a_file_system_that_folds_it():
    """Keys that differ only by case are kept apart or refused, where the file system ignores case.
    A `sitecustomize` stands in for one."""
    customise(FOLDING_CASE)
    status = subprocess.run([sys.executable, "-c", SAVE_OF_TWO_CASES]).returncode
    assert status == 0, "the save returned, and cannot be loaded"


@case("lost")
def two_servers_on_one_machine_do_not_hold_both_copies():
    """Copies and votes are counted by machine, though a machine may serve several disks."""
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


@case("lost")
def data_folder_keeps_the_files_that_were_in_it():
    """The store never deletes what was in `--data` before it."""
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


@case("lost")
def damaged_record_is_repaired_though_a_dead_save_lies_beside_it():
    """A damaged record is written again, though a killed driver has left a staged write of that
    name."""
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


@case("lost")
def pin_of_a_suspended_driver_is_repaired():
    """A pin outlasts the replacement of each machine in turn, while its driver is suspended."""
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


@case("wrong")
def verify_does_not_call_a_copy_missing_because_its_disk_was_slow_once():
    """`verify` waits for a disk that pauses, or says that it did not answer."""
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


@case("wrong")
def verify_fails_for_a_save_whose_record_is_damaged():
    """`verify` never passes a store in which a name cannot be loaded."""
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


@case("wrong")
def link_shows_the_current_version_after_two_saves():
    """`<store>/<name>` leads to the current version, though an earlier saver sets its link last."""
    import zarr

    with (
        sk.Mesh(1, store=begun("store")),
        subprocess.Popen([sys.executable, "-c", SLOW_TO_LINK]) as first,
    ):
        assert until(Path("committed").exists, 60)
        reader = sk.load("x")
        sk.save(sk.full(5, 2.0), "x")
        Path("overtaken").touch()
        first.wait()
        assert float(sk.load("x")[0]) == 2 and float(reader[0]) == 1
        assert (got := zarr.open_group("store/x", mode="r")["data"][0]) == 2, f"it shows {got}"


@case("hang", seconds=180, measured=True)
def disks_that_copy_from_one_another_do_not_deadlock():
    """Servers that each fetch many chunks from the other still answer. The callers are 16 repairs,
    of which half go through the chunks backwards, as different saves have different orders."""
    from skerry.io.store import copies
    from skerry.tools import cli

    def copy(catalog, site, arrays, disks, real=copies.make):
        ((_, _, holders),) = arrays
        if together.wait(60) % 2:
            for index in reversed(list(holders)):
                holders[index] = holders.pop(index)
        return real(catalog, site, arrays, disks)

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
        together, copies.make = threading.Barrier(16), copy
        repairs = [start("repair", url) for _ in range(16)]
        if not until(lambda: not any(x.is_alive() for x in repairs), 40):
            (listing := start("ls", url)).join(35)
            assert not listing.is_alive(), "the store has hung, for everybody"


SLOW_TO_START = """
import sys, time
if "disks.server" in " ".join(sys.orig_argv):
    time.sleep(10)
"""


@case("promise")
def stand_in_disks_may_start_slowly():
    """A stand-in disk's server that is slow to start is waited for."""
    save("x", field(0), "store", machines=3)
    customise(SLOW_TO_START)
    assert (done := command("verify", "store")).returncode == 0, done.stderr
    assert np.array_equal(load("x", "store", machines=3), field(0))


@case("promise")
def pause_under_the_deadline_does_not_fail_a_save():
    """A disk that a save cannot do without is waited for until the mesh's deadline."""
    with Servers(repair_after=600, a=1, b=2) as servers:
        servers.start("ab")
        with sk.Mesh(2, store=servers.url("a"), deadline=60, on_failure="recover"):
            sk.save(sk.ones(3), "x")
            (server := servers.running["b"]).send_signal(signal.SIGSTOP)
            threading.Timer(10, server.send_signal, [signal.SIGCONT]).start()
            sk.save(sk.zeros(3), "x")


@case("promise")
def one_full_disk_that_is_behind_does_not_stop_every_save():
    """A disk that has no room for the records that it has missed is done without."""
    save("x", field(0), "store", machines=3)
    shutil.rmtree("store/machine-2")
    with small_disk("store/machine-2", "1m"):
        with contextlib.suppress(OSError):
            Path("store/machine-2/filler").write_bytes(bytes(2**21))
        assert np.array_equal(load("x", "store", machines=3), field(0))
        save("y", field(1), "store", machines=3)


@case("promise")
def open_mesh_can_save_after_machines_are_added():
    """A mesh that is open while a store grows goes on saving and loading."""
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


@case("promise", seconds=300)
def repair_begins_soon_however_much_is_saved():
    """A lost machine ends the rest between two passes of repair, however long that was to be."""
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


@case("promise", seconds=180)
def running_save_is_not_cleared_away_by_a_clock_that_is_fast():
    """A running save is not taken for abandoned by a driver whose clock is ahead of the
    bucket's."""
    with subprocess.Popen([sys.executable, "-c", BUCKET], stdout=subprocess.PIPE) as server:
        try:
            os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{int(server.stdout.readline())}"
            os.environ.update(AWS_ACCESS_KEY_ID="x", AWS_SECRET_ACCESS_KEY="x", AWS_REGION="x")
            with sk.Mesh(2, store="s3://ocean/saves"):
                sk.save(sk.ones((32, 2**17)), "x")
                assert float(sk.load("x").mean()) == 1
        finally:
            server.kill()


THROTTLED_BUCKET = """
import io, logging, os, threading, moto.server, werkzeug.serving
logging.disable(logging.INFO)
app, lock = moto.server.create_backend_app("s3"), threading.Lock()
def serve(request, respond):
    body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    if request["REQUEST_METHOD"] == "PUT" and os.path.exists("throttled"):
        respond("503 Slow Down", [])
        return [b""]
    with lock:
        return app(request | {"wsgi.input": io.BytesIO(body)}, respond)
app.test_client().put("/ocean")
server = werkzeug.serving.make_server("127.0.0.1", 0, serve, threaded=True)
print(server.port, flush=True)
server.serve_forever()
"""


@case("promise", seconds=120)
def load_that_met_a_throttled_bucket_outlives_its_name():
    """A pin that is refused is tried again at once, and not only at the next renewal."""
    if not find_spec("moto"):
        raise Skipped("moto is not installed")
    pins._RENEWAL = 600.0  # So the next save comes first, however busy the machine is.
    values, store = field(0, (2000, 2000)), "s3://ocean/saves"
    with subprocess.Popen([sys.executable, "-c", THROTTLED_BUCKET], stdout=subprocess.PIPE) as s3:
        try:
            os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{int(s3.stdout.readline())}"
            os.environ.update(AWS_ACCESS_KEY_ID="x", AWS_SECRET_ACCESS_KEY="x", AWS_REGION="x")
            save("x", values, store)
            with sk.Mesh(1, store=begun(store), memory_limit=16 * 2**20):
                Path("throttled").touch()
                loaded = sk.load("x")
                Path("throttled").unlink()
                script = f"import skerry as sk\nwith sk.Mesh(1, store={store!r}):\n"
                script += "    sk.save(sk.ones(4), 'x')"
                subprocess.run([sys.executable, "-c", script], check=True)
                assert np.array_equal(loaded.to_numpy(), values)
        finally:
            s3.kill()


SLOW_TO_UNLINK = """
import os, sys, time
if "serve" in sys.orig_argv:
    os.unlink = lambda *x, real=os.unlink, **y: time.sleep(0.3) or real(*x, **y)
"""


@case("promise")
def disk_that_is_removing_an_old_version_is_not_stuck():
    """A disk that is removing an old version slowly, but never stops, goes on answering. It is a
    tmpfs, which has no counters in the kernel, and a few slow removals stand in for many."""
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
sk.init_store("store")
with sk.Mesh(1, store="store", on_failure="recover") as mesh:
    print(mesh.workers[0].pid, flush=True)
    sk.save(sk.apply_gufunc(slowly, "(i)->(i)", sk.full((2, 9), 7.0), output_dtypes=float), "x")
"""


@case("promise")
def save_that_began_later_wins_though_the_earlier_one_recovers():
    """A save that has to start again keeps its place, so one that began after it still wins."""
    go_among_probes()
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


@case("crash")
def names_and_keys_may_be_numpys_strings():
    """Names and keys may be of any subclass of `str`, on every kind of store."""
    keys = np.array(["control", "warm"])
    with sk.Mesh(2, machines=2, store=begun("store")):
        sk.save({key: sk.ones(3) for key in keys}, "runs")
        sk.save(sk.ones(3), keys[0])
        assert list(sk.load("runs")) == list(keys)


@case("promise", seconds=180)
def pauses_while_chunks_are_written_fail_no_save():
    """In a store of two machines, one pauses for 10 s each time that the workers begin to write."""
    from skerry.io.store.saving import StagedWrite

    def begin_and_pause(*arguments, real=StagedWrite.begin):
        real(*arguments)
        (server := servers.running["b"]).send_signal(signal.SIGSTOP)
        threading.Timer(10, server.send_signal, [signal.SIGCONT]).start()

    with Servers(repair_after=600, a=1, b=2) as servers:
        servers.start("ab")
        with sk.Mesh(2, store=servers.url("a"), deadline=60):
            StagedWrite.begin = begin_and_pause
            sk.save(sk.zeros(3), "x")
            assert float(sk.load("x").sum()) == 0


@case("hang", measured=True)
def save_is_refused_in_time_if_one_of_two_disks_stays_silent():
    """Waiting for a disk that may only have paused does not put the error off beyond 30 s."""
    from skerry.io.store.saving import StagedWrite

    def begin_and_pause(*arguments, real=StagedWrite.begin):
        real(*arguments)
        servers.running["b"].send_signal(signal.SIGSTOP)

    with Servers(repair_after=600, a=1, b=2) as servers:
        servers.start("ab")
        with sk.Mesh(2, store=servers.url("a")):
            sk.save(sk.ones(3), "x")
            StagedWrite.begin = begin_and_pause
            for _ in "during", "before":
                began = time.monotonic()
                with contextlib.suppress(sk.StoreError):
                    sk.save(sk.zeros(3), "x")
                    raise AssertionError("it was saved on one disk")
                assert (took := time.monotonic() - began) < 30, f"it took {took:.0f} s"
            servers.running["b"].send_signal(signal.SIGCONT)
            assert float(sk.load("x").sum()) == 3


def pause_once_a_save_has_begun(servers, names, then=bool):
    from skerry.io.store.saving import StagedWrite

    def begin_and_pause(*arguments, real=StagedWrite.begin):
        real(*arguments)
        StagedWrite.begin = real
        signal_to(servers, names, signal.SIGSTOP)
        then()

    StagedWrite.begin = begin_and_pause


def signal_to(servers, names, number):
    for name in names:
        servers.running[name].send_signal(number)


@contextlib.contextmanager
def refused_within_30_s(began):
    """`began` has the time of the fault by the end."""
    with contextlib.suppress(sk.StoreError):
        yield
        raise AssertionError("it was not refused")
    assert (took := time.monotonic() - began[0]) < 30, f"it took {took:.0f} s"


@case("hang", measured=True)
def large_mesh_hears_in_time_that_its_save_lacks_disks():
    """The time that workers have waited for two disks of three is not waited again."""
    from skerry.io.store import saving

    saving.Disks = lambda *x, real=saving.Disks, **y: real(*x, **y | {"crowd": 512})
    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        with refused_within_30_s(began := []), sk.Mesh(2, store=servers.url("a")):
            pause_once_a_save_has_begun(servers, "bc", lambda: began.append(time.monotonic()))
            sk.save(sk.ones((8, 2**17)), "x")


@case("hang", measured=True)
def large_mesh_hears_in_time_that_its_load_lacks_disks():
    """The workers' waits for one silent disk after another do not add up."""
    from skerry.io.store.locations import Store

    def pause_and_find(*arguments, real=Store.source):
        signal_to(servers, "abc", signal.SIGSTOP)
        began.append(time.monotonic())
        source = real(*arguments)
        return source._replace(disks=source.disks._replace(crowd=512))

    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        save("x", np.ones((16, 2**17)), servers.url("a"))
        Store.source = pause_and_find
        with sk.Mesh(2, store=servers.url("a"), shard_above=0):
            with refused_within_30_s(began := []):
                float(sk.load("x").sum())
            signal_to(servers, "abc", signal.SIGCONT)


@case("promise")
def pause_of_every_disk_under_the_deadline_fails_no_save():
    """A save waits for a store of three machines that all pause while its chunks are written."""
    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        with sk.Mesh(2, store=servers.url("a"), deadline=60):
            waking = threading.Timer(12, signal_to, [servers, "abc", signal.SIGCONT])
            pause_once_a_save_has_begun(servers, "abc", waking.start)
            sk.save(sk.ones((8, 2**17)), "x")
            assert float(sk.load("x").mean()) == 1


@case("hang", measured=True)
def interrupted_save_does_not_sit_out_a_pause():
    """Ctrl-C frees the driver and the workers, however long a save would wait for its disk."""
    with Servers(repair_after=600, a=1, b=2) as servers:
        servers.start("ab")
        with sk.Mesh(2, store=servers.url("a"), deadline=70):
            signal.signal(signal.SIGINT, signal.default_int_handler)
            interrupt = threading.Timer(3, os.kill, [os.getpid(), signal.SIGINT])
            pause_once_a_save_has_begun(servers, "b", interrupt.start)
            began = time.monotonic()
            with contextlib.suppress(KeyboardInterrupt):
                sk.save(sk.ones((8, 2**17)), "x")
            assert float(sk.arange(5).sum()) == 10
            assert (took := time.monotonic() - began) < 30, f"it took {took:.0f} s"


BAD_SECTORS = """
import errno, os
from skerry.io.store.disks.volume import Folder
def read(folder, key, into=None, real=Folder.read):
    # A file with the sticky bit has a bad sector. A new file in its place has none.
    if os.stat(folder._root / key).st_mode & 0o1000:
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return real(folder, key, into)
Folder.read = read
"""


def spoil_the_record_in(folder):
    (record,) = (x for x in Path(folder, "records").iterdir() if x.name != "roster")
    record.chmod(0o1600)
    return record


@case("promise")
def record_on_a_bad_sector_is_mended_from_the_other_disks():
    customise(BAD_SECTORS)
    with Servers(a=1, b=2, c=3) as servers:
        servers.start("abc")
        save("x", field(0), url := servers.url("abc"))
        record = spoil_the_record_in("a")
        assert not command("repair", url).returncode and not command("verify", url).returncode
        assert not record.stat().st_mode & 0o1000


def pass_an_error_beside_a_stale_disk(spoilt, away, *options, is_emptied=False):
    customise(BAD_SECTORS)
    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        save("x", field(0), url := servers.url("abc"))
        servers.stop("c")
        save("x", field(1), url)
        servers.stop(away)
        records = list(map(spoil_the_record_in, spoilt))
        if is_emptied:
            shutil.rmtree(away)
        servers.start("c" + away * is_emptied)
        repair = command("repair", url, *options)
        for record in records:
            record.chmod(0o600)
        servers.start("" if is_emptied else away)
        assert np.array_equal(load("x", url), field(1))
        assert repair.returncode and "may be an earlier save's" in repair.stderr


@case("lost")
def error_in_a_record_brings_back_no_earlier_save_while_a_disk_is_away():
    pass_an_error_beside_a_stale_disk(spoilt="a", away="b")


@case("lost")
def errors_in_two_records_bring_back_no_earlier_save():
    pass_an_error_beside_a_stale_disk(spoilt="ab", away="")


@case("lost")
def error_in_a_record_brings_back_no_earlier_save_as_a_disk_is_forgotten():
    pass_an_error_beside_a_stale_disk("a", "b", "--forget=b")


@case("lost")
def error_in_a_record_brings_back_no_earlier_save_as_a_disk_is_refilled():
    pass_an_error_beside_a_stale_disk(spoilt="a", away="b", is_emptied=True)


@case("wrong")
def a_place_in_line_does_not_hide_that_a_record_is_damaged():
    """The servers are between two passes of their repair."""
    from skerry.io.store.standalone import Standalone

    customise("from skerry.io.store import repair; repair.Scrubber._run = lambda _: None")
    with Servers(a=1, b=2) as servers:
        servers.start("ab")
        save("x", field(0), url := servers.url("ab"))
        damage_record("a")
        with contextlib.closing(Standalone(url)) as store, store.catalog() as catalog:
            assert catalog.take_place("x")  # as a resumed job does
        servers.stop("b")
        assert "nothing is saved" not in command("verify", url).stderr


CRASHES_AT_A_PROPOSAL = """
import errno, os, sys
from skerry.io.store.protocol.voter import Voter
def fail(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
if "--name=b" in sys.orig_argv:
    Voter.propose = lambda *_: os._exit(1)
if "--name=c" in sys.orig_argv:
    Voter._put = fail
"""


@case("promise")
def one_of_a_pair_loads_if_the_other_crashes_as_they_take_in_a_full_disk():
    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("ab", among="ab")
        save("x", field(0), url := servers.url("ab"))
        servers.stop("ab")
        customise(CRASHES_AT_A_PROPOSAL)
        servers.start("a")
        servers.start("cb")
        servers.running["b"].wait(60)
        assert until(lambda: b'"next":[' in Path("a/records/roster").read_bytes(), 60)
        assert np.array_equal(load("x", url), field(0))


@case("promise")
def record_on_a_bad_sector_hides_no_other_name_in_a_folder():
    save("x", field(0), url := Path("store").absolute().as_uri())
    spoil_the_record_in("store/.skerry")
    with sk.Mesh(1, store=begun(url)):
        sk.save(sk.ones(3), "sound")
    customise(BAD_SECTORS)
    assert "sound" in command("ls", url).stdout


@case("lost")
def error_that_passes_costs_a_folder_nothing_whatever_was_run_meanwhile():
    save("x", field(0), url := Path("store").absolute().as_uri())
    record = spoil_the_record_in("store/.skerry")
    customise(BAD_SECTORS)
    for done in command("verify", url), command("repair", url):
        assert done.returncode and f"error in records/{record.name}" in done.stdout
    assert command("rm", "--force", url, "x").returncode
    record.chmod(0o600)
    assert np.array_equal(load("x", url), field(0))


def with_two_addresses():
    """This process gets a network of its own, in which it is both 10.9.0.1 and 10.9.0.2."""
    if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        raise Skipped("it needs root, for network namespaces")
    commands = "link set lo up\naddr add 10.9.0.1/32 dev lo\naddr add 10.9.0.2/32 dev lo"
    subprocess.run(["ip", "-b", "-"], input=commands.encode(), check=True)
    own_secret()


@case("lost")
def machine_that_is_listed_under_two_addresses_is_refused():
    """It would be given both copies of some chunks. A store that is all on it may start."""
    with_two_addresses()
    with Servers(a=1, b=1, c=1) as servers:
        servers.entries = {name: f"{name}=10.9.0.{k + 1}:7390" for k, name in enumerate("abc")}
        assert not servers.start("a") and "same machine" in Path("a.log").read_text()
        assert servers.start("b", among="ab")


@case("lost")
def nodes_of_one_machine_must_share_its_address():
    """Or they would be given both copies of some chunks."""

    def is_taken(number, port, head="--head=10.9.0.9:7400"):
        words = f"--data={port}", f"--interface=10.9.0.{number}", f"--ports={port}-{port + 99}"
        with (log := Path(f"{port}.log")).open("w") as file:
            node = subprocess.Popen([*SKERRY, "node", head, *words], stderr=file)
        stack.callback(node.wait)
        stack.callback(node.terminate)
        assert until(lambda: node.poll() is not None or "waiting" in log.read_text(), 60)
        return node.poll() is None

    if not find_spec("ray"):
        raise Skipped("it needs Ray")
    with_two_addresses()
    with contextlib.ExitStack() as stack:
        assert is_taken(1, 7400) and is_taken(1, 7500) and not is_taken(2, 7600)
        assert "--interface 10.9.0.1" in Path("7600.log").read_text()


@contextlib.contextmanager
def mounted(folder="real", at="scratch"):
    for path in folder, at:
        os.makedirs(path, exist_ok=True)
    if subprocess.run(["mount", "--bind", folder, at]).returncode:
        raise Skipped("it needs the right to mount a folder")
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", at])


def is_refused(action, *arguments):
    try:
        action(*arguments)
    except sk.StoreError as error:
        return not isinstance(error, FileNotFoundError)
    return False


@case("lost")
def unmounted_store_is_not_taken_for_a_new_one():
    """Nor is a store that another job has begun under the mount point taken for it."""
    for machines in 1, 2:
        store = f"scratch/ann/{machines}"
        with contextlib.ExitStack() as stack:
            with mounted():
                os.makedirs("scratch/ann/notes", exist_ok=True)
                mesh = stack.enter_context(sk.Mesh(2, machines=machines, store=begun(store)))
                sk.save(sk.asarray(field(0)), "x")
                unread = sk.load("x")
            mesh._store.deadline = 0.5
            assert is_refused(sk.load, "x") and is_refused(unread.to_numpy)
            assert is_refused(sk.save, sk.ones(3), "x")
            shutil.rmtree("scratch/ann", ignore_errors=True)
            os.makedirs("scratch/ann/notes")
            with mock.patch.dict(os.environ, XDG_STATE_HOME=os.path.abspath("a-colleagues")):
                save("other", field(1), store, machines)
            assert is_refused(sk.load, "x") and is_refused(sk.save, sk.ones(3), "x")
            with mounted():
                assert np.array_equal(sk.load("x").to_numpy(), field(0))
                assert np.array_equal(unread.to_numpy(), field(0))


@case("wrong")
def store_that_is_opened_while_unmounted_is_not_called_empty():
    """P4: "Once `save` has returned, every later load [...] never says that nothing is saved"."""
    for machines in 1, 2:
        with mounted():
            os.makedirs("scratch/ann/notes", exist_ok=True)
            save("x", field(0), store := f"scratch/ann/{machines}", machines)
        assert is_refused(load, "x", store, machines)
        assert is_refused(save, "x", field(1), store, machines) and not os.listdir("scratch")


@case("wrong")
def first_save_under_an_empty_mount_point_is_not_hidden_by_the_mount():
    """P4."""
    with mounted():
        save("x", field(0), "scratch/saves")
    latest = field(0 if is_refused(save, "x", field(1), "scratch/saves") else 1)
    with mounted():
        assert np.array_equal(load("x", "scratch/saves"), latest)


@case("wrong")
def a_missing_mount_is_noticed_under_another_name_for_the_store():
    os.symlink("scratch", "link")
    for first, second in ("link/a", "scratch/a"), ("scratch/b", "link/b"):
        with mounted():
            save("x", field(0), first)
        assert is_refused(save, "x", field(1), second)


@case("wrong")
def a_mount_that_hides_a_save_is_reported_until_its_store_is_chosen():
    for machines in 1, 2:
        store = f"scratch/{machines}"
        os.makedirs("real/notes", exist_ok=True), os.makedirs("scratch/notes", exist_ok=True)
        save("x", field(0), f"real/{machines}", machines)
        save("x", field(1), store, machines)
        with mounted():
            assert is_refused(load, "x", store, machines)
            assert is_refused(save, "y", field(1), store, machines)
            command("init", store)
            assert np.array_equal(load("x", store, machines), field(0))
            shutil.rmtree(store)  # One that is only deleted needs no such step.
            save("x", field(2), store, machines)


@case("lost")
def store_of_several_disks_outlives_every_roster():
    """Every record and every chunk is still there, so the save could be found."""
    save("x", field(0), "saves", machines=2)
    for disk in "machine-0", "machine-1":
        Path("saves", disk, "records/roster").unlink()
    command("repair", "saves")
    assert np.array_equal(load("x", "saves", machines=2), field(0))


@case("promise", seconds=90)
def explaining_a_load_does_not_make_a_lost_roster_again():
    """P42. A real load would."""
    save("x", field(0), store := Path("saves").absolute())
    (membership := store / ".skerry/records/roster").unlink()
    Path("job.py").write_text(
        f"import skerry as sk\nwith sk.Mesh(2, store={str(store)!r}):\n    sk.load('x') + 1\n"
    )
    subprocess.run([*SKERRY, "explain", "job.py", "--mesh", "2"], check=True, timeout=60)
    assert not membership.exists(), "the explanation wrote a membership"


@case("promise", seconds=120, measured=True, long=True)
def a_bucket_that_falls_silent_just_after_a_commit_is_waited_for_only_once():
    """P51. Clearing up must hear of the timeout that the look at the membership's age has met."""
    from skerry.io.store.disks.bucket import Bucket
    from tests.io.formats.cases_files import s3_server

    age, paused_at = Bucket.age, []

    def pause_and_ask(bucket, key):
        if key == "records/roster" and not paused_at:
            server.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, server.pid, os.WSTOPPED)
            paused_at.append(time.monotonic())
        return age(bucket, key)

    with s3_server() as (server, _), sk.Mesh(1, store="s3://ocean/lab"):
        sk.save(sk.zeros(3), "x")
        Bucket.age = pause_and_ask
        sk.save(sk.ones(3), "x")
        waited = time.monotonic() - paused_at[0]
        server.send_signal(signal.SIGCONT)
        assert float(sk.load("x").sum()) == 3
    assert waited < 30, f"the save returned {waited:.0f} s after its bucket fell silent"


@case("promise", seconds=60)
def a_reader_passes_over_a_silent_disk_though_the_other_was_once_slow():
    """Both were then asked last, in their usual order, and no third request is hedged."""
    from skerry.io.store.disks.hedged_client import HEDGES, hedged_client_for
    from skerry.io.store.disks.link import DiskAddress

    def read(seconds):
        def request(disk):
            if disk == "silent":
                time.sleep(rpc.SILENCE)
                timeouts.append(disk)
                raise TimeoutError
            time.sleep(seconds)

        assert "sound" in hedged_client.race(["silent", "sound"], request, 1, "load").results

    hedged_client = hedged_client_for(
        tuple(DiskAddress(x, x) for x in ("silent", "sound")), None, "get"
    )
    timeouts = []
    with ThreadPoolExecutor(HEDGES) as threads:  # as a worker's two threads do
        list(threads.map(read, [1] * HEDGES))
    read(0)
    assert not timeouts, "it waited for the silent disk to time out"


@case("promise", seconds=90, measured=True)
def save_that_began_a_moment_later_wins_though_the_earlier_one_waits():
    """The earlier one took its place only once it had waited for a quarter of a second."""
    hold, store = probes_in() / "hold", f"file://{Path('store').absolute()}"

    def slow(block):
        while block.size and block.flat[0] == 1.5 and hold.exists():
            sum(range(1000))
        return block

    with sk.Mesh(1, store=begun(store)) as later, sk.Mesh(1, store=store):
        sk.save(small := sk.full(3, 2.0, device=later), "result")
        hold.touch()
        x = sk.apply_gufunc(slow, "(i)->(i)", sk.full((1000, 1000), 1.5), output_dtypes=float)
        diagnostic = x.max(axis=1)  # noqa: F841
        (earlier := threading.Thread(target=sk.save, args=(x, "result"))).start()
        try:
            time.sleep(0.05)
            sk.save(small, "result")
            time.sleep(1)
        finally:
            hold.unlink()
            earlier.join()
        assert sk.load("result", device=later).shape == (3,)


@case("wrong")
def host_in_a_files_url_is_not_taken_for_a_folder():
    with contextlib.suppress(ValueError), sk.Mesh(1, store=f"file://node1{Path.cwd()}/lab"):
        sk.save(sk.ones(3), "x")
    assert not Path("node1").exists()


if __name__ == "__main__":
    main()
