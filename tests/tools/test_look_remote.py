"""A look refuses to change remote storage through any of the usual clients."""

import io
import subprocess
import sys
import urllib.request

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
