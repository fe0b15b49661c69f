"""A head talks only to its own cluster."""

import contextlib
import os
import select
import socket
import subprocess
import sys
from pathlib import Path

import psutil

from skerry.system.watchdog import comes_true
from tests.support.cases import case, main, own_network
from tests.support.scenes.sites import need


def folders_of_ray(node):
    for process in psutil.Process(node.pid).children(recursive=True):
        with contextlib.suppress(psutil.Error, KeyError):
            yield Path(process.environ()["RAY_TMPDIR"])


@case("security", seconds=300)
def head_asks_no_clouds_metadata_service():
    """Ray would ask which cloud it is on, though its usage statistics are off. The address is our
    own here, in a network that has nothing but loopback."""
    need("ray")
    own_network("ip address add 169.254.169.254/32 dev lo")
    service = socket.create_server(("169.254.169.254", 80))
    os.environ["HOME"] = os.getcwd()
    words = "-um skerry node --head 127.0.0.1 --data data --cores 2"
    with subprocess.Popen([sys.executable, *words.split()]) as node:

        def is_past_it():
            logs = {log for x in folders_of_ray(node) for log in x.glob("*/*/logs/dashboard.log")}
            return any("Usage reporting is disabled" in log.read_text() for log in logs)

        try:
            assert comes_true(is_past_it, 240, 0.5), "Ray never came to its usage statistics"
        finally:
            node.terminate()
    assert not select.select([service], [], [], 0)[0], "the service was called"


if __name__ == "__main__":
    main()
