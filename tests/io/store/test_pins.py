"""A pinned version stays readable, by any worker on its own, until it is let go."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks, repair
from skerry.io.store.catalog import Catalog
from skerry.io.store.format.keys import pin_name
from skerry.io.store.locations import open_store
from skerry.layout.tiles import extent, whole
from skerry.tools.cli import main
from skerry.worker.context import Worker
from tests.io.store.support import SHAPE, chunk_files, eventually, field, same_bits, version_folders
from tests.io.store.test_crashes import save
from tests.support.lab import PIPES, run_in_lab, script
from tests.support.stores import begun

WHOLE = whole(SHAPE)


def read(source, box=WHOLE):
    out = np.empty(extent(box))
    chunks.read_box(Worker(0, (1,), memoryview(bytearray(256)).cast("q")), source, box, out)
    return out


def tidy(store):
    with store.catalog() as catalog:
        repair.tidy(catalog, abandoned_after=-1.0)


@pytest.mark.parametrize("machines", [1, 3])
def test_a_pin_outlasts_saving_over_and_removal_and_then_frees_the_room(tmp_path, machines):
    where = tmp_path if machines > 1 else tmp_path.as_uri()
    with sk.Mesh(3, machines=machines, store=begun(where), shard_above=0) as mesh:
        store = mesh._store
        store._scrubber.stop()  # the release itself must free the room
        sk.save(sk.asarray(field(0)), "x")
        first, second = store.pin("x"), store.pin("x")
        source = first.source(None, {0: 0})
        sk.save(sk.asarray(field(1)), "x")
        store.remove("x")
        first.release()
        tidy(store)
        for box in (WHOLE, np.s_[90:211, 5:6], np.s_[300:301, 0:703], np.s_[7:7, 0:9]):
            assert np.array_equal(read(source, box), field(0)[box])
        del second
        eventually(lambda: not version_folders(tmp_path))
        with pytest.raises(sk.StoreError, match="replaced or removed"):
            read(source)


def test_a_source_finds_the_disks_that_answer_by_itself(tmp_path):
    with sk.Mesh(3, machines=3, store=begun(tmp_path), shard_above=0) as mesh:
        store = mesh._store
        store._scrubber.stop()  # it would start the servers again
        sk.save(sk.asarray(field(0)), "x")
        pin = store.pin("x")
        source = pin.source(None, {})
        store._servers["machine-0"].send_signal(signal.SIGSTOP)
        assert np.array_equal(read(source), field(0))
        for server in store._servers.values():
            server.kill()
            server.wait()
        shutil.rmtree(tmp_path / "machine-0")
        store.addresses()
        assert np.array_equal(read(source), field(0))


def test_a_pin_lasts_while_its_driver_is_suspended_and_lapses_when_it_dies(tmp_path):
    code = f"""
        from skerry.io.store.locations import open_store
        pin = open_store({tmp_path.as_uri()!r}).pin("x")
        print()
        input()
        """
    with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
        sk.save(sk.ones(3), "x")
        with subprocess.Popen([sys.executable, *script(code)], **PIPES) as reader:
            try:
                assert reader.stdout.readline() == "\n"
                reader.send_signal(signal.SIGSTOP)
                (pin,) = tmp_path.glob(".skerry/pins/*")
                os.utime(pin, (0, 0))  # as if a long time had passed
                sk.save(sk.zeros(3), "x")
                tidy(mesh._store)
                assert len(version_folders(tmp_path)) == 2
            finally:
                reader.kill()
        eventually(lambda: len(version_folders(tmp_path)) == 1 and not pin.exists())


def test_a_pin_from_another_machine_lasts_for_as_long_as_it_is_renewed(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.io.store.retention.is_holder_alive", lambda pin: None)
    monkeypatch.setattr("skerry.io.store.pins._RENEWAL", 0.1)
    with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
        mesh._store.close()
        sk.save(sk.ones(3), "x")
        pin = mesh._store.pin("x")
        file = tmp_path / ".skerry/pins" / pin.name
        os.utime(file, (0, 0))
        eventually(lambda: file.stat().st_mtime > 0)
        sk.save(sk.zeros(3), "x")
        assert len(version_folders(tmp_path)) == 2
        mesh._store.close()
        assert len(version_folders(tmp_path)) == 1
        (file.parent / f"{mesh._store.find('x').folder}{file.suffix}").touch()
        sk.save(sk.ones(3), "x")
        assert len(version_folders(tmp_path)) == 2
        os.utime(silent := next(file.parent.iterdir()), (0, 0))
        for hours in 0, 23, 25:  # since it was first found silent
            for notice in {*file.parent.iterdir()} - {silent}:
                os.utime(notice, (time.time() - 3600 * hours,) * 2)
            tidy(mesh._store)
            assert len(version_folders(tmp_path)) == (2 if hours < 24 else 1)
        assert not any(file.parent.iterdir())


@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_notice_from_an_earlier_silence_does_not_count(tmp_path, monkeypatch, is_renewed):
    def age(path, days):
        os.utime(path, (time.time() - 86400 * days,) * 2)

    monkeypatch.setattr("skerry.io.store.retention.is_holder_alive", lambda pin: None)
    save(store := open_store(begun(tmp_path)), 1)
    pin = tmp_path / ".skerry/pins" / pin_name(store.find("x").folder, "1" * 8, "ann")
    pin.parent.mkdir(exist_ok=True), pin.touch(), age(pin, 8)
    save(store, 2)
    (notice,) = {*pin.parent.iterdir()} - {pin}
    age(notice, 20), age(pin, 10 if is_renewed else 28)
    save(store, 3)
    assert len(version_folders(tmp_path)) == 1 + is_renewed


def test_a_pin_from_a_silent_machine_is_kept_and_shown_until_somebody_says_otherwise(
    tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr("skerry.io.store.retention.is_holder_alive", lambda pin: None)
    monkeypatch.setattr("skerry.io.store.pins._RENEWAL", 1000)
    with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
        sk.save(sk.asarray(field(0)), "x")
        pin = mesh._store.pin("x")
        os.utime(tmp_path / ".skerry/pins" / pin.name, (time.time() - 3 * 24 * 3600,) * 2)
        assert main(["store", "rm", str(tmp_path), "x"]) == 0
        assert main(["store", "repair", str(tmp_path)]) == 0
        assert np.array_equal(read(pin.source(None, {})), field(0))
        line = capsys.readouterr().out.splitlines()[-1]
        assert line.startswith("x\tfloat64[301, 703]") and "old version" in line and "4320" in line
        assert main(["store", "repair", "--unpin-after=60", str(tmp_path)]) == 0
        assert not version_folders(tmp_path) and not list(tmp_path.glob(".skerry/retired/*"))


def test_the_pins_of_a_driver_that_is_killed_go_with_no_help(tmp_path):
    """Other machines cannot tell that it is dead, and would keep them for a week."""
    code = f"""
        sk.Mesh(1, store={begun(tmp_path.as_uri())!r})
        sk.save(sk.ones(3), "x")
        x = sk.load("x")
        print()
        input()
        """
    with subprocess.Popen([sys.executable, *script(code)], **PIPES) as reader:
        assert reader.stdout.readline() == "\n" and list(tmp_path.glob(".skerry/pins/*"))
        reader.kill()
    eventually(lambda: not list(tmp_path.glob(".skerry/pins/*")))


@pytest.mark.parametrize("ending", ["release", "close"])
def test_a_pin_that_reaches_a_disk_after_its_end_is_removed(tmp_path, ending):
    """As when Ctrl-C leaves the request on its way, or an old disk comes back."""
    with sk.Mesh(2, machines=2, store=begun(tmp_path)) as mesh:
        sk.save(sk.ones(3), "x")
        kept, other = mesh._store.pin("x"), open_store(tmp_path, idle=True).pin("x")
        late = tmp_path / "machine-1/pins" / pin_name(kept.version.folder, "0" * 8, "ann")
        late.touch()
        if ending == "release":
            mesh._store.pin("x").release()
            eventually(lambda: not late.exists())
            assert late.with_name(kept.name).exists()
    assert {x.name for x in tmp_path.glob("*/pins/*")} == {other.name}
    other._store.close()


def test_a_checkpoint_that_ctrl_c_hides_is_removed(tmp_path, monkeypatch):
    def interrupted(*arguments):
        commit(*arguments)
        raise KeyboardInterrupt

    commit = Catalog._commit
    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        x = sk.arange(1e6) + 1
        for next_release in (mesh.release, bool):  # with none, the mesh's closing must do it
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(Catalog, "_commit", interrupted)
                mesh.release()
            hidden = version_folders(tmp_path)
            assert hidden
            if next_release():
                assert not hidden & version_folders(tmp_path)
                x = x + 1
    assert not version_folders(tmp_path)


def test_a_version_that_only_a_pin_keeps_outlasts_every_disk_in_turn(tmp_path):
    with sk.Mesh(3, machines=3, store=begun(tmp_path), shard_above=0) as mesh:
        store = mesh._store
        store._scrubber.stop()
        sk.save(sk.asarray(field(0)), "x")
        pin = store.pin("x")
        sk.save(sk.asarray(field(1)), "x")
        for k in range(3):
            for folder in ("versions", "retired"):
                shutil.rmtree(tmp_path / f"machine-{k}" / folder)
            if k == 1:
                store.remove("x")
            assert main(["store", "verify", str(tmp_path)]) == 1
            assert main(["store", "repair", str(tmp_path)]) == 0
        assert np.array_equal(read(pin.source(None, {})), field(0))


def test_a_sum_over_many_versions_of_a_name_keeps_few_of_them(tmp_path):
    shape = (1100, 1000)
    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        total = sk.zeros(shape)
        for k in range(12):
            sk.save(sk.full(shape, float(k)), "member")
            total += sk.load("member")
            if k == 0:
                first = sk.load("member")
            mesh.wait()
            eventually(lambda: len(version_folders(tmp_path)) <= 7)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        mesh.recover()
        assert same_bits(total, np.full(shape, 66.0)) and same_bits(first, np.zeros(shape))


def test_a_load_from_a_full_disk_is_pinned_or_refused():
    run_in_lab(load_from_a_full_disk)


def load_from_a_full_disk():
    os.mkdir("store")
    subprocess.run(["mount", "-t", "tmpfs", "-osize=8m,nr_inodes=100", "none", "store"], check=True)
    with sk.Mesh(1, store=begun(Path("store").absolute().as_uri())) as mesh:
        mesh._store._scrubber.stop()
        sk.save(sk.asarray(field(0)), "x")
        with pytest.raises(OSError, match="No space"):
            Path("store/filler").write_bytes(bytes(2**23))
        x = sk.load("x")
        assert list(Path("store/.skerry/pins").iterdir()) and same_bits(x, field(0))
        with pytest.raises(OSError, match="No space"):
            for k in range(100):
                Path(f"store/{k}").touch()
        with pytest.raises(sk.StoreError, match="too full"):
            sk.load("x")


def test_saves_can_be_removed_from_a_disk_that_is_out_of_inodes():
    run_in_lab(remove_without_inodes)


def remove_without_inodes():
    os.mkdir("store")
    subprocess.run(["mount", "-t", "tmpfs", "-osize=8m,nr_inodes=100", "none", "store"], check=True)
    with sk.Mesh(1, store=begun(Path("store").absolute().as_uri())):
        for name in "xy":
            sk.save(sk.ones(3), name)
    for name in "xy":
        with pytest.raises(OSError, match="No space"):
            for k in range(100):
                Path(f"store/{name}-{k}").touch()
        if name == "y":  # A new name's record must not take what was put by.
            with sk.Mesh(1, store=begun("store")), pytest.raises(sk.StoreError, match="No space"):
                sk.save(sk.ones(3), "new")
        remove = [sys.executable, "-m", "skerry", "store", "rm", "store", name]
        subprocess.run(remove, check=True, timeout=60)
    assert not os.listdir("store/.skerry/versions")


def test_a_store_that_may_only_be_read_gives_the_right_value_or_raises():
    run_in_lab(read_without_writing)


def read_without_writing():
    for folder in ("store", "view"):
        os.mkdir(folder)
    subprocess.run(["mount", "--bind", "-o", "ro", "store", "view"], check=True)
    with sk.Mesh(1, store=begun(f"file://{os.getcwd()}/store")):
        sk.save(sk.asarray(field(0)), "x")
        pin = open_store(begun("view")).pin("x")
        assert np.array_equal(read(pin.source(None, {})), field(0))
        sk.save(sk.asarray(field(1)), "x")
        with pytest.raises(sk.StoreError, match="replaced or removed"):
            read(pin.source(None, {}))


def test_a_crowd_of_ranks_is_sent_a_small_array_and_asks_no_disk_for_it(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path.as_uri()), shard_above=0) as mesh:
        sk.save({"small": sk.asarray(field(0, (200, 300))), "large": sk.asarray(field(1))}, "x")
        pin, crowd = mesh._store.pin("x"), dict.fromkeys(range(512), 0)
        small, large = pin.source("small", crowd), pin.source("large", crowd)
        for path in chunk_files(tmp_path):
            path.unlink()
        assert np.array_equal(read(small, np.s_[3:200, 0:290]), field(0, (200, 300))[3:, :290])
        with pytest.raises(sk.StoreError):
            read(large)
