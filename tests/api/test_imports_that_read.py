"""A module that workers must import may read from a server, and may not change anything there."""

import http.server
import threading

import pytest

from tests.api.test_shipping import IMPORTED, mapped, module  # noqa: F401

DATASET = b"Dataset {\n Int32 n;\n} sea;\n"
PAGES = {
    "/sea.dds": DATASET,
    "/sea.das": b"Attributes {\n}\n",
    "/sea.dods": DATASET + b"Data:\n\0\0\0\2",
    "/n": b"2",
}
READS = {
    "urllib": "import urllib.request\nN = int(urllib.request.urlopen(URL + '/n').read())",
    "requests": "import requests\nN = int(requests.get(URL + '/n').text)",
    "netCDF4": "import netCDF4\nN = int(netCDF4.Dataset(URL + '/sea')['n'][...])",
}


@pytest.fixture
def server(monkeypatch):
    """A line that sets its URL, and the methods of its requests."""
    methods = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            methods.append(self.command)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(PAGES.get(self.path.partition("?")[0], b""))

        do_POST = do_GET

    monkeypatch.setenv("no_proxy", "localhost")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as served:
        (thread := threading.Thread(target=served.serve_forever, args=[0.01])).start()
        yield f"URL = 'http://localhost:{served.server_port}'\n", methods
        served.shutdown()
        thread.join()


@pytest.mark.parametrize("reader", READS)
def test_it_may_read(mesh, module, server, reader):  # noqa: F811
    pytest.importorskip(reader)
    assert mapped(module(IMPORTED.format(server[0] + READS[reader], "N"), "client").scale) == 2


@pytest.mark.parametrize("reader", READS)
def test_what_it_does_after_reading_is_seen(mesh, module, server, reader, tmp_path):  # noqa: F811
    pytest.importorskip(reader)
    path = tmp_path / "results"
    harm = f"\nLIBRARY.truncate({bytes(path)!r}, ctypes.c_long(0))"
    client = module(IMPORTED.format(server[0] + READS[reader] + harm, "N"), "client")
    path.write_text("a day's work")
    with pytest.raises(RuntimeError, match="would overwrite"):
        mapped(client.scale)
    assert path.read_text() == "a day's work"


def test_it_posts_nothing_again(mesh, module, server):  # noqa: F811
    setup = server[0] + READS["urllib"] + "\nurllib.request.urlopen(URL, b'a run').close()"
    with pytest.raises(RuntimeError, match="would use the network again"):
        mapped(module(IMPORTED.format(setup, "N"), "client").scale)
    assert server[1].count("POST") == 1
