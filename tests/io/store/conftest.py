import contextlib
import subprocess
import sys
from collections.abc import Iterator

import pytest


@pytest.fixture(scope="session")
def s3() -> Iterator[dict[str, str]]:
    with s3_server() as (_, variables):
        yield variables


@contextlib.contextmanager
def s3_server() -> Iterator[tuple[int, dict[str, str]]]:
    """The pid of an S3 server on the loopback, with a bucket "ocean", and the variables for it."""
    import urllib.request

    script = (
        "import sys; from moto.server import ThreadedMotoServer as S; s = S('127.0.0.1', 0, False);"
        "s.start(); print(s.get_host_and_port()[1], flush=True); sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as server:
        endpoint = f"http://127.0.0.1:{int(server.stdout.readline())}"
        urllib.request.urlopen(urllib.request.Request(f"{endpoint}/ocean", b"", method="PUT"))
        variables = {
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
        }
        try:
            yield server.pid, variables
        finally:
            server.kill()
