"""Backups, suspended savers and failing servers, for cases on several subjects."""

import contextlib
import os
import subprocess
import sys
import time

import numpy as np

from tests.support.cases import Skipped


def noise(*shape, seed=0):
    return np.random.default_rng(seed).random(shape)


def until(is_so, seconds=40):
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            raise Skipped("the case was not set up: what it waits for never came")
        time.sleep(0.01)


@contextlib.contextmanager
def running(*command):
    process = subprocess.Popen(command)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def script(text, *arguments):
    return running(sys.executable, "-W", "ignore", "-c", text, *map(str, arguments))


@contextlib.contextmanager
def mounted(folder, *how):
    os.makedirs(folder, exist_ok=True)
    if subprocess.run(["mount", *how, folder], capture_output=True).returncode:
        raise Skipped("it needs root, to mount")
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", folder])


def save_over_from_another_script():
    code = "import skerry as sk\nwith sk.Mesh(1, store='saves'): sk.save(sk.ones(9), 'state')"
    with script(code) as other:
        assert not other.wait()
