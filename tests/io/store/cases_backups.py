"""Backups, damaged records and pins."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import warnings
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from skerry.system.linux import birth_of
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.ports import free_ports
from tests.support.scenes.mishaps import (
    mounted,
    noise,
    running,
    save_over_from_another_script,
    script,
    until,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")

SKERRY = [sys.executable, "-m", "skerry"]


def store(*words):
    """Run `skerry store ...`, and give its exit status and all that it printed."""
    done = subprocess.run([*SKERRY, "store", *words], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def loaded(name):
    """The array, or the store's error."""
    try:
        return sk.load(name).to_numpy()
    except sk.StoreError as error:
        return error


def rsync(*words):
    if not shutil.which("rsync"):
        raise Skipped("it needs rsync")
    return ["rsync", "-a", *words]


class Servers(contextlib.AbstractContextManager):
    """A served store. A loopback address and a folder stand in for each machine."""

    def __init__(self, names, repair_after=60):
        os.makedirs("home/.skerry", mode=0o700)
        os.environ["HOME"] = os.path.abspath("home")
        Path("home/.skerry/secret").touch(0o600)
        Path("home/.skerry/secret").write_text(os.urandom(32).hex())
        port = free_ports(1)
        self.places = {name: (f"127.0.0.{2 + k}", port) for k, name in enumerate(names)}
        self.disks = ",".join(f"{name}={host}:{port}" for name, (host, _) in self.places.items())
        self.url, self.processes, self.repair_after = f"disks://{self.disks}", {}, repair_after

    def __enter__(self):
        self.start(*self.places)
        status, said = store("init", self.url)
        assert not status, said
        return self

    def start(self, *names):
        for name in names:
            words = f"--disks={self.disks} --name={name} --data={name}".split()
            words.append(f"--repair-after={self.repair_after}")
            self.processes[name] = subprocess.Popen([*SKERRY, "store", "serve", *words])
        for name in names:
            until(lambda: self._listens(name))

    def _listens(self, name):
        with socket.socket() as sock:
            return not sock.connect_ex(self.places[name])

    def stop(self, *names):
        for process in map(self.processes.pop, names):
            process.kill()
            process.wait()

    def __exit__(self, *_):
        self.stop(*self.processes)


@contextlib.contextmanager
def failing_once(folder, process):
    """That process's next listing of the folder gives an input/output error."""
    if not shutil.which("strace"):
        raise Skipped("it needs strace")

    def let_go():
        while tracer.poll() is None and not os.path.getsize("trace"):
            time.sleep(0.01)
        time.sleep(0.2)
        tracer.kill()

    Path("trace").write_text("")
    words = "strace -f -qq -o trace -e getdents64 -e inject=getdents64:error=EIO:delay_exit=2s"
    with running(*words.split(), "-P", os.path.abspath(folder), f"-p{process.pid}") as tracer:
        threading.Thread(target=let_go).start()
        time.sleep(1)
        yield


def put_in_doubt(servers):
    """Disk a has a damaged record, b is empty, and c has missed a save."""
    sk.save(sk.full(1000, 1), "state", copies=3)
    servers.stop("c")
    sk.save(sk.full(1000, 2), "state")
    servers.stop("b")
    shutil.rmtree("b")
    (record,) = [x for x in Path("a/records").iterdir() if '"state"' in x.read_text()]
    record.write_text(record.read_text().replace("state", "stale"))
    servers.start("b", "c")


def suspended_save(stack, value):
    """Another script, which is stopped once its save of "state" has begun to write."""
    code = f"""if True:
        import skerry as sk
        with sk.Mesh(2, store="saves"):
            sk.save({{f"v{{k}}": sk.full((600, 100), {value}) for k in range(60)}}, "state")
        """
    known = set(Path("saves/.skerry").glob("versions/*"))
    process = stack.enter_context(script(code))
    until(lambda: set(Path("saves/.skerry").glob("versions/*")) - known)
    process.send_signal(signal.SIGSTOP)
    return process


def clear_away_silent_saves():
    time.sleep(6)
    store("repair", "./saves")


def save_twice_around(copy):
    """The two saves commit within one second of the clock. It gives the second's value."""
    sk.save(sk.zeros(1000), "state")
    for value in range(2, 60, 2):
        time.sleep(1.02 - time.time() % 1)
        second = int(time.time())
        sk.save(sk.full(1000, value - 1), "state")
        subprocess.run(copy, check=True)
        time.sleep(0 if TRIGGER else 1.1)
        sk.save(sk.full(1000, value), "state")
        if int(time.time()) == second or not TRIGGER:
            break
    return value


