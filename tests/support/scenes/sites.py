"""Scripts, nodes and Slurm in namespaces of their own. Nothing is sent beyond their loopback."""

import ctypes
import functools
import os
import pickle
import subprocess
import sys
import textwrap
import time
import traceback
from importlib.util import find_spec
from pathlib import Path

from tests.support.cases import Skipped

SKERRY = [sys.executable, "-P", "-m", "skerry"]

HEAD = "127.0.0.1:7400"  # the default, which is free since such a case has a network of its own

PRELUDE = f"import os, signal, sys, time, numpy as np, skerry as sk\nHEAD = {HEAD!r}\n"


def until(condition, patience):
    end = time.monotonic() + patience
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return found


def text_of(name):
    return Path(name).read_text() if Path(name).exists() else ""


def last_line(text):
    return text.strip().rpartition("\n")[2]


def need(*modules):
    for module in modules:
        if not find_spec(module):
            raise Skipped(f"it needs {module}")


def run(*words, **variables):
    """The exit status of a command, and all that it has printed."""
    done = subprocess.run(
        words,
        env=os.environ | variables,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    print(done.stdout, flush=True)
    return done.returncode, done.stdout


def script(name, code):
    Path(name).write_text(PRELUDE + textwrap.dedent(code))
    return name


def python(name, code, **variables):
    return run(sys.executable, "-u", script(name, code), **variables)[1]


def start(log, *words, **variables):
    with open(log, "a") as file:
        return subprocess.Popen(words, env=os.environ | variables, stdout=file, stderr=file)


def isolated(function):
    """Give a case its own processes, mounts and loopback network, so that nothing outlives it."""

    @functools.wraps(function)
    def inside():
        if os.geteuid() or ctypes.CDLL(None).unshare(0x20000 | 0x20000000 | 0x40000000):
            raise Skipped("it needs root, for namespaces")
        outcome = Path("outcome").absolute()
        if first := os.fork():
            os.waitpid(first, 0)
            if error := pickle.loads(outcome.read_bytes()):
                raise error
            return
        if second := os.fork():  # The first process of a namespace must reap its orphans.
            while os.wait()[0] != second:
                pass
            os._exit(0)
        error = None
        try:
            os.environ.update(HOME=os.path.abspath("home"), PATH=os.environ["PATH"] + ":/usr/sbin")
            os.environ["TMPDIR"] = "/mnt"  # Ray's sockets need a short path.
            line = "mount --make-rprivate / && mount -t proc proc /proc && ip link set lo up"
            line += " && mount -t tmpfs none /dev/shm"
            line += " && mkdir home && mkdir -m 1777 tmp && mount --bind tmp /mnt"
            subprocess.run(line, shell=True, check=True)
            function()
        except BaseException as raised:
            traceback.print_exc()
            kind = Skipped if isinstance(raised, Skipped) else AssertionError
            error = kind(raised if type(raised) is kind else repr(raised))
        outcome.write_bytes(pickle.dumps(error))
        sys.stdout.flush()
        os._exit(0)

    return inside


def start_node(k, *options, before=(), **variables):
    """Node 0 is the head. Each has its own address on loopback, and so stands in for a machine."""
    need("ray")
    own = f"--name=n{k}", f"--data=data-{k}", f"--interface=127.0.0.{k + 1}"
    ports = f"--ports={7400 + 200 * k}-{7599 + 200 * k}"  # within the default range
    words = *before, *SKERRY, "node", f"--head={HEAD}", *own, ports, "--memory=2G", *options
    return start(f"node-{k}.log", *words, **variables)


def await_nodes(count):
    for k in range(count):
        assert until(lambda k=k: "has joined" in text_of(f"node-{k}.log"), 60), "no node started"
