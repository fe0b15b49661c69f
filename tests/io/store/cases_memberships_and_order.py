"""Lost memberships, the order of saves, and finding a store's disks."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.locations import StandIns
from skerry.io.store.standalone import Standalone
from tests.io.store.cases_store import Servers, command, field, load, own_secret, save
from tests.support import clusters
from tests.support.cases import case, main
from tests.support.probes import go_among_probes
from tests.support.stores import begun


def lose_memberships(folder, count):
    for membership in sorted(Path(folder).glob("*/records/roster"))[:count]:
        membership.unlink()


def go_back_in_time(disk):
    shutil.rmtree(disk)
    os.rename("backup", disk)


@case("lost")
def store_outlives_two_of_its_three_rosters():
    """Only a store that had lost every membership was salvaged."""
    save("x", field(0), "saves", machines=3)
    lose_memberships("saves", 2)
    command("repair", "saves")
    assert np.array_equal(load("x", "saves", machines=3), field(0))


@case("lost")
def salvage_keeps_a_save_beside_another_stores_disk():
    """Only its membership said which store a disk belongs to."""
    for seed, store in enumerate(["saves", "other"]):
        save("x", field(seed), store, machines=3)
    shutil.rmtree("saves/machine-2")
    own = list(Path("saves").glob("*/versions/*"))
    os.rename("other/machine-2", "saves/machine-2")
    lose_memberships("saves", 3)
    command("repair", "saves")
    assert all(map(Path.exists, own)), "the store's own save has been deleted"


@case("lost", seconds=180)
def repair_does_not_take_former_voters_for_those_that_are_not_mounted():
    """Any disk that had records was counted towards a salvage, however old they were."""
    with Servers(repair_after=600, a=1, b=1, c=2, d=2, e=3) as servers:
        servers.start("abcde")
        save("x", field(0), url := servers.url("abcde"))
        for name in "ac":  # Its neighbour takes its vote.
            servers.stop(name)
            command("repair", url)
            assert servers.start(name)
        servers.stop("e")
        save("x", field(1), url)
        servers.stop("abcd")
        for name in "bd":
            os.rename(name, f"{name}.drive")
        assert servers.start("abcde")
        assert command("repair", url).returncode
        servers.lose("bd")
        for name in "bd":
            os.rename(f"{name}.drive", name)
        assert servers.start("bd")
        assert np.array_equal(load("x", url), field(1))


@case("lost")
def salvage_keeps_a_save_whose_records_are_damaged():
    """P43. Cause: it counts the disks that have any record, and not the copies of each."""
    save("x", field(0), "saves", machines=3)
    (name,) = {x.name for x in Path("saves").glob("*/records/*")} - {"roster"}
    save("y", field(0), "saves", machines=3)
    shutil.copytree("saves/machine-2", "backup")
    save("x", field(1), "saves", machines=3)
    go_back_in_time("saves/machine-2")
    latest = max(Path("saves").glob(f"machine-0/versions/{name}-*"))
    for k in 0, 1:
        Path(f"saves/machine-{k}/records/{name}").write_bytes(b"")
    lose_memberships("saves", 3)
    said = command("repair", "saves").stderr
    assert latest.exists(), "the chunks of the latest save have been deleted"
    assert f"versions/{latest.name} may be a save" in said, said
    assert "a backup made after that save" in said, said
    for folder in Path("saves").glob(f"*/versions/{latest.name}"):
        shutil.rmtree(folder)
    command("repair", "saves")
    assert np.array_equal(load("y", "saves", machines=3), field(0))
    assert "x" in command("ls", "saves").stdout.split()


@case("lost", seconds=180)
def salvage_keeps_a_save_whose_voters_have_only_their_chunks_left():
    """Cause: it takes them for disks that had no vote, and trusts the former voters' records."""
    with Servers(repair_after=600, a=1, b=1, c=2, d=2, e=3) as servers:
        servers.start("abcde")
        save("x", field(0), url := servers.url("abcde"))
        for name in "ac":  # Its neighbour takes its vote.
            servers.stop(name)
            command("repair", url)
            assert servers.start(name)
        servers.stop("e")
        save("x", field(1), url)
        servers.stop("abcd")
        latest = max(x.name for x in Path().glob("*/versions/*"))
        for name in "bd":
            shutil.rmtree(f"{name}/records")
        lose_memberships(".", 5)
        assert servers.start("abcde")
        command("repair", url)
        assert any(Path().glob(f"*/versions/{latest}")), "the latest save has been deleted"


@case("promise")
def salvaged_store_loads_though_one_disk_is_out_of_date():
    """P49. A salvage gives the store a new identity, so that disk passed for a stranger."""
    save("x", field(0), "saves", machines=3)
    shutil.copytree("saves/machine-2", "backup")
    lose_memberships("saves", 3)
    command("repair", "saves")
    go_back_in_time("saves/machine-2")
    assert np.array_equal(load("x", "saves", machines=3), field(0))


@case("promise")
def salvaged_store_loads_though_one_disk_has_missed_every_last_save():
    """P49. It has no commit ID in common with the others, but has their identity."""
    save("x", field(0), "saves", machines=3)
    shutil.copytree("saves/machine-2", "backup")
    save("x", field(1), "saves", machines=3)
    lose_memberships("saves", 3)
    command("repair", "saves")
    go_back_in_time("saves/machine-2")
    assert np.array_equal(load("x", "saves", machines=3), field(1))


