"""P20. A full disk during `to_netcdf` must not end the script."""

import subprocess
import sys
import tempfile

from tests.support.cases import TRIGGER, Skipped, case, main

SCRIPT = """
import gc, os, shutil, sys, numpy as np, xarray as xr, skerry as sk
os.chdir(sys.argv[1])
how, free = eval(sys.argv[2]), int(sys.argv[3])
fields = {k: (("t", "y", "x"), np.random.rand(12, 128, 128)) for k in "ab"}
want = xr.Dataset(fields, {"t": range(12)})
mesh = sk.Mesh(2)
ds = want.chunk(t=3, chunked_array_type="skerry")
if int(sys.argv[4]):
    want["c"] = ds["c"] = "p", np.random.rand(int(sys.argv[4]))
with open("filler", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(".").free - free)
try:
    ds.to_netcdf("out.nc", **how)
except Exception as error:
    print("raised", repr(error)[:90], flush=True)
gc.collect()
os.remove("filler")
ds.to_netcdf("out.nc", **how)
assert xr.load_dataset("out.nc").equals(want)
"""


def _write(how, free, in_memory=0):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        raise Skipped("it needs a mount namespace")
    with tempfile.TemporaryDirectory() as folder:
        mount = f'mount -t tmpfs -o size=24m x {folder} && exec "$@"'
        arguments = folder, repr(how), str(free if TRIGGER else 2**24), str(in_memory)
        script = [sys.executable, "-c", SCRIPT, *arguments]
        status = subprocess.run(["unshare", "-m", "sh", "-c", mount, "sh", *script]).returncode
    assert status == 0, f"the script ended with {status}"


@case("crash")
def a_full_disk_under_netcdf_3_leaves_the_script_alive():
    _write({"format": "NETCDF3_64BIT"}, 2_000_000)


@case("crash")
def a_full_disk_under_netcdf_3_with_records_leaves_the_script_alive():
    _write({"format": "NETCDF3_64BIT", "unlimited_dims": ["t"]}, 2_000_000)


@case("crash")
def a_full_disk_under_h5netcdf_leaves_the_script_alive():
    _write({"engine": "h5netcdf"}, 4096)


@case("crash")
def nor_does_a_disk_that_has_room_only_for_the_header_end_it():
    """The library itself would write the variable that is in memory."""
    _write({"engine": "h5netcdf"}, 4_000_000, in_memory=600_000)


if __name__ == "__main__":
    main()
