"""What a site does to a store: moving it, purging it, failing for a moment, or using its tools."""

import contextlib
import errno
import http.client
import http.server
import os
import shutil
import threading
import time

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.catalog import Catalog
from skerry.io.store.disks.volume import Folder
from skerry.io.store.locations import Shared, open_store
from skerry.io.store.protocol.terms import Awaited
from skerry.io.store.saving import StagedWrite
from skerry.io.store.standalone import Standalone
from skerry.tools.cli import main
from tests.io.store.support import chunk_files, field, same_bits, version_folders
from tests.io.store.test_crashes import load, save
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.stores import begun

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


@pytest.mark.parametrize("moved", ["lab", "lab/saves", "link"])
def test_a_store_that_is_moved_aside_is_waited_for_and_not_begun_again(tmp_path, moved):
    (tmp_path / "lab/notes").mkdir(parents=True)
    (tmp_path / "link").symlink_to("lab")
    save(store := open_store(begun(tmp_path / "link/saves")), 1)
    (tmp_path / moved).rename(tmp_path / f"{moved}.away")
    store.deadline = 0.2
    for attempt in load, lambda store: save(store, 2):
        with pytest.raises(sk.StoreError, match="no longer at"):
            attempt(store)
    store.deadline = 60
    threading.Timer(1, (tmp_path / f"{moved}.away").rename, [tmp_path / moved]).start()
    assert load(store) == 1


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("moved", ["lab", "lab/saves"])
def test_a_save_does_not_begin_a_store_that_is_renamed_under_it(
    tmp_path, monkeypatch, machines, moved
):
    """Its lease and its chunks make the missing folders again."""

    def rename_and_begin(*arguments):
        monkeypatch.undo()
        (tmp_path / moved).rename(tmp_path / f"{moved}.away")
        StagedWrite.begin(*arguments)

    (tmp_path / "lab/notes").mkdir(parents=True)
    with contextlib.closing(open_store(begun(tmp_path / "lab/saves"), machines)) as store:
        save(store, 1)
        store.deadline = 0.2
        monkeypatch.setattr(StagedWrite, "begin", rename_and_begin)
        for attempt in lambda store: save(store, 2), load:
            with pytest.raises(sk.StoreError, match="no longer at"):
                attempt(store)
        (tmp_path / moved).rename(tmp_path / "made")
        (tmp_path / f"{moved}.away").rename(tmp_path / moved)
        assert load(store) == 1


def test_chunks_that_went_under_the_mount_point_are_not_committed(tmp_path, monkeypatch):
    """The folder goes once the save has its commit ID, and is back when the save next needs it."""

    def unmount_and_begin(*arguments):
        monkeypatch.setattr(StagedWrite, "begin", begin)
        root.rename(tmp_path / "real")
        monkeypatch.setattr(Shared, "recognise", mount)
        begin(*arguments)

    def mount(*_):
        monkeypatch.undo()
        root.rename(tmp_path / "below")
        (tmp_path / "real").rename(root)
        raise Awaited

    save(store := open_store(begun(root := tmp_path / "saves")), 1)
    begin = StagedWrite.begin
    monkeypatch.setattr(StagedWrite, "begin", unmount_and_begin)
    save(store, 2)
    assert chunk_files(tmp_path / "below") and load(store) == 2


@pytest.mark.parametrize("machines", [1, 2])
def test_a_store_that_is_deleted_is_begun_again_only_by_a_new_mesh(tmp_path, machines):
    with contextlib.closing(open_store(begun(root := tmp_path / "saves"), machines)) as store:
        save(store, 1)
        shutil.rmtree(root)
        store.deadline = 0.2
        for attempt in load, lambda store: save(store, 2):
            with pytest.raises(sk.StoreError, match="open the mesh again"):
                attempt(store)
        with contextlib.closing(open_store(begun(root), machines)) as other:
            save(other, 3)
            assert load(other) == 3
        with pytest.raises(sk.StoreError, match="no longer at"):
            load(store)


def test_servers_that_restart_without_their_drives_are_not_taken_for_a_new_store(servers):  # noqa: F811
    servers.start(0, 1, 2)
    servers.become("ann")
    save(store := Standalone(servers.url), 1)
    servers.stop(0, 1, 2)
    (servers.root / "disks").rename(servers.root / "away")
    servers.start(0, 1, 2)
    store.deadline = 0.5
    with pytest.raises(sk.StoreError, match="no longer at"):
        load(store)


@pytest.mark.parametrize("machines", [1, 2])
def test_a_purge_of_old_files_spares_all_that_a_new_save_needs(tmp_path, machines, caplog):
    def files():
        return [path for path in tmp_path.rglob("*") if path.is_file()]

    with contextlib.closing(open_store(begun(tmp_path), machines)) as store:
        save(store, 1)
        for path in files():
            os.utime(path, (time.time() - 40 * 86400,) * 2)
        save(store, 2)
    for path in files():
        if path.stat().st_mtime < time.time() - 30 * 86400:
            path.unlink()
    assert load(open_store(tmp_path, idle=True)) == 2 and "membership" not in caplog.text


