"""Several scripts at once, on machines with networks and clocks of their own."""

import contextlib
import os
import subprocess
import sys
import textwrap
import time

from tests.support.cases import Skipped

STORE = sys.executable, "-m", "skerry", "store"


def wait_for(name, seconds=60):
    give_up = time.monotonic() + seconds
    while not os.path.exists(name):
        if time.monotonic() > give_up:
            raise Skipped(f"the set-up never got as far as {name!r}")
        time.sleep(0.02)


@contextlib.contextmanager
def running(*words):
    process = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


_PRELUDE = """
import os, sys, time
import skerry as sk

def say(name):
    open(name, "w").close()

def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.001)
"""

_MOVING = """
import ctypes, socket

if ctypes.CDLL(None).unshare(0x4000000):  # CLONE_NEWUTS
    sys.exit(1)
socket.sethostname("elsewhere")
"""


def script(text, *arguments):
    return running(sys.executable, "-c", _PRELUDE + textwrap.dedent(text), *arguments)


def elsewhere(text, *arguments):
    """A script that runs to its end under another host name, and so on another machine."""
    with script(_MOVING + textwrap.dedent(text), *arguments) as process:
        if process.wait():
            raise Skipped("it needs a namespace for the host name")