@case("promise")
def backup_passes_its_check_once_both_lines_are_repeated():
    """saving.md, "Backing up", and P50. The first run copies a job's pin, and the job saves over
    that version before its chunks are reached. A reader of the copy itself must still count."""
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.asarray(noise(2000)), "state")
        held = sk.load("state")
        assert not store("verify", "./saves")[0]
        subprocess.run(rsync(*["--exclude=data/c*"] * TRIGGER, "saves/", "backup/"), check=True)
        sk.save(sk.asarray(held.to_numpy() + 1), "state")
        del held
        until(lambda: len(os.listdir("saves/.skerry/versions")) == 1)
    subprocess.run(rsync("saves/", "backup/"), check=True)
    status, said = store("verify", "./backup")
    assert not status and "LOST" not in said, said
    os.rename("saves", "aside")
    os.rename("backup", "saves")
    with sk.Mesh(2, store="saves"):
        held = sk.load("state")
        chunks = list(Path("saves/state").resolve().glob("data/c*"))
        save_over_from_another_script()
        for chunk in chunks:
            chunk.unlink()
        status, said = store("verify", "./saves")
        assert status and "LOST" in said, (said, held.shape)


@case("promise")
def verify_tells_of_a_live_readers_loss_after_a_chmod():
    """P50. The store's own pin passed for one that had been copied."""
    if not birth_of("."):
        raise Skipped("it needs a file system that says when a file was made")
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.asarray(noise(2000)), "state")
        held = sk.load("state")
        chunk = next(Path("saves/state").resolve().glob("data/c*"))
        save_over_from_another_script()
        chunk.unlink()
        if TRIGGER:
            subprocess.run(["chmod", "-R", "g+rX", "saves"])
        status, said = store("verify", "./saves")
        assert status and "LOST" in said, (said, held.shape)


@case("lost")
def opening_a_backup_clears_away_its_only_whole_version():
    """A store is backed up by `rsync -a`, which deletes nothing. Its disk dies during the second
    night's run. The backup still has the first night's version, whole, until a mesh opens it.

    P208, P210, and P85: after a `StoreError` every earlier save is still there. It takes an
    ordinary fault. Any slow copy of a store that is being saved to can be in the same state.

    Expected: the older version loads, or at least stays on the disk, where Zarr can read it. Got:
    the load raises, and the background repair has deleted that version, with no message.

    Cause: `tidy` in io/store/repair.py and `Retention.collect` remove every version that the record
    does not name, without looking whether the one that it names is whole. Look at each other way in
    which versions are cleared away.
    """
    old, new = noise(2000, 500), noise(2000, 500, seed=1)
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.asarray(old), "state")
        subprocess.run(rsync("saves/", "backup/"), check=True)
        time.sleep(1.1)
        sk.save(sk.asarray(new), "state")
    with running(*rsync("--bwlimit=2m", "saves/", "backup/")) as copying:
        if TRIGGER:
            until(lambda: any(Path("backup/.skerry").glob("versions/*/data/.c.*")))
            copying.terminate()
        copying.wait()
    time.sleep(1)
    with sk.Mesh(2, store="backup"):
        found = [loaded("state")]
    for header in Path("backup").rglob("data/zarr.json"):
        found.append(zarr.open_array(header.parent, mode="r")[...])
    assert any(np.array_equal(x, y) for x in found for y in (old, new)), "no version is whole"


@case("lost")
def last_rsync_of_a_stopped_store_misses_a_commit():
    """A store is moved in the usual way: `rsync -a --delete` while jobs run, and again once they
    have ended. Both exit with 0, and the copy has lost the name.

    P208, P4. It takes no fault, but is rare: the first pass must copy a record within the second in
    which that is last written. Every save writes its record twice, as it begins and as it commits.

    Expected: the last save. Got: the older record beside the newer version. The load raises, and
    the mesh's repair clears that version away as abandoned. No later `rsync` mends the copy.

    Cause: rsync goes by size, and by time in whole seconds. `StoredDocuments.put` in
    io/store/disks/documents.py gives a new record the old one's name, its size and perhaps its
    second. No page says to pass `--checksum`. The membership is rewritten in the same way.
    """
    copy = rsync("--delete", "saves/", "moved/")
    with sk.Mesh(2, store=begun("saves")):
        last = save_twice_around(copy)
    subprocess.run(copy, check=True)
    with sk.Mesh(2, store="moved"):
        assert int(sk.load("state")[0]) == last