@pytest.mark.parametrize("harm", [os.unlink, lambda path: os.truncate(path, 9)])
def test_a_plain_folder_outlives_its_roster(tmp_path, harm, caplog):
    save(store := open_store(begun(tmp_path)), 1)
    harm(tmp_path / ".skerry/records/roster")
    assert load(open_store(tmp_path)) == 1 and "made again" in caplog.text
    harm(tmp_path / ".skerry/records/roster")
    save(store, 2)
    assert load(store) == 2 and main(["store", "verify", str(tmp_path)]) == 0


def test_verify_fails_for_a_url_that_has_no_store(tmp_path, capsys):
    url = (tmp_path / "my saves").as_uri()
    assert main(["store", "verify", url]) == 1
    assert "there is no store at" in capsys.readouterr().err
    save(open_store(begun(url)), 1)
    assert main(["store", "verify", url]) == 0


def test_an_open_mesh_does_not_write_into_a_store_that_is_being_deleted(tmp_path):
    save(store := open_store(begun(tmp_path)), 1)
    shutil.rmtree(records := tmp_path / ".skerry/records")
    with pytest.raises(sk.StoreError, match="skerry store repair"), store.catalog() as catalog:
        repair.repair(catalog, deep=False)
    assert not records.exists()


def test_a_save_whose_record_went_with_the_roster_is_not_taken_for_one_never_made(tmp_path):
    save(open_store(begun(tmp_path)), 1)
    shutil.rmtree(tmp_path / ".skerry/records")
    with pytest.raises(sk.StoreError, match="record is missing"):
        load(open_store(tmp_path))


class Throttle(http.server.BaseHTTPRequestHandler):
    """Says "Slow Down" to the next `server.refusals` reads of chunks, and to every write unless
    `server.is_writable`. It passes on all else."""

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.command == "GET" and "/a/c." in self.path and self.server.refusals:
            self.server.refusals -= 1
            return self.send_error(503, "Slow Down")
        if self.command == "PUT" and not self.server.is_writable:
            return self.send_error(503, "Slow Down")
        with contextlib.closing(http.client.HTTPConnection(self.server.bucket)) as link:
            link.request(self.command, self.path, body, dict(self.headers))
            reply = link.getresponse()
            self.send_response_only(reply.status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(reply.read())

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = relay


@pytest.fixture
def throttle(s3, monkeypatch):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Throttle) as proxy:
        proxy.bucket, proxy.refusals = s3["AWS_ENDPOINT_URL"].removeprefix("http://"), 0
        proxy.is_writable = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        endpoint = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}"}
        for name, value in (s3 | endpoint).items():
            monkeypatch.setenv(name, value)
        yield proxy
        proxy.shutdown()


def test_a_bucket_that_says_slow_down_is_waited_for(throttle):
    save(store := open_store(url := "s3://ocean/throttled"), 1)
    throttle.refusals = 6
    assert main(["store", "verify", url]) == 0 and not throttle.refusals
    throttle.refusals = 6
    assert load(store) == 1 and not throttle.refusals


def test_a_bucket_that_takes_no_writes_can_still_be_loaded_from(throttle):
    with sk.Mesh(2, store="s3://ocean/unwritable"):
        sk.save(sk.asarray(field(0)), "x")
        throttle.is_writable = False
        assert same_bits(sk.load("x"), field(0))


@pytest.mark.parametrize("code", [errno.ESTALE, errno.EIO, errno.EACCES])
def test_a_chunk_that_cannot_be_read_is_not_called_lost(tmp_path, monkeypatch, capsys, code):
    def failing(folder, key, into=None):
        if "/a/c." in key:
            raise OSError(code, os.strerror(code))
        return read(folder, key, into)

    save(open_store(begun(tmp_path)), 1)
    read = Folder.read
    monkeypatch.setattr(Folder, "read", failing)
    assert main(["store", "verify", str(tmp_path)]) == 1
    said = capsys.readouterr()
    assert "NOT ANSWERING: store" in said.out and os.strerror(code) in said.err


def test_verify_explains_a_store_that_falls_silent_as_its_chunks_are_listed(
    tmp_path, monkeypatch, capsys
):
    def silent(folder, key):
        if key.endswith("/a"):
            raise TimeoutError("the disk is stuck")
        return sizes(folder, key)

    save(open_store(begun(tmp_path)), 1)
    sizes = Folder.sizes
    monkeypatch.setattr(Folder, "sizes", silent)
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert "the disk is stuck" in capsys.readouterr().err


