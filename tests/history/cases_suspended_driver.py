"""A driver that is suspended during a request to an object store fails nothing."""

import os
import signal
import subprocess
import sys
import time

from tests.io.formats.cases_files import s3_server
from tests.support.cases import case, main

WAITS_FOR_AN_ANSWER = """
import asyncio
from skerry.io.formats.zarr import stores as zarrs
zarrs.sync(zarrs.answered(asyncio.to_thread(input, "\\n"), "the store", seconds=10))
"""
LOADS_WHEN_TOLD = """
import skerry as sk
with sk.Mesh(1, store="s3://ocean/store"):
    sk.save(sk.ones(8), "ones")
    input("\\n")
    print(flush=True)
    assert float(sk.load("ones").sum()) == 8
"""


@case("crash", seconds=120)
def deadline_of_a_request_to_an_object_store_stops_while_the_driver_is_suspended():
    """The answer comes just after it wakes, as when its whole machine was asleep."""
    words = sys.executable, "-c", WAITS_FOR_AN_ANSWER
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
        assert script.stdout.readline(), "the case was not set up"
        script.send_signal(signal.SIGSTOP)
        time.sleep(12)
        script.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        script.communicate(b"\n")
        assert script.returncode == 0, "the request was given up"


@case("crash", seconds=180)
def driver_that_is_suspended_in_a_request_to_s3_fails_nothing():
    """P21: "a suspended driver [...] fails nothing".

    The bucket takes two seconds over a request, and in that time the script is suspended for 25.
    """
    words = sys.executable, "-c", LOADS_WHEN_TOLD
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with s3_server() as (server, _), subprocess.Popen(words, **pipes) as script:
        assert script.stdout.readline(), "the case was not set up"
        server.send_signal(signal.SIGSTOP)
        os.write(script.stdin.fileno(), b"\n")
        script.stdout.readline()
        time.sleep(2)
        script.send_signal(signal.SIGSTOP)
        server.send_signal(signal.SIGCONT)
        time.sleep(25)
        script.send_signal(signal.SIGCONT)
        assert script.wait() == 0, "the load was refused"


if __name__ == "__main__":
    main()