@case("promise")
def pair_loads_though_one_disk_is_from_between_two_salvages():
    """P49. Each salvage goes on to a higher epoch."""

    def salvage():
        lose_memberships("saves", 2)
        command("repair", "saves")

    save("x", field(0), "saves", machines=2)
    salvage()
    shutil.copytree("saves/machine-0", "backup")
    salvage()
    save("x", field(1), "saves", machines=2)
    go_back_in_time("saves/machine-0")
    assert np.array_equal(load("x", "saves", machines=2), field(1))


@case("promise")
def repair_salvages_a_store_though_one_disk_answers_late():
    """It has seen the membership that it then clears, and must not take the store for unmounted."""
    with Servers(repair_after=600, a=1, b=2, c=3) as servers:
        servers.start("abc")
        save("x", field(0), url := servers.url("abc"))
        servers.stop("b")
        lose_memberships(".", 2)
        with Standalone(url).catalog() as catalog:
            catalog.salvages = True
            catalog.answering()
            servers.start("b")
            repair.repair(catalog, deep=True)
        assert np.array_equal(load("x", url), field(0))


@case("promise")
def repair_salvages_a_store_whose_last_roster_was_being_changed():
    """Enough disks have that membership for a read, and yet every read of it is refused."""

    def ask(self, disks, method, *arguments, real=DiskPool.ask):
        if method == "install":
            raise KeyboardInterrupt
        return real(self, disks, method, *arguments)

    save("x", field(0), "saves", machines=2)
    os.mkdir("saves/machine-2")
    with contextlib.closing(StandIns(os.path.abspath("saves"), 0)) as store:
        with mock.patch.object(DiskPool, "ask", ask), pytest.raises(KeyboardInterrupt):
            with store.catalog() as catalog:
                catalog.ready()
    shutil.copytree("saves/machine-0", "backup")
    save("y", field(1), "saves", machines=3)
    lose_memberships("saves", 3)
    shutil.rmtree("saves/machine-0/records")
    os.rename("backup/records", "saves/machine-0/records")
    command("repair", "saves")
    assert np.array_equal(load("y", "saves", machines=3), field(1))


@case("wrong", seconds=300, long=True)
def removed_name_stays_away_from_a_salvaged_cluster_with_a_disk_out_of_date():
    """A cluster joined that stranger, and a removal then hid none of its saves."""

    @contextlib.contextmanager
    def cluster():
        words = "up", "--machines=3", "--cores=1", f"--data={Path('data').absolute()}"
        with clusters.command(*words, f"--port={port}", stdout=subprocess.PIPE) as up:
            yield up.stdout.readline().split('"')[1]

    own_secret()
    port = clusters.free_ports(600)
    with cluster() as address, sk.Mesh(1, cluster=address):
        for name in "kept", "removed":
            sk.save(sk.ones(9), name)
        shutil.copytree("data/machine-2", "backup")
        command("rm", address, "removed")
    lose_memberships("data", 3)
    with cluster() as address:
        command("repair", address)
    go_back_in_time("data/machine-2")
    with cluster() as address, sk.Mesh(1, cluster=address):
        assert sk.load("kept").sum() == 9
        with pytest.raises(FileNotFoundError):
            sk.load("removed")


@case("promise", seconds=90)
def two_waiting_saves_raise_if_a_third_was_saved_and_removed():
    """P45. If the first to arrive moved above the removal, it would pass the other too."""
    go_among_probes()
    folder = Path.cwd()
    store = f"file://{folder}/store"

    def wait_and_save(value):
        def slow(block):
            while block.size and block.flat[0] == value and not (folder / f"{value}.go").exists():
                (folder / f"{value}.reached").touch()
            return block

        with sk.Mesh(1, store=begun(store)) as mesh:
            x = sk.full((1000, 1000), value, device=mesh)
            x = sk.apply_gufunc(slow, "(i)->(i)", x, output_dtypes=float)
            diagnostic = x.max(axis=1)  # noqa: F841
            sk.save(x, "result")

    with sk.Mesh(1, store=store) as mesh, ThreadPoolExecutor() as threads:
        saves = {}
        for value in 1.5, 2.5:
            saves[value] = threads.submit(wait_and_save, value)
            while not (os.path.exists(f"{value}.reached") or saves[value].done()):
                time.sleep(0.05)
            time.sleep(3)
        sk.save(sk.zeros((2, 2), device=mesh), "result")
        command("rm", store, "result")
        for value, saving in saves.items():
            Path(f"{value}.go").touch()
            with pytest.raises(sk.StoreError, match="save it again"):
                saving.result()
        with pytest.raises(FileNotFoundError):
            sk.load("result", device=mesh)
        wait_and_save(2.5)
        assert float(sk.load("result", device=mesh)[0, 0]) == 2.5


@case("promise", seconds=120, measured=True, long=True)
def load_fails_in_time_if_three_disks_are_silent_while_one_is_being_added():
    """P6. Each round of asking for the servers' lists waited out a silent one."""
    with Servers(repair_after=600, a=1, b=2, c=3, d=4, e=5) as servers:
        servers.start("abcd", among="abcd")
        save("x", field(0), servers.url("ab"))
        servers.stop("c")
        servers.start("ce")
        with sk.Mesh(1, store=servers.url("ab")):
            for name in "bde":
                servers.running[name].send_signal(signal.SIGSTOP)
            began = time.monotonic()
            with pytest.raises(sk.StoreError):
                sk.load("x")
            taken = time.monotonic() - began
        assert taken < 30, f"told after {taken:.0f} s"


if __name__ == "__main__":
    main()
