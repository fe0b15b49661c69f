"""Writes to an S3 whose answers mislead, or whose requests land late."""

import contextlib
import http.client
import http.server
import secrets
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import obstore
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats.publishing import folders
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish import leases, object_tree, trees
from skerry.io.formats.zarr.publish.object_tree import Objects
from tests.io.formats.test_leases import stored, unrenewed  # noqa: F401
from tests.io.formats.test_publishing import OLD, archive, dataset, ours

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")
FAILURE = 200, {}, b"<Error><Code>ServiceUnavailable</Code></Error>"


class Request(http.server.BaseHTTPRequestHandler):
    """It is passed on to S3, unless the server's `instead` gives an answer."""

    def serve(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, body = self.server.instead(self) or self.pass_on()
        self.send_response_only(status)
        for name, value in {"Content-Length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve

    def pass_on(self):
        with contextlib.closing(http.client.HTTPConnection(self.server.behind)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            answer = connection.getresponse()
            return answer.status, dict(answer.headers), answer.read()

    def is_of(self, key):
        return self.path.partition("?")[0].endswith(f"{self.server.prefix}/{key}")

    def deletes(self, key):
        is_named = f"{self.server.prefix}/{key}<".encode() in self.body
        return is_named or (self.command == "DELETE" and self.is_of(key))


@pytest.fixture
def gateway(s3):
    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, prefix = 256, secrets.token_hex(4)
        behind = urllib.parse.urlsplit(s3["AWS_ENDPOINT_URL"]).netloc

        def instead(self, request):
            return None

        def store(self, below=""):
            options = s3 | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}"}
            return stores.store_at(f"s3://ocean/{self.prefix}{below}", options, read_only=False)

    with Server(("127.0.0.1", 0), Request) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


FAILING = {
    "a chunk's copy": lambda x: x.command == "PUT" and x.is_of("sst/c/1/0"),
    "metadata's copy": lambda x: "x-amz-copy-source" in x.headers and x.is_of("sst/zarr.json"),
    "an upload's end": lambda x: x.command == "POST" and x.body and x.is_of("sst/c/1/0"),
    "a deletion": lambda x: x.deletes("sst/c/2/0"),
}


@pytest.mark.parametrize("what", FAILING)
@pytest.mark.parametrize("times", [1, 100])
def test_a_failure_under_status_200_is_not_taken_for_done(mesh, gateway, monkeypatch, what, times):
    def fail(request):
        if FAILING[what](request) and len(failed) < times:
            failed.append(request)
            return FAILURE
        return None

    store, failed = archive(gateway.store()), []
    gateway.instead = fail
    if what == "an upload's end":
        monkeypatch.setattr(object_tree, "_LARGEST_COPY", 0)
    if times == 1 and "copy" in what:
        ours(-OLD[:4]).to_zarr(store, mode="w")
        for consolidated in True, False:
            found = stored(store, consolidated=consolidated)
            xr.testing.assert_identical(found, dataset(-OLD[:4]))
    else:
        with pytest.raises(sk.StoreError, match="The new one is whole at"):
            ours(-OLD[:4]).to_zarr(store, mode="w")
    assert failed


@pytest.mark.usefixtures("unrenewed")
@pytest.mark.parametrize("obeys_conditions", [True, False])
@pytest.mark.parametrize(("key", "mode"), [("sst/zarr.json", "w"), ("zarr.json", "r+")])
def test_a_late_deletion_of_metadata_is_fenced_or_keeps_others_out(
    mesh, gateway, key, mode, obeys_conditions
):
    """The second write's metadata has the same bytes as that which the first is deleting."""
    is_sent, may_land = threading.Event(), threading.Event()

    def delay(request):
        if not obeys_conditions and request.command == "DELETE":
            del request.headers["If-Match"]
        if request.deletes(key) and (not is_sent.is_set() or request.headers["If-Match"] in late):
            late.append(request.headers["If-Match"])
            is_sent.set()
            may_land.wait(120)

    ours(OLD).to_zarr(store := gateway.store())
    gateway.instead, late = delay, []
    with ThreadPoolExecutor(1) as thread:
        try:
            first = thread.submit(ours(-OLD).to_zarr, store, mode="w")
            assert is_sent.wait(120)
            refused = pytest.raises(sk.StoreError, match="may yet delete")
            with contextlib.nullcontext() if obeys_conditions else refused:
                ours(OLD + 10).to_zarr(store, mode=mode)
        finally:
            may_land.set()
    assert bool(first.exception()) == obeys_conditions
    right = dataset(OLD + 10 if obeys_conditions else -OLD)
    xr.testing.assert_identical(stored(store, consolidated=False), right)


@pytest.mark.usefixtures("unrenewed")
def test_our_own_deletion_of_metadata_that_got_no_answer_keeps_us_out(monkeypatch):
    async def unanswered(*_):
        raise stores.Unanswered("the request may still land")

    tree = trees.tree_of(zarr.storage.ObjectStore(obstore.store.MemoryStore()))
    monkeypatch.setattr(Objects, "_delete", unanswered)
    with pytest.raises(stores.Unanswered), tree.claimed(""):
        tree.delete("", ["zarr.json"])
    with pytest.raises(sk.StoreError, match="may yet delete"), tree.claimed(""):
        pass


@pytest.mark.usefixtures("unrenewed")
def test_a_dead_writers_copies_lose_their_source(monkeypatch):
    tree = trees.tree_of(zarr.storage.ObjectStore(obstore.store.MemoryStore()))
    tree.write(source := f"{folders.STAGED_WRITE}0/c/0", b"old")
    (lease := leases.Lease(tree, ""))._staged_writes = {f"{folders.STAGED_WRITE}0"}
    lease._write()
    monkeypatch.setattr(leases, "_has_ended", lambda _: True)
    monkeypatch.setattr(leases, "_long_dead", [])
    with tree.claimed(""):
        assert tree.read(source) is None


@pytest.mark.parametrize("writer", ["xarray", "skerry"])
def test_a_group_lists_a_member_that_was_replaced_through_a_store_of_its_own(mesh, gateway, writer):
    dataset(OLD).to_zarr(root := gateway.store(), group="g")
    if writer == "xarray":
        ours(-OLD[:3]).to_zarr(gateway.store("/g"), mode="w")
    else:
        sk.to_zarr(sk.asarray(-OLD[:3]), gateway.store("/g/sst"), overwrite=True)
    assert_array_equal(zarr.open_consolidated(root)["g/sst"][...], -OLD[:3])
