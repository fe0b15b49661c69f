"""The default mesh where memory is short."""

import subprocess
import sys
import textwrap

from tests.support.cases import TRIGGER, Skipped, case, known_bug, main


def python(code):
    return [sys.executable, "-c", textwrap.dedent(code)]


@known_bug
@case("crash", seconds=120)
def default_mesh_overfills_a_small_container():
    """Plain use: in a container of 1 GiB, a script with no function of its own fills the default
    mesh until it spills, and writes one array to Zarr. Expected all its processes to stay within 1
    GiB."""
    limit = 2**30
    container = f"""
        mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit 77
        echo {limit} | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes
        PATH=/nowhere exec "$@"
    """
    command = ["unshare", "-rm", "sh", "-c", container, "sh"]
    if subprocess.run([*command, sys.executable, "-V"]).returncode:
        raise Skipped("it needs a mount namespace")
    job = f"""
        import psutil, skerry as sk, xarray as xr
        def held():
            family = psutil.Process(), *psutil.Process().children(recursive=True)
            lines = [line.split() for x in family for line in open(f"/proc/{{x.pid}}/smaps_rollup")]
            return 1024 * sum(int(x[1]) for x in lines if x[0] in ("Pss_Anon:", "Pss_Shmem:"))
        for name in "memory.current", "memory/memory.usage_in_bytes":
            with open(f"/sys/fs/cgroup/{{name}}", "w") as file:
                print(held(), file=file)
        generator, fields, most = sk.random.default_rng(0), [], 0
        for _ in range({36 if TRIGGER else 12}):
            fields.append(generator.random((4, 1000, 1000)).cumsum(1))
            float(fields[-1].max())
            most = max(most, held())
        xr.Dataset({{"sst": (("t", "y", "x"), fields[-1])}}).to_zarr("out", consolidated=False)
        print(max(most, held()))
    """
    most = int(subprocess.check_output([*command, *python(job)]))
    assert most < limit, f"{most >> 20} MiB are held under a limit of {limit >> 20}"


if __name__ == "__main__":
    main()
