"""Network namespaces, and links in them that silently drop packets."""

import contextlib
import functools
import subprocess
import sys
import time
from pathlib import Path

import pytest

_ROOT = Path(__file__).parents[2]
_SINK = """link set lo up
link add sink type veth peer name drain
link set sink up arp off
link set drain up
route add default dev sink table 9
rule add pref 100 lookup local
rule del pref 0"""


def run_isolated(function, *arguments):
    """Call a test module's function in a new process, which has a network of its own."""
    if not _may_isolate():
        pytest.skip("this user may not create network namespaces")
    module = ".".join(Path(function.__code__.co_filename).relative_to(_ROOT).with_suffix("").parts)
    code = (
        f"import {__name__} as n, {module} as m; n.prepare(); m.{function.__name__}(*{arguments})"
    )
    subprocess.run(["unshare", "-rn", sys.executable, "-c", code], cwd=_ROOT, check=True)


@functools.cache
def _may_isolate():
    return not subprocess.run(["unshare", "-rn", "true"]).returncode


def ip(commands, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input=commands, text=True, check=True)


def prepare(inside=()):
    ip(_SINK, inside)
    setting = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
    subprocess.run([*inside, "sh", "-c", setting], check=True)


def drop(selector, inside=()):
    """From now on, packets sent that match, such as "to 10.0.0.2", vanish."""
    ip(f"rule add pref 10 {selector} lookup 9", inside)


def heal(inside=()):
    ip("rule flush table 9", inside)


@contextlib.contextmanager
def machines(count):
    """Namespaces on one bridge: each one's address, and the words that run a command in it."""
    ip("link add hub type bridge\naddr add 10.9.0.254/24 dev hub\nlink set hub up")
    holders, found = [], []
    try:
        for k in range(count):
            holders.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "3600"]))
            while Path(f"/proc/{holder.pid}/comm").read_text() != "sleep\n":
                time.sleep(0.01)
            address, inside = f"10.9.0.{k + 1}", ("nsenter", "-n", f"-t{holder.pid}")
            ip(f"link add m{k} master hub up type veth peer name eth0 netns {holder.pid}")
            ip(f"addr add {address}/24 dev eth0\nlink set eth0 up", inside)
            prepare(inside)
            found.append((address, inside))
        yield found
    finally:
        for holder in holders:
            holder.kill()
