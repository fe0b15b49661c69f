"""A look refuses to change remote storage through any of the usual clients."""

import io
import subprocess
import sys
import urllib.request
from datetime import UTC, datetime
from types import ModuleType
from unittest.mock import Mock

import numpy as np
import pytest
import xarray as xr
import zarr
from fsspec.asyn import AsyncFileSystem
from fsspec.spec import AbstractBufferedFile
from zarr.storage import FsspecStore, ObjectStore

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated")


@pytest.fixture
def bucket():
    """It gives the store of a folder on an imitation of S3."""
    pytest.importorskip("moto")
    obstore = pytest.importorskip("obstore.store")
    script = (
        "import sys; from moto.server import ThreadedMotoServer as S; s = S('127.0.0.1', 0, False);"
        "s.start(); print(s.get_host_and_port()[1], flush=True); sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([sys.executable, "-c", script], text=True, **pipes) as server:
        url = f"http://127.0.0.1:{server.stdout.readline().strip()}"
        urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT")).close()
        options = {"access_key_id": "a", "secret_access_key": "a", "endpoint": url}
        options["client_options"] = {"allow_http": True}
        yield lambda prefix: ObjectStore(obstore.S3Store("ocean", prefix=prefix, **options))
        server.kill()


def test_zarr_spares_an_array_on_s3(mesh, bucket):
    array = zarr.create_array(bucket("old"), data=np.ones(4))
    for job in (
        lambda: zarr.open_group(bucket("old"), mode="w"),
        lambda: array.__setitem__(..., 2),
        lambda: array.__setitem__(..., 0),
    ):
        assert sk.explain(job, show=False).refused
    with sk.Mesh(2, dry_run=True):
        assert zarr.open_array(bucket("old"))[...].sum() == 4
        (data := xr.Dataset({"sst": ("x", np.ones(4))})).to_zarr(bucket("new"))
    assert xr.load_dataset(bucket("new"), engine="zarr").equals(data)
    array[0] = 5
    assert array[...].sum() == 8


def test_nor_do_obstore_and_boto3_change_an_object(mesh, bucket):
    import boto3
    import obstore

    store = bucket("old").store
    store.put("a", b"old")
    keys = {"aws_access_key_id": "a", "aws_secret_access_key": "a", "region_name": "us-east-1"}
    client = boto3.client("s3", endpoint_url=store.config["endpoint"], **keys)
    place = {"Bucket": "ocean", "Key": "old/a"}
    for job in (
        lambda: store.put("a", b"new"),
        lambda: store.rename("a", "b"),
        lambda: obstore.open_writer(store, "a").close(),
        lambda: client.delete_object(**place),
        lambda: client.delete_objects(Bucket="ocean", Delete={"Objects": [{"Key": "old/a"}]}),
        lambda: client.upload_fileobj(io.BytesIO(b"new"), *place.values()),
    ):
        assert sk.explain(job, show=False).refused
    with sk.Mesh(2, dry_run=True):
        assert client.get_object(**place)["Body"].read() == store.get("a").bytes() == b"old"
    client.delete_object(**place)
    assert not store.list().collect()


def test_nor_does_obstore_change_a_local_file(mesh, tmp_path):
    from obstore.store import LocalStore

    array = zarr.create_array(ObjectStore(LocalStore(tmp_path)), data=np.ones(4))
    assert sk.explain(lambda: array.__setitem__(..., 2), show=False).refused
    assert array[...].sum() == 4


def test_nor_does_arrow(mesh, bucket):
    pa, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    from fsspec.implementations.arrow import ArrowFSWrapper

    store, table = bucket("old").store, pa.table({"a": [1]})
    store.put("a", b"old")
    endpoint = store.config["endpoint"]
    system = pa.fs.S3FileSystem(access_key="a", secret_key="a", endpoint_override=endpoint)
    url = f"s3://a:a@ocean/old/a?scheme=http&endpoint_override={endpoint.removeprefix('http://')}"
    for job in (
        lambda: parquet.write_table(table, "ocean/old/a", filesystem=system),
        lambda: parquet.write_table(
            table, "a", filesystem=pa.fs.SubTreeFileSystem("ocean/old", system)
        ),
        lambda: parquet.write_table(table, url),
        lambda: ArrowFSWrapper(system).rm("ocean/old/a"),
        lambda: ArrowFSWrapper(system).pipe("ocean/old/a", b"new"),
    ):
        assert sk.explain(job, show=False).refused
    with sk.Mesh(2, dry_run=True):
        assert ArrowFSWrapper(system).cat("ocean/old/a") == b"old"


ARROWS_JOB = """
import pyarrow
from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow import dataset, fs
from pyarrow.dataset import write_dataset
table = pyarrow.table({"a": [1]})
anew = {"format": "parquet", "existing_data_behavior": "delete_matching"}
system = fs.S3FileSystem(access_key="a", secret_key="a", endpoint_override=endpoint)
url = "s3://a:a@ocean/{}?scheme=http&endpoint_override=" + endpoint.removeprefix("http://")
"""


@pytest.mark.parametrize(
    "line",
    [
        "write_dataset(table, 'ocean/old', filesystem=system, **anew)",
        "dataset.write_dataset(table, 'ocean/old', filesystem=ArrowFSWrapper(system), **anew)",
        "dataset.write_dataset(table, 'old', filesystem=url.format(''), **anew)",
        "fs.copy_files(__file__, url.format('old/a'))",
        "system.delete_file('ocean/old/a')",
        "fs.SubTreeFileSystem('ocean', system).move('old/a', 'old/b')",
        "system.open_output_stream('ocean/old/a').close()",
        "fs.copy_files(__file__, 'ocean/old/a', destination_filesystem=system)",
    ],
)
def test_however_arrows_writer_and_its_file_system_are_named(mesh, bucket, monkeypatch, line):
    pytest.importorskip("pyarrow.dataset")
    (store := bucket("old").store).put("a", b"old")
    monkeypatch.setitem(sys.modules, "arrows_job", job := ModuleType("arrows_job"))
    job.__file__, job.endpoint = __file__, store.config["endpoint"]
    exec(ARROWS_JOB, vars(job))
    assert sk.explain(lambda: exec(line, vars(job)), show=False).refused
    assert store.get("a").bytes() == b"old"


def test_nor_does_a_file_system_that_is_not_asynchronous(mesh, monkeypatch):
    from fsspec.implementations.ftp import FTPFileSystem

    monkeypatch.setattr(FTPFileSystem, "_connect", lambda self: None)
    system = FTPFileSystem("127.0.0.1", skip_instance_cache=True)
    system.ftp = Mock()
    for job in lambda: system.rm_file("old"), lambda: system.mv("old", "new"):
        assert sk.explain(job, show=False).refused
    assert not system.ftp.mock_calls


ICECHUNK_JOB = """
import icechunk, xarray as xr
from icechunk.xarray import to_icechunk
repository = icechunk.Repository.open_or_create(icechunk.{storage})
session = repository.writable_session("main")
to_icechunk(xr.Dataset(coords={{"t": [1, 2]}}), session, mode="w")
print("committed", session.commit("template"))
"""


def storage_in(bucket):
    """As code, for a job's script too."""
    return (
        f"s3_storage(bucket='ocean', prefix='out', region='us-east-1', access_key_id='a', "
        f"secret_access_key='a', endpoint_url='{bucket('').store.config['endpoint']}', "
        f"allow_http=True, force_path_style=True)"
    )


@pytest.fixture(params=["s3", "folder"])
def storage(request, tmp_path):
    if request.param == "s3":
        return storage_in(request.getfixturevalue("bucket"))
    return f"local_filesystem_storage({str(tmp_path / 'out')!r})"


def repository_at(storage):
    """It has an array of ones."""
    icechunk = pytest.importorskip("icechunk")
    repository = icechunk.Repository.create(eval(storage, vars(icechunk)))
    with repository.transaction("main", message="ones") as store:
        zarr.create_array(store, name="sst", data=np.ones(4), dimension_names=["x"])
    return repository


def test_an_explained_script_commits_nothing_to_icechunk(storage, tmp_path):
    repository = repository_at(storage)
    tip = repository.lookup_branch("main")
    (job := tmp_path / "job.py").write_text(ICECHUNK_JOB.format(storage=storage))
    words = sys.executable, "-m", "skerry", "explain", job, "--mesh", "2"
    ended = subprocess.run(words, capture_output=True, text=True)
    assert repository.lookup_branch("main") == tip
    said = "would really change an Icechunk" if storage.startswith("s3") else "committed"
    assert said in ended.stdout + ended.stderr


@pytest.mark.parametrize(
    "change",
    ["delete_tag('old')", "create_tag('new', tip)", "create_branch('new', tip)", "save_config()"],
)
def test_nor_does_it_change_a_local_repository_by_a_new_file(tmp_path, change):
    """The kernel lets a new file be made, and one that is named for a tag deletes that for ever."""
    repository = repository_at(storage := f"local_filesystem_storage({str(tmp_path / 'out')!r})")
    repository.create_tag("old", tip := repository.lookup_branch("main"))
    (job := tmp_path / "job.py").write_text(
        f"import icechunk; tip = {tip!r}; icechunk.Repository.open(icechunk.{storage}).{change}"
    )
    before = set(tmp_path.rglob("*"))
    words = sys.executable, "-m", "skerry", "explain", job, "--mesh", "2"
    ended = subprocess.run(words, capture_output=True, text=True)
    assert set(tmp_path.rglob("*")) == before
    assert "would really change an Icechunk" in ended.stdout + ended.stderr


def test_an_old_repository_is_not_taken_for_a_new_one_of_its_name(mesh, tmp_path, monkeypatch):
    def enter(member):
        (tmp_path / member).mkdir(exist_ok=True)
        monkeypatch.chdir(tmp_path / member)

    enter("finished")
    tip = (old := repository_at("local_filesystem_storage('out')")).lookup_branch("main")

    def job():
        for member in "new", "finished":
            enter(member)
            exec(ICECHUNK_JOB.format(storage="local_filesystem_storage('out')"), {})

    assert sk.explain(job, show=False).refused
    assert old.lookup_branch("main") == tip


def test_nor_does_a_look_change_a_repository_or_its_session(mesh, storage):
    repository = repository_at(storage)
    tip, first = (x.id for x in repository.ancestry(branch="main"))
    untouched, changed = (repository.writable_session("main") for _ in range(2))
    zarr.open_array(changed.store, path="sst")[0] = 2
    for job in (
        lambda: changed.commit("two"),
        lambda: changed.discard_changes(),
        lambda: zarr.open_group(untouched.store, mode="w"),
        lambda: zarr.open_array(untouched.store, path="sst").__setitem__(0, 3),
        lambda: repository.reset_branch("main", first),
        lambda: repository.create_tag("done", tip),
        lambda: repository.garbage_collect(datetime.now(UTC)),
    ):
        assert sk.explain(job, show=False).refused
    with sk.Mesh(2, dry_run=True):
        again = type(repository).open_or_create(repository.storage)
        assert zarr.open_array(again.readonly_session("main").store, path="sst")[...].sum() == 4
    assert repository.lookup_branch("main") == tip and not repository.list_tags()
    assert not untouched.has_uncommitted_changes
    changed.commit("two")


def test_a_look_may_make_a_repository_of_its_own_only_on_this_machine(mesh, tmp_path, bucket):
    icechunk = pytest.importorskip("icechunk")
    old = repository_at(f"local_filesystem_storage({str(tmp_path / 'new-no-more')!r})")
    with sk.Mesh(2, dry_run=True):
        repository_at("in_memory_storage()")
        repository_at(f"local_filesystem_storage({str(tmp_path / 'new')!r})")
        with pytest.raises(sk.PlanError, match="Icechunk"):
            old.create_tag("done", old.lookup_branch("main"))
        with pytest.raises(sk.PlanError, match="Icechunk"):
            repository_at(storage_in(bucket))
    assert not icechunk.Repository.exists(eval(storage_in(bucket), vars(icechunk)))


def test_a_write_of_our_arrays_to_icechunk_is_still_planned(mesh, tmp_path):
    session = repository_at(f"local_filesystem_storage({str(tmp_path)!r})").writable_session("main")
    from icechunk import xarray as icechunks

    def job():
        sst = xr.DataArray(sk.arange(4.0).cumsum(), dims="x", name="sst")
        icechunks.to_icechunk(sst, session, mode="w")

    sk.compat.enable()
    try:
        explanation = sk.explain(job, show=False)
    finally:
        sk.compat.disable()
    assert not explanation.refused and "cumsum" in str(explanation)
    assert not session.has_uncommitted_changes


class Remote(AsyncFileSystem):
    """It is made as s3fs is."""

    protocol, cachable = "remote", False

    def __init__(self):
        super().__init__()
        self.changes = []

    async def _rm(self, path, **options):
        self.changes.append(path)

    async def _pipe_file(self, path, value, **options):
        self.changes.append(path)

    def _open(self, path, mode, **options):
        return Upload(self, path, mode)


class Upload(AbstractBufferedFile):
    def _upload_chunk(self, final=False):
        self.fs.changes.append(self.path)


@pytest.mark.filterwarnings("ignore:fs .* was not created with")
@pytest.mark.parametrize(
    "change",
    [
        lambda system: system.rm("old", recursive=True),
        lambda system: system.pipe("old", b"new"),
        lambda system: system.open("old", "wb").close(),
        lambda system: zarr.core.sync.sync(FsspecStore(system, path="a").delete_dir("old")),
    ],
)
def test_nor_does_fsspec_change_any(mesh, change):
    system = Remote()
    assert sk.explain(lambda: change(system), show=False).refused and not system.changes
    change(system)
    assert system.changes


def test_but_memory_is_not_remote(mesh):
    with sk.Mesh(2, dry_run=True):
        array = zarr.create_array("memory://look", data=np.ones(4), overwrite=True)
    assert array[...].sum() == 4
