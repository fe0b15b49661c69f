"""Bugs that need many workers. Each case uses about the smallest mesh that shows its bug."""

import ctypes
import os
import re
import resource
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main
from tests.support.stores import begun

MiB = 2**20


def save_and_lose_a_machine():
    """A field of 2 MB, which is just too large for the driver to carry to the workers."""
    field = np.random.default_rng(0).integers(0, 100, (720, 360))
    with sk.Mesh((2, 2), machines=2, store=begun("store")):
        sk.save(sk.asarray(field), "field")
    shutil.rmtree("store/machine-0")
    return field


def keep_to_cores(count):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:count])


def memory(mesh, key):
    texts = (Path(f"/proc/{worker.pid}/status").read_text() for worker in mesh.workers)
    return np.array([int(re.search(key + r":\s+(\d+)", text)[1]) * 1024 for text in texts])


def idle(mesh):
    """Each worker's memory once it has done a little work, and then has rested."""
    (sk.random.default_rng(0).random((2 * mesh.size, 2 * mesh.size)) + 1).sum().item()
    mesh.wait()
    time.sleep(1.5)
    return memory(mesh, "VmRSS")


def forget_peaks(mesh):
    mesh.wait()
    time.sleep(1.5)
    for worker in mesh.workers:
        Path(f"/proc/{worker.pid}/clear_refs").write_text("5")


@case("promise", seconds=240, measured=True, long=True)
def a_sound_disk_is_not_given_up_because_many_workers_call_it():
    """A field is loaded onto 16 x 32 workers from the one disk that is left, though all of them
    call that disk at once."""
    field = save_and_lose_a_machine()
    keep_to_cores(4)
    with sk.Mesh((16, 32), store=begun("store")):
        found = sk.load("field", placements=[sk.Replicate(), sk.Replicate()]).to_numpy()
    assert np.array_equal(found, field)


@case("promise")
def a_stand_in_disk_takes_more_links_than_the_soft_limit_on_files():
    """Guarantee 3. A load onto 16 x 32 workers needs more than the usual soft limit of 1,024
    open files in a disk's server. The case scales both down, to 48 workers and a limit of 64.
    """
    field = save_and_lose_a_machine()
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if 0 <= hard < 1024:
        raise Skipped("the hard limit on open files is low too")
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard))
    with sk.Mesh(48, store=begun("store")):
        found = sk.load("field", placements=[sk.Replicate()]).to_numpy()
    assert np.array_equal(found, field)


def use_ethernets_packets():
    """Loopback has packets of 64 KiB, and so sockets that take megabytes at once."""
    if not shutil.which("ip") or ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        raise Skipped("this needs `ip`, and the right to make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)


@case("promise", seconds=180, measured=True)
def sending_one_shard_to_many_machines_holds_under_two_shards():
    """The bound. An array of 16 MiB lies on one worker, and is replicated over 128. It needs
    packets of Ethernet's size, so the case makes a network namespace of its own."""
    use_ethernets_packets()
    shard = 16 * MiB
    with sk.Mesh((8, 16), machines=8) as mesh:
        base = idle(mesh)
        x = sk.random.default_rng(0).random((1, shard // 8)).redistribute([sk.Shard(0)] * 2)
        forget_peaks(mesh)
        x = x.redistribute([sk.Replicate()] * 2)
        mesh.wait()
        peak = (memory(mesh, "VmHWM") - base).max()
    assert peak < 2 * shard, f"{peak / shard:.2f} shards"


@case("promise", seconds=300, measured=True, long=True)
def an_all_to_all_of_512_workers_holds_under_two_shards():
    """The bound, with its floor of 4 MiB, for rows to columns on 16 x 32 workers whose shards have
    only 8 MiB."""
    side = 512 * 45
    shard = 8 * side * side // 512
    with sk.Mesh((16, 32), machines=16) as mesh:
        base = idle(mesh)
        x = sk.random.default_rng(0).integers(0, 100, (side, side)).redistribute([sk.Shard(0)] * 2)
        forget_peaks(mesh)
        x = x.redistribute([sk.Shard(1)] * 2)
        mesh.wait()
        peak = (memory(mesh, "VmHWM") - base).max()
    assert peak < max(2 * shard, 1.5 * shard + 4 * MiB), f"{peak / shard:.2f} shards"


@known_bug
@case("promise", seconds=300, measured=True, long=True)
def an_all_to_all_of_tiny_shards_among_hundreds_of_workers_passes_the_floor():
    """The same, for shards of 2 MiB on 256 workers.

    Cause: the first link to another machine maps 4 MiB of the cipher's code, which is all of the
    floor, and the links and the lists of pieces take about 5 KiB more for each peer.
    """
    side = 256 * 32
    shard = 8 * side * side // 256
    with sk.Mesh(256, machines=8) as mesh:
        base = idle(mesh)
        x = sk.random.default_rng(0).random((side, side), placements=[sk.Shard(0)]).persist()
        forget_peaks(mesh)
        x = x.redistribute([sk.Shard(1)]).persist()
        peak = (memory(mesh, "VmHWM") - base).max()
    assert peak < max(2 * shard, 1.5 * shard + 4 * MiB), f"{peak / shard:.2f} shards"


@case("promise", measured=True)
def the_first_of_each_group_keeps_to_the_memory_limit():
    """Guarantee 5: what does not fit is spilled or refused. tests/chaos/README.md: a worker's
    growth stays "within the limit and 64 MiB". That includes what we make it import."""
    import xarray as xr

    limit = 32 * MiB
    data, groups = np.random.default_rng(0).random((40, 3000)), np.arange(40) % 13
    with sk.Mesh(2, memory_limit=limit) as mesh:
        field = xr.DataArray(sk.asarray(data), {"g": ("t", groups)}, ("t", "s"))
        field.groupby("g").sum().data.to_numpy()
        base = idle(mesh)
        try:
            assert np.array_equal(field.groupby("g").first().data.to_numpy(), data[:13])
        except sk.PlanError:
            return
        grown = (memory(mesh, "VmHWM") - base).max()
    assert grown < limit + 64 * MiB, f"{grown / MiB:.0f} MiB"


if __name__ == "__main__":
    main()
