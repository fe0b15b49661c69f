"""A pinned version stays readable, by any worker on its own, until it is let go."""

import os
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks, repair
from skerry.io.store.places import open_store
from skerry.layout.tiles import extent, whole
from skerry.worker.context import Worker
from tests.store.support import SHAPE, chunk_files, eventually, field, version_folders
from tests.support.lab import PIPES, run_in_lab, script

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
    with sk.Mesh(3, machines=machines, store=where, shard_above=0) as mesh:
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
    with sk.Mesh(3, machines=3, store=tmp_path, shard_above=0) as mesh:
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
        from skerry.io.store.places import open_store
        pin = open_store({tmp_path.as_uri()!r}).pin("x")
        print()
        input()
        """
    with sk.Mesh(1, store=tmp_path.as_uri()) as mesh:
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
    monkeypatch.setattr("skerry.io.store.catalog.is_holder_alive", lambda pin: None)
    monkeypatch.setattr("skerry.io.store.pins._RENEWAL", 0.1)
    with sk.Mesh(1, store=tmp_path.as_uri()) as mesh:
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
        os.utime(next(file.parent.iterdir()), (0, 0))
        tidy(mesh._store)
        assert len(version_folders(tmp_path)) == 1


def test_a_store_that_may_only_be_read_gives_the_right_value_or_raises():
    run_in_lab(read_without_writing)


def read_without_writing():
    for folder in ("store", "view"):
        os.mkdir(folder)
    subprocess.run(["mount", "--bind", "-o", "ro", "store", "view"], check=True)
    with sk.Mesh(1, store=f"file://{os.getcwd()}/store"):
        sk.save(sk.asarray(field(0)), "x")
        pin = open_store("view").pin("x")
        assert np.array_equal(read(pin.source(None, {})), field(0))
        sk.save(sk.asarray(field(1)), "x")
        with pytest.raises(sk.StoreError, match="replaced or removed"):
            read(pin.source(None, {}))


def test_a_crowd_of_ranks_is_sent_a_small_array_and_asks_no_disk_for_it(tmp_path):
    with sk.Mesh(2, store=tmp_path.as_uri(), shard_above=0) as mesh:
        sk.save({"small": sk.asarray(field(0, (200, 300))), "large": sk.asarray(field(1))}, "x")
        pin, crowd = mesh._store.pin("x"), dict.fromkeys(range(512), 0)
        small, large = pin.source("small", crowd), pin.source("large", crowd)
        for path in chunk_files(tmp_path):
            path.unlink()
        assert np.array_equal(read(small, np.s_[3:200, 0:290]), field(0, (200, 300))[3:, :290])
        with pytest.raises(sk.StoreError):
            read(large)