def test_a_removed_name_leaves_no_folder_in_the_way_of_a_shorter_one(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path)) as mesh:
        for name in ("run/a/b", "kept/a", "kept/b"):
            sk.save(sk.ones(3), name)
        mesh._store.remove("run/a/b")
        mesh._store.remove("kept/a")
        sk.save(sk.ones(3), "run")
    assert (tmp_path / "run/data/zarr.json").exists() and os.listdir(tmp_path / "kept") == ["b"]


def test_an_array_is_read_anew_after_an_error_that_passes(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path), shard_above=0):
        sk.save(sk.asarray(field(0)), "x")
        x, chunk = sk.load("x"), chunk_files(tmp_path)[0]
        chunk.rename(tmp_path / "aside")
        chunk.mkdir()  # so that reading it gives an error, even to root
        with pytest.raises(sk.StoreError):
            x.to_numpy()
        chunk.rmdir()
        (tmp_path / "aside").rename(chunk)
        assert same_bits(x, field(0))


@pytest.mark.parametrize("is_removed", [False, True])
def test_repair_does_not_set_back_a_link_that_a_job_has_moved(tmp_path, monkeypatch, is_removed):
    def overtaken(store, name, folder):
        monkeypatch.undo()
        job.remove("x") if is_removed else save(job, 2)
        store.publish(name, folder)

    save(job := open_store(begun(tmp_path)), 1)
    monkeypatch.setattr(Shared, "publish", overtaken)
    assert main(["store", "repair", str(tmp_path)]) == 0
    if is_removed:
        assert not (tmp_path / "x").is_symlink()
    else:
        assert load(job) == 2 and (tmp_path / "x").readlink().name == job.find("x").folder


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("number", [errno.ENOSPC, errno.EPERM])
def test_a_save_says_if_its_link_was_left_behind(tmp_path, monkeypatch, number, is_first):
    def refuse(*_, **__):
        raise OSError(number, os.strerror(number))

    store = open_store(begun(tmp_path))
    if not is_first:
        save(store, 1)
    with monkeypatch.context() as patches:
        patches.setattr(os, "symlink", refuse)
        if is_first and number == errno.EPERM:  # This file system has no links.
            save(store, 2)
        else:
            with pytest.raises(sk.StoreError, match=r"is saved, and sk\.load gives it"):
                save(store, 2)
    assert load(store) == 2 and (is_first or (tmp_path / "x/a/c.0").exists())
    assert main(["store", "repair", str(tmp_path)]) == 0
    assert (tmp_path / "x").readlink().name == store.find("x").folder


@pytest.mark.parametrize("takes_pins", [True, False])
def test_verify_ends_beside_a_job_that_saves_faster(tmp_path, monkeypatch, capsys, takes_pins):
    def overtaken(*arguments, **options):
        save(job, next(numbers))
        return inspect(*arguments, **options)

    save(job := open_store(begun(tmp_path)), 0)
    inspect, numbers = repair.inspect, iter(range(1, 10))
    monkeypatch.setattr(repair, "inspect", overtaken)
    if not takes_pins:
        monkeypatch.setattr(Catalog, "pin", lambda catalog, tickets: False)
    assert main(["store", "verify", str(tmp_path)]) == (0 if takes_pins else 1)
    assert ("\tok" if takes_pins else "\tNOT CHECKED") in capsys.readouterr().out
    assert not any((tmp_path / ".skerry/pins").iterdir())
    save(job, 10)
    assert len(version_folders(tmp_path)) == 1


@pytest.mark.parametrize("file", ["zarr.json", "b/zarr.json"])
@pytest.mark.parametrize("harm", [os.unlink, lambda path: os.truncate(path, 9)])
def test_lost_zarr_metadata_fails_verify_until_it_is_repaired(tmp_path, capsys, file, harm):
    save(open_store(begun(tmp_path)), 1)
    sound = (path := tmp_path / "x" / file).read_bytes()
    harm(path)
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert "AT RISK: other programs cannot read it" in capsys.readouterr().out
    assert main(["store", "repair", str(tmp_path)]) == 0 and path.read_bytes() == sound


def test_the_metadata_of_odd_arrays_is_found_sound(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path)):
        odd = {"none": sk.ones((0, 3)), "é/x": sk.asarray(True), "z": sk.ones(3, dtype="complex64")}
        sk.save(odd | {"half": sk.ones(3, dtype="float16")}, "x")
    assert main(["store", "verify", str(tmp_path)]) == 0


def test_no_store_is_begun_below_a_listed_mount_that_is_missing(tmp_path, monkeypatch):
    (point := tmp_path / "scratch").mkdir()
    (table := tmp_path / "fstab").write_text(f"a / ext4\n# b {tmp_path} nfs\nc {point} nfs\n")
    monkeypatch.setattr("skerry.io.store.disks.mounts._TABLE", table)
    with pytest.raises(sk.StoreError, match="scratch is not mounted"):
        sk.init_store(point / "saves")
    assert not list(point.iterdir())
    save(store := open_store(begun(tmp_path / "saves")), 1)
    assert load(store) == 1