@case("lost")
def abandoned_save_lets_an_earlier_one_replace_a_later():
    """Three saves of one name begin in turn. The second is killed, and cleared away. The first then
    commits, and after it the third, which began last and returned last, and is not what loads.

    P45, P4. It is rare: a save that is held up, a killed one, and a third, all of one name.

    Expected: the third. Got: the first, and no error in any script.

    Cause: `reserve_again` in io/store/protocol/records.py takes a fresh commit ID, above every
    other, once a later save has been abandoned. It does not look whether `reserved` shows a running
    one. Every save that has taken its place before it is written comes that way.
    """
    store("init", "./saves")
    with contextlib.ExitStack() as stack:
        first = suspended_save(stack, 1)
        if TRIGGER:
            suspended_save(stack, 2).kill()
        clear_away_silent_saves()
        for saver in first, suspended_save(stack, 3):
            saver.send_signal(signal.SIGCONT)
            saver.wait()
        assert not saver.returncode
    with sk.Mesh(1, store=begun("saves")):
        assert (found := int(sk.load("state")["v0"][0, 0])) == 3, f"save {found} has won"


@case("lost")
def one_failed_listing_lets_an_older_save_replace_a_damaged_record():
    """A name is rightly refused, as its only current record is damaged. One listing of that disk
    fails during a save of another name, and from then on the older version loads.

    P92, P4. It is rare: a disk that missed the save, an emptied one, the damaged record, and one
    passing error. A pause in its place does no harm.

    Expected: the later version, or `StoreError`. Got: the earlier, with no error.

    Cause: `_need_no_doubts` in io/store/access.py takes a census with no quorum for one with no
    doubts. The disk answers the change of membership that follows, which writes over the record.
    """
    with Servers("abc") as servers, sk.Mesh(1, store=servers.url):
        put_in_doubt(servers)
        for _ in range(5):
            fault = failing_once("a/records" if TRIGGER else "elsewhere", servers.processes["a"])
            with fault, contextlib.suppress(sk.StoreError):
                sk.save(sk.ones(5), "other")
            found = loaded("state")
            assert isinstance(found, sk.StoreError) or found[0] == 2, f"save {found[0]} loads"


@case("wrong")
def verify_passes_a_header_by_which_zarr_reads_zeros():
    """P52, P50, P210. It is rare: one flipped bit in a saved array's `zarr.json`, which turns the
    separator of its keys from "." to "/".

    Expected: `repair` writes it again, or `verify` exits with 1. Got: both say "ok", and xarray
    reads zeros from `<store>/<name>`. `sk.load` is right.

    Cause: `is_header_of` in io/store/format/schema.py compares only the shape, the chunks and the
    dtype, and nothing else that decides what Zarr reads.
    """
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.asarray(saved := noise(600, 100)), "state")
    if TRIGGER:
        header = Path("saves/state/data/zarr.json")
        header.write_text(header.read_text().replace('"."', '"/"'))
    store("repair", "./saves")
    if not store("verify", "./saves")[0]:
        found = xr.open_zarr("saves/state", consolidated=False)["data"].values
        assert np.array_equal(found, saved), f"it is ok, and holds {np.unique(found)}"


@case("wrong")
def save_takes_over_the_link_of_a_store_within_its_folder():
    """A lab's store is `lab`, and a member's is `lab/ann`. A save of "ann/result" in the first
    makes `lab/ann/result` lead to its own array, and no longer to that member's "result".

    P52. It takes no fault, but is rare: one store within another, and a name that meets it.

    Expected: the inner store's array. Got: the outer's, while `verify` of the inner says "ok".

    Cause: `Folder._link` in io/store/disks/volume.py takes any link with ".skerry/versions/" in its
    text for its own. It does so for every change to a link.
    """
    os.makedirs("lab/notes")
    with sk.Mesh(2, store=begun("lab/ann")):
        sk.save(sk.full(10, 1), "result")
    with sk.Mesh(2, store=begun("lab")), contextlib.suppress(sk.StoreError):
        sk.save(sk.full(10, 2), "ann/result" if TRIGGER else "bob/result")
    assert zarr.open_group("lab/ann/result", mode="r")["data"][0] == 1, "it is the outer store's"


