"""In a container, the script shares one limit on memory with its local workers."""

import subprocess
import sys

from tests.support.cases import TRIGGER, Skipped, case, main

LIMIT = 2**30
# These are only files in a namespace of the script's own, so nothing is enforced.
IN_A_CONTAINER = f"""
mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 77
echo {LIMIT} | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes
exec "$@"
"""
SCRIPT = """
import os, sys, xarray as xr, skerry as sk
from skerry.system.linux import ProcessTree

with sk.Mesh(2):
    sst = xr.DataArray(sk.random.default_rng(0).random((int(sys.argv[1]), 1000, 1000)))
    sst = sst.persist() if sys.argv[2] == "True" else sst.cumsum("dim_0")
    try:
        read = sst.compute()
    except sk.PlanError:
        assert int(sys.argv[1]) > 30, "it would have fitted"
    family = os.getpid(), *ProcessTree().descendants(os.getpid())
    lines = [line.split() for pid in family for line in open(f"/proc/{pid}/smaps_rollup")]
    print(1024 * sum(int(x[1]) for x in lines if x[0] in ("Pss_Anon:", "Pss_Shmem:")))
    assert sst[0, 0, 0] < 1
"""


def _assert_stays_within_the_limit(maps, is_persisted):
    command = ["unshare", "-rm", "sh", "-c", IN_A_CONTAINER, "sh"]
    if subprocess.run([*command, "true"]).returncode:
        raise Skipped("it needs a mount namespace")
    command += sys.executable, "-c", SCRIPT, str(maps), str(is_persisted)
    held = int(subprocess.check_output(command))
    assert held < LIMIT, f"{held >> 20} MiB are held under a limit of {LIMIT >> 20}"


@case("crash")
def compute_is_refused_if_the_workers_have_filled_the_container():
    _assert_stays_within_the_limit(80 if TRIGGER else 30, is_persisted=True)


@case("crash")
def compute_is_refused_if_the_workers_fill_the_container_as_they_compute():
    _assert_stays_within_the_limit(66 if TRIGGER else 30, is_persisted=False)


@case("promise")
def compute_is_not_refused_if_the_container_has_room_for_both():
    _assert_stays_within_the_limit(30, is_persisted=True)


if __name__ == "__main__":
    main()
