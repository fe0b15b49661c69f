"""Which store a path names: missing mounts, copies, racks and full drives."""

import contextlib
import os
import shutil
import subprocess
import time
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.ports import free_ports
from tests.support.scenes.stores import (
    SKERRY,
    Servers,
    as_root,
    at_home,
    chunk_files,
    drive_at,
    gives,
    loaded,
    mounted,
    noise,
    saves,
    script,
    state,
    store,
    until,
    voters,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


def small_drive(folder, size="8m"):
    return mounted(folder, "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs")


def fill(folder):
    """As another program's log would."""
    with open(f"{folder}/log", "ab", buffering=0) as log, contextlib.suppress(OSError):
        while True:
            log.write(bytes(4096))


@contextlib.contextmanager
def up(data):
    """`skerry up`. It gives the address, or None if that refused to start."""
    command = [*SKERRY, "up", f"--data={data}", f"--port={free_ports(400)}", "--cores=2"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        yield next((line.split('"')[1] for line in process.stdout if "cluster=" in line), None)
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def bucket():
    """A local imitation of S3, with a bucket called "lab"."""
    import urllib.request

    endpoint = f"http://127.0.0.1:{(port := free_ports(1))}"
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ENDPOINT=endpoint, AWS_REGION="us-east-1")
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")

    def is_made():
        with contextlib.suppress(OSError):
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return direct.open(urllib.request.Request(f"{endpoint}/lab", method="PUT"))

    with script("from moto.server import main; main()", "-H", "127.0.0.1", "-p", port):
        until(is_made)
        yield


def slurm_topology():
    """A `topology.conf`, and an `scontrol` that has a and b in one rack, c and d, and e and f.

    While there is a file called "controller-down", it fails as the real one does.
    """
    os.mkdir("slurm")
    Path("slurm/topology.conf").touch()
    Path("slurm/scontrol").touch(0o755)
    Path("slurm/scontrol").write_text(
        f"""#!/bin/sh
if [ -e "{os.getcwd()}/controller-down" ]; then
    echo "slurm_load_topo error: Unable to contact slurm controller (connect failure)" >&2; exit 1
fi
case $3 in a|b) rack=r1;; c|d) rack=r2;; *) rack=r3;; esac
echo "SwitchName=$rack Level=0 LinkSpeed=1 Nodes=$3"
"""
    )
    os.environ["SLURM_CONF"] = os.path.abspath("slurm/slurm.conf")
    os.environ["PATH"] = f"{os.path.abspath('slurm')}:{os.environ['PATH']}"


def start_as_nodes(servers, names):
    for name in names:
        os.environ["SLURMD_NODENAME"] = name
        servers.start(name)


def check_that_what_is_ok_outlives_the_first_rack(servers):
    x, names = noise(200_000), [f"x{k}" for k in range(30)]  # Each save pairs the disks otherwise.
    with sk.Mesh(4, store=servers.url):
        assert all(saves(x, name) for name in names)
    store("repair", servers.url)
    status, said = store("verify", servers.url)
    if not status and "warning" not in said:
        servers.stop(*"ab")
        with sk.Mesh(2, store=servers.url):
            lost = [name for name in names if not gives(name, x)]
        assert not lost, f"these were ok, and went with one rack: {lost}"


@case("lost", seconds=240)
def up_begins_a_second_store_under_a_missing_mount():
    """`skerry up --data` on a drive that is not mounted says that nothing is saved, and takes
    saves.

    P4, P106, P129. It takes an ordinary fault: a drive that was not mounted yet, as after a reboot.

    Expected: a refusal, as this account has used a store there, on another mount, and the folder's
    parent is missing. A folder store refuses for either reason, and so do blank disks of `skerry
    node`. Got: `load` raises `FileNotFoundError`, so the job starts afresh. Its save returns, and
    once the drive is mounted a load gives the earlier version, with no error. It is not K1: the
    account has a lasting home.

    Cause: `_begin_store` in tools/cli/up.py runs `init` at every start, which saving.md says must
    be kept out of anything automatic. `claim` in node/config.py makes all the missing parents, and
    no note of the mount (disks/mounts.py) is kept for any `--data` folder.
    """
    at_home()
    data, first, second = os.path.abspath("scratch/ann/skerry"), noise(100), noise(100, seed=1)
    with drive_at("scratch", "drive"), up(data) as address, sk.Mesh(2, cluster=address):
        assert saves(first, "progress")
    found, is_confirmed = None, False
    with contextlib.ExitStack() as stack:
        if not TRIGGER:
            stack.enter_context(drive_at("scratch", "drive"))
        if address := stack.enter_context(up(data)):
            with sk.Mesh(2, cluster=address):
                found, is_confirmed = loaded("progress"), saves(second, "progress")
    with drive_at("scratch", "drive"), up(data) as address, sk.Mesh(2, cluster=address):
        is_right = gives("progress", second if is_confirmed else first)
    assert is_right, f"a save that returned has gone, and the load before it said: {found!r}"
    assert not isinstance(found, FileNotFoundError), found


@case("promise", seconds=60)
def refused_save_uses_up_the_room_that_rm_needs():
    """Another program fills the disk, a job's save is refused, and now `skerry store rm` fails too.

    P211 ("`skerry store rm` works on one that something else has filled"), and P48 ("harms
    nothing"). It takes an ordinary fault: a full disk, on which the other program goes on writing.

    Expected: `rm` removes the old save, and so makes room. Got: "No space left on device", at every
    try. A refused save is how people learn that the disk is full, so this is the usual order.

    Cause: a save reserves its place (`Catalog.take_place`) before it looks for room. That write
    spends the whole ballast (`Folder._using_ballast` in io/store/disks/volume.py), and `_put_by`
    then keeps nothing, as the whole no longer fits. Any other write of a record spends it too.
    """
    at_home()
    with small_drive("drive"):
        with sk.Mesh(2, store=begun("drive/saves")):
            assert saves(noise(300_000), "step-1")
            fill("drive")
            if TRIGGER:
                assert not saves(noise(300_000), "step-2"), "the case was not set up"
        fill("drive")
        status, said = store("rm", "drive/saves", "step-1")
        assert not status, said


@case("lost", seconds=120)
def saves_go_under_the_mount_points_of_further_drives():
    """The servers start before their second drives are mounted. The mounts then hide a save's
    files.

    P4, P106 ("drives which are not mounted never pass for an empty store"). It takes an ordinary
    fault that strikes machines together, as a power cut does, and mount points that the servers'
    account may write to.

    Expected: a server knows from `folders` that it had a drive there, which it had signed. So it
    refuses to start, or does without that drive. Got: it makes the folder again, on the root file
    system, with no word, and gives it its share of every save. The save returns and `verify` says
    "ok". Once the drives are mounted it is LOST, and the version before it has been removed.

    Cause: `claim` in node/config.py makes any missing `--data` folder, and `Folders.add` in
    io/store/disks/drives.py signs a listed folder that has lost its signature. Look at every
    other place that makes a missing folder.
    """

    def with_drives():
        stack = contextlib.ExitStack()
        for disk in "abc":
            stack.enter_context(drive_at(f"mnt-{disk}", f"drive-{disk}"))
        return stack

    with Servers("abc") as servers:
        servers.drives = {disk: [disk, f"mnt-{disk}/skerry"] for disk in "abc"}
        with with_drives():
            servers.begin()
            with sk.Mesh(2, store=servers.url):
                sk.save(state(latest := 1.0), "state")
            servers.stop(*"abc")
        with contextlib.nullcontext() if TRIGGER else with_drives():
            with contextlib.suppress(AssertionError, sk.StoreError):  # A refusal is right.
                servers.start(*"abc")
                with sk.Mesh(2, store=servers.url):
                    sk.save(state(2.0), "state")
                    latest = 2.0
            servers.stop(*"abc")
        with with_drives():
            servers.start(*"abc")
            with sk.Mesh(2, store=servers.url):
                assert all((x.to_numpy() == latest).all() for x in sk.load("state").values())


@case("lost", seconds=90)
def buckets_paths_that_differ_after_a_hash_sign_are_one_store():
    """`s3://lab/run#1` and `s3://lab/run#2` are both the store at `s3://lab/run`.

    P4, P107. It takes plain use, with a `#` in the path, which S3 and its own tools allow, and
    which a folder's path or a `file://` URL takes as it is.

    Expected: two stores, or a refusal of the URL. Got: the second run's save replaces the first's,
    and a load from the first gives the second's values, with no error.

    Cause: `Bucket.__init__` in io/store/disks/bucket.py gives the text to `S3Store.from_url`, which
    parses it as a web address. Look at every other place that hands a user's URL to obstore.
    """
    at_home()
    runs = {"s3://lab/run" + "#" * TRIGGER + str(k): noise(100, seed=k) for k in (1, 2)}
    with bucket():
        try:
            for url, x in runs.items():
                with sk.Mesh(1, store=url):
                    sk.save(sk.asarray(x), "result")
        except (ValueError, sk.StoreError):
            assert TRIGGER, "the case was not set up"
            return
        for url, x in runs.items():
            with sk.Mesh(1, store=url):
                assert gives("result", x), f"{url} gives what was saved in the other"


@case("lost", seconds=90)
def served_disks_opened_as_a_folder_give_the_older_version():
    """A folder of stand-in disks is served for a while, and then opened as a folder again.

    P4, P208. Rare: served disks must be called `machine-<k>` and lie in one folder, as after moving
    a store to `skerry store serve`, or in a backup of one that was moved so. It takes no fault.

    Expected: the latest save, or a refusal. Got: the version from before the move, with no error.
    `verify` lists the latest as `~you/x` and "ok", but a load of that says that nothing is saved.

    Cause: whether names have owners goes by how the store is reached (`Served.__init__` in
    io/store/locations.py), and the store does not record it. `Person.parse` then makes another key.
    """
    at_home()
    old, new = noise(100), noise(100, seed=1)
    with sk.Mesh(2, machines=2, store=begun("saves")):
        assert saves(old, "x")
    with Servers(["machine-0", "machine-1"]) as servers:
        servers.drives = {disk: [f"saves/{disk}"] for disk in servers.listed}
        if TRIGGER:
            servers.begin()
        with sk.Mesh(2, store=servers.url if TRIGGER else "saves"):
            if not saves(new, "x"):
                return
    with contextlib.suppress(sk.StoreError), sk.Mesh(2, machines=2, store="saves"):
        assert not gives("x", old), "a save returned, and a load gives the version before it"


@case("promise", seconds=120)
def file_is_begun_on_a_drive_that_has_no_room_for_it():
    """Each machine has a nearly full drive and a roomy one. Saves that fit fail with "No space".

    P124, P48. It takes plain use: two machines with drives of unequal room.

    Expected: a save of 40 MiB, with 60 MiB free on one drive of each machine, returns. Got: some
    such saves raise, after they have begun to write.

    Cause: `Folders.append` in io/store/disks/drives.py chooses a drive that has room for the file's
    first piece. When that drive fills, the whole disk counts as full, and its others are not tried.
    """
    with contextlib.ExitStack() as stack:
        for disk in "ab":
            stack.enter_context(small_drive(disk, "60m"))
            stack.enter_context(small_drive(f"{disk}2", "8m" if TRIGGER else "60m"))
        servers = stack.enter_context(Servers("ab"))
        servers.drives = {disk: [disk, f"{disk}2"] for disk in "ab"}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            x = sk.asarray(noise(40 * 2**17))
            for _ in range(12):
                sk.save(x, "x")
                assert not store("rm", servers.url, "x")[0]


@case("promise", seconds=60)
def serve_asks_for_a_name_that_it_has_been_given():
    """A disk's `.node` is damaged. `skerry store serve` says to give `--name`, and refuses even so.

    P49. It takes an ordinary fault: one small file that has turned to zeros.

    Expected: with `--name`, as the error advises, the server starts, as `skerry node` does. Got:
    the same error, until the operator thinks of deleting the file.

    Cause: `serve` in tools/cli/store.py passes None to `lasting_name`, in place of its `--name`.
    """
    with Servers("ab") as servers:
        servers.begin()
        servers.stop("a")
        if TRIGGER:
            Path("a/.node").write_bytes(bytes(2))
        servers.start("a")


@case("lost", seconds=150)
def server_that_restarts_without_slurms_controller_forgets_its_rack():
    """One server restarts while Slurm's controller is down. Later saves have both copies in its
    rack.

    P142, P215. It takes ordinary faults, any time apart: that restart, and the loss of the rack.

    The racks come from `topology.conf`, through a stand-in for `scontrol`, with no `--rack`.
    Expected: the server keeps the rack that it had, or asks again once the controller is back, or
    `verify` warns that it has none. Got: it counts as a rack of its own for as long as it runs,
    with one line in its own log. `repair` and `verify` say "ok" and warn of nothing, and about one
    save in six is lost with the rack.

    Cause: `own_rack` in node/racks.py is asked once, and turns a failure into "". No disk stores
    its rack, and `advice_on_racks` says nothing of a store in which only some disks have one.
    """
    slurm_topology()
    with Servers("abcdef") as servers:
        start_as_nodes(servers, "abcdef")
        assert not store("init", servers.url)[0]
        servers.stop("b")
        if TRIGGER:
            Path("controller-down").touch()
        try:
            start_as_nodes(servers, "b")
        except AssertionError:  # It may refuse to start, or wait.
            assert TRIGGER
            return
        Path("controller-down").unlink(missing_ok=True)
        time.sleep(15)
        check_that_what_is_ok_outlives_the_first_rack(servers)


def hidden_save(stand_in, home):
    """Save, save again while `stand_in` is in the drive's place, and load with the drive back."""
    first, second = noise(100), noise(100, seed=1)
    with drive_at("scratch", "drive"), sk.Mesh(1, store=begun("scratch/saves")):
        assert saves(first, "x")
    os.environ["HOME"] = os.path.abspath(home)
    with stand_in, sk.Mesh(1, store="scratch/saves"):
        is_confirmed = saves(second, "x")
    at_home()
    with drive_at("scratch", "drive"), sk.Mesh(1, store="scratch/saves"):
        assert not (is_confirmed and gives("x", first)), "a save returned; a load gives the older"


@case("lost", seconds=60)
def save_under_a_missing_mount_from_an_account_with_no_note():
    """K1. A job with no lasting home saves while the drive is not mounted. The mount then hides
    that.

    P4, P129. It takes an ordinary fault, and a job in a container or on its first use of the store.
    Expected: a refusal. Got: the save returns, and later loads give the version before it.
    Cause: only the note in `~/.local/state` (disks/mounts.py) tells a mount point from a folder.
    """
    at_home()
    hidden_save(contextlib.nullcontext(), "container-home" if TRIGGER else "home")


@case("lost", seconds=60)
def save_under_a_mount_point_that_only_its_saver_may_enter():
    """The same, where the bare mount point looks like a folder that `mkdtemp` has made."""
    at_home()
    os.mkdir("scratch")
    os.chmod("scratch", 0o700 if TRIGGER else 0o755)
    hidden_save(contextlib.nullcontext(), "container-home")


@case("lost", seconds=90)
def stand_in_disks_and_a_scripts_own_init_begin_no_store_under_a_missing_mount():
    """The bare mount point has a file in it."""
    at_home()
    os.mkdir("scratch")
    Path("scratch/NOT-MOUNTED").touch()
    with drive_at("scratch", "drive"), sk.Mesh(2, machines=2, store=begun("scratch/saves")):
        assert saves(noise(9), "x")
    with contextlib.suppress(sk.StoreError):
        sk.init_store("scratch/saves")
    os.environ["HOME"] = os.path.abspath("container-home")
    with sk.Mesh(2, machines=2, store="scratch/saves"):
        assert not saves(noise(9), "x")
    assert os.listdir("scratch") == ["NOT-MOUNTED"]


@case("lost", seconds=60)
def save_under_a_mount_point_that_a_group_may_write_to():
    """The same, where the bare mount point looks like a folder that was made for a group."""
    at_home()
    os.mkdir("scratch")
    os.chmod("scratch", 0o775 if TRIGGER else 0o755)
    hidden_save(contextlib.nullcontext(), "container-home")


@case("lost", seconds=60)
def blank_file_system_in_the_stores_place_passes_for_a_deleted_store():
    """S4. Another, blank, file system is mounted in the drive's place for a while. A save goes
    there.

    P4, P129 ("or another comes to hide the store"). Rare: as when a node falls back to a local
    /scratch. The account has its note. Expected: a refusal, or an error at the later load. Got: the
    save begins a new store and returns, and with the drive back a load gives the older version.
    Cause: `mounts.check` compares only the mount point's path, and nothing of the file system.
    """
    at_home()
    hidden_save(small_drive("scratch") if TRIGGER else drive_at("scratch", "drive"), "home")


@case("lost", seconds=90)
def job_that_starts_during_a_restore_is_told_that_nothing_is_saved():
    """S4. A job starts while `tar` is putting a folder store back, and starts from the beginning.

    P4, P208. Rare: the archive must have the membership before that name's record and manifest. Two
    runs of `tar` stand in for a slow one. Expected: the save, or a `StoreError` that is no
    `FileNotFoundError`. Got: "nothing is saved". The job's own save then returns, and `tar` writes
    the older record over it, so that it is cleared away as abandoned. Cause: `Lookup._resolve` in
    io/store/lookup.py takes a membership to show that all records are there.
    """
    at_home()
    old, new = noise(100), noise(100, seed=1)
    with sk.Mesh(1, store=begun("saves")):
        assert saves(old, "progress")
    subprocess.run(["tar", "cf", "backup.tar", "saves"], check=True)
    shutil.rmtree("saves")
    so_far = ["saves/.skerry/records/roster"] if TRIGGER else []
    subprocess.run(["tar", "xf", "backup.tar", *so_far], check=True)
    with sk.Mesh(1, store="saves"):
        found, is_confirmed = loaded("progress"), saves(new, "progress")
    for done in so_far:
        subprocess.run(["tar", "xf", "backup.tar", "--exclude", done], check=True)
    with sk.Mesh(1, store="saves"):
        assert not (is_confirmed and gives("progress", old)), f"its save has gone, after {found!r}"
    assert not isinstance(found, FileNotFoundError), found


@case("lost", seconds=120)
def containers_on_one_host_are_given_both_copies():
    """K2. Two servers are in containers with networks of their own, on one host. That host is lost.

    P5. It takes an ordinary fault, in that deployment. The third server has another host name,
    machine id and boot id, as another machine would. In the control the two share an address.
    Expected: the third has a copy of every file. Got: some are only on the lost host.
    Cause: `DiskPool.relist` in io/store/disks/disk_pool.py tells machines apart by their addresses
    alone.
    """
    import ctypes
    import uuid

    if ctypes.CDLL(None).unshare(0x40000000):  # All of it happens in a network of its own.
        raise Skipped("it needs root, for network namespaces")
    at_home()
    as_root("sh", "-ec", "ip link set lo up; ip link add lan up type bridge")
    as_root("ip", "address", "add", "10.9.0.1/24", "dev", "lan")
    Path("boot_id").write_text(f"{uuid.uuid4()}\n")
    Path("machine-id").write_text(f"{uuid.uuid4().hex}\n")
    elsewhere = (
        "hostname other; mount --bind boot_id /proc/sys/kernel/random/boot_id; "
        "mount --bind machine-id /etc/machine-id;"
    )
    hosts = {2: "a", 3: "b", 4: "c"} if TRIGGER else {2: "ab", 4: "c"}
    disks = ",".join(f"{x}=10.9.0.{k}:{free_ports(1)}" for k in hosts for x in hosts[k])
    with contextlib.ExitStack() as stack:
        for k, names in hosts.items():
            join = (
                f"ip link add eth0 type veth peer name port{k} netns {os.getpid()}; "
                f"ip address add 10.9.0.{k}/24 dev eth0; ip link set eth0 up; ip link set lo up;"
            )
            line = f"{join} {elsewhere * (names == 'c')} touch joined{k}; exec sleep 120"
            container = stack.enter_context(subprocess.Popen(["unshare", "-num", "sh", "-c", line]))
            stack.callback(container.kill)
            until(Path(f"joined{k}").exists)
            as_root("ip", "link", "set", f"port{k}", "master", "lan", "up")
            for name in names:
                inside = ["nsenter", "-t", str(container.pid), "-n", "-u", "-m"]
                words = ["--disks", disks, "--name", name, "--data", os.path.abspath(name)]
                server = subprocess.Popen([*inside, *SKERRY, "store", "serve", *words])
                stack.callback(stack.enter_context(server).kill)
        until(lambda: not store("init", f"disks://{disks}")[0])
        with sk.Mesh(3, store=f"disks://{disks}"):
            if not all(saves(noise(200_000), f"x{k}") for k in range(6)):
                return
    lost = (chunk_files("a") | chunk_files("b")) - chunk_files("c")
    assert not lost, f"{len(lost)} files have both their copies on one host"


@case("lost", seconds=90)
def disk_of_a_copy_brings_the_copys_removal_with_it():
    """K3. A backup was opened and tidied. Later one disk of it is put back, in place of a lost one.

    P4, P107, P209. Rare: saving.md warns against it. Expected: the save loads, or the disk is
    refused as a stranger. Got: "nothing is saved", and the other disks' chunks are cleared away.
    Cause: a copy has the store's identity and epoch, so `merged` in io/store/protocol/voter.py lets
    its higher commit ID win.
    """
    at_home()
    x = noise(200_000)
    with sk.Mesh(3, machines=3, store=begun("saves")):
        assert saves(x, "thesis")
    shutil.copytree("saves", "backup")
    if TRIGGER:
        assert not store("rm", "./backup", "thesis")[0]
    shutil.rmtree("saves/machine-2")
    shutil.copytree("backup/machine-2", "saves/machine-2")
    with sk.Mesh(3, machines=3, store="saves"):
        found = loaded("thesis")
    assert not isinstance(found, FileNotFoundError), found
    assert isinstance(found, sk.StoreError) or np.array_equal(found, x)


@known_bug
@case("promise", seconds=150)
def full_voters_refuse_a_save_for_which_other_disks_have_room():
    """K54. Six of the seven voters are full. The seventh and two disks with no vote have room.

    P47, P124. Rare: as when a full store has been given new machines. Expected: the save goes to
    the three that have room. Got: "2 disks must take its manifest", after every chunk has been
    written. Cause: `manifests.write` in io/store/protocol/manifests.py offers it to the voters
    alone.
    """
    with contextlib.ExitStack() as stack:
        for disk in "bcdefg":
            stack.enter_context(small_drive(disk, "32m"))
        servers = stack.enter_context(Servers("abcdefghi"))
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(10), "x") and voters("a") == list("abcdefg")
        for disk in "bcdefg" * TRIGGER:
            fill(disk)
        with sk.Mesh(1, store=servers.url):
            sk.save({f"station-{k:0>150}": sk.ones(10) for k in range(200)}, "x")


@case("promise", seconds=90)
def verify_says_lost_for_drives_that_are_only_not_mounted():
    """S6. The servers start before the further drives that they remember are mounted.

    P50: LOST is said only if every disk answered. It takes an ordinary fault, on two machines.
    Expected: NOT ANSWERING, or the drives are used once they are there. Got: LOST, even after they
    are mounted, until the servers restart.
    Cause: `Folders._all` in io/store/disks/drives.py silently leaves out a missing folder for good.
    """
    with Servers("ab") as servers:
        servers.drives = {disk: [disk, f"mnt-{disk}/skerry"] for disk in "ab"}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(state(1.0), "state")
        servers.stop(*"ab")
        servers.drives = {}
        for disk in "ab" * TRIGGER:
            os.rename(f"mnt-{disk}/skerry", f"unmounted-{disk}")
        servers.start(*"ab")
        before = servers.states("verify")
        for disk in "ab" * TRIGGER:
            os.rename(f"unmounted-{disk}", f"mnt-{disk}/skerry")
        said = [*before.values(), *servers.states("verify").values()]
        assert not any(x.startswith("LOST") for x in said), said


if __name__ == "__main__":
    main()