@case("wrong")
def save_takes_over_the_link_of_the_store_around_it():
    """P52. The same the other way round: the outer store's link ends as the inner's would."""
    with sk.Mesh(2, store=begun("lab")):
        sk.save(sk.full(10, 1), "ann/result")
    with sk.Mesh(2, store=begun("lab/ann")), contextlib.suppress(sk.StoreError):
        sk.save(sk.full(10, 2), "result" if TRIGGER else "other")
    assert zarr.open_group("lab/ann/result", mode="r")["data"][0] == 1, "it is the inner store's"


@case("wrong")
def restored_disk_gives_a_mesh_an_older_version_than_it_has_saved():
    """K4. One of two disks is put back from a backup, and its server is the first to start.

    P4, P92. It is rare: the other must be away at the load. Expected: the later save, or
    `StoreError`. Got: the earlier. saving.md says that this cannot be told, but here the mesh that
    loads has itself made the later save.

    Cause: `Lookup.find` in io/store/lookup.py believes one disk of two, and the `Store` keeps no
    note of the highest commit ID that it has seen for a name.
    """
    with Servers("ab") as servers, sk.Mesh(2, store=servers.url):
        sk.save(sk.full(1000, 1), "state")
        subprocess.run(["cp", "-a", "a", "backup"])
        sk.save(sk.full(1000, 2), "state")
        servers.stop("a", "b")
        if TRIGGER:
            shutil.rmtree("a")
            os.rename("backup", "a")
        servers.start("a")
        found = loaded("state")
    assert isinstance(found, sk.StoreError) or found[0] == 2, f"save {found[0]} loads"


@case("promise")
def verify_passes_three_copies_with_two_manifests():
    """P141, P110, P50. It is rare: one disk has lost a manifest, and no repair has run since.

    Expected: `verify` exits with 1, or the save outlives any two machines. Got: "ok", and then
    LOST.

    Cause: `Lookup.record_risk` in io/store/lookup.py asks for the store's `copies`, which is 2, and
    not the version's. It does so for the record too.
    """
    with sk.Mesh(3, machines=3, store=begun("saves")):
        sk.save(sk.asarray(saved := noise(600, 100)), "state", copies=3)
    if TRIGGER:
        shutil.rmtree("saves/machine-2/manifests")
        if store("verify", "./saves")[0]:
            return
    for lost in 0, 1:
        shutil.rmtree(f"saves/machine-{lost}")
        os.mkdir(f"saves/machine-{lost + 3}")
    store("repair", "./saves", "--forget=machine-0", "--forget=machine-1")
    with sk.Mesh(3, machines=3, store="saves"):
        assert np.array_equal(sk.load("state").to_numpy(), saved)


@case("promise")
def pin_that_one_voter_took_does_not_keep_its_version():
    """P46. It is rare: two disks of three are read-only at the load, and the third is away when the
    name is saved over, before the pin's next renewal.

    Expected: the loaded version, or a refusal by `load`. Got: `StoreError` at the read.

    Cause: in io/store/retention.py, `pin` is content with one taker, and `pinned` with the answers
    of any that would meet a majority.
    """
    with Servers("abc") as servers, sk.Mesh(3, store=servers.url):
        sk.save(sk.asarray(old := noise(3000, 1000)), "state")
        with contextlib.ExitStack() as stack:
            for disk in "ab" if TRIGGER else "a":
                stack.enter_context(mounted(disk, "--bind", "-o", "ro", disk))
            try:
                x = sk.load("state")
            except sk.StoreError:
                assert TRIGGER
                return
            servers.stop("c")
        with sk.Mesh(1, store=servers.url):
            sk.save(sk.ones(9), "state")
        servers.start("c")
        assert np.array_equal(x.to_numpy(), old)


@case("promise")
def array_from_a_read_only_store_goes_when_it_is_saved_over():
    """K7. P46. It takes plain use: a colleague may only read the store, and its owner saves again.

    Expected: the loaded version, as `load` could read at once what it cannot pin. Got:
    `StoreError`.

    Cause: `Holder.pin` in io/store/pins.py goes on with no pin, and the load stays lazy.
    """
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.asarray(old := noise(2000, 500)), "state")
    view = mounted("view", "--bind", "-o", "ro" if TRIGGER else "rw", "saves")
    with view, sk.Mesh(2, store="view"):
        x = sk.load("state")
        save_over_from_another_script()
        assert np.array_equal(x.to_numpy(), old)


if __name__ == "__main__":
    main()
