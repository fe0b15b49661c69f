"""Changes that happen out of a function's sight."""

import contextlib
import ctypes
import os
import struct
import warnings
from pathlib import Path

import numpy as np
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.mishaps import (
    noise,
)

warnings.simplefilter("ignore")


def assert_of_one_table(look_up, edit, before=lambda: None, pure=None):
    """A streamed map gets `look_up()` at two places, which are read before and after `edit`."""

    def filled(classes):
        return np.array([1.0, look_up()])[classes]

    classes = np.zeros((40, 200_000), np.uint8)  # more than the audit takes
    classes[[7, 33], 0] = 1
    zarr.create_array("classes", data=classes, chunks=(1, 200_000))
    with sk.Mesh(1, pure=pure):
        x = sk.open_zarr("classes").rechunk((1, -1))
        float(sk.map_blocks(filled, x, dtype=float)[0, 0])  # This does the imports.
        before()
        y = sk.map_blocks(filled, x, dtype=float)
        first = y[:20].to_numpy().max()
        if TRIGGER:
            edit()
        with contextlib.suppress(RuntimeError):
            second = y[20:].to_numpy().max()
            assert first == second, f"one result has {first} and {second} for one class"


def refuse_seccomp():
    """From now on that call fails here and in every child, as an older kernel would have it."""
    number = {"x86_64": 317, "aarch64": 277}[os.uname().machine]
    steps = (0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50016), (6, 0, 0, 0x7FFF0000)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *x) for x in steps))
    prctl, no_new_privileges, set_filter = ctypes.CDLL(None).prctl, 38, 22
    assert not prctl(no_new_privileges, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    assert not prctl(set_filter, ctypes.c_ulong(2), struct.pack("HP", 4, ctypes.addressof(code)))


@case("wrong")
def file_that_a_function_has_cached_is_no_longer_watched():
    """A function fetches its table into a file if that is absent, and reads it from there. Another
    program updates the file between two reads of the result.

    P113, P8. It takes plain use. With the file there from the start, the second read raises.

    Expected: one table's values, or an error. Got: half of the result from each.
    """
    table = Path("table.txt")

    def look_up():
        if not table.exists():
            table.write_text("2")
        return float(table.read_text())

    assert_of_one_table(look_up, lambda: table.write_text("3"), before=table.unlink, pure=False)


@case("wrong")
def write_to_the_breakpoints_of_a_spline_is_ignored():
    """P37, P174. It takes plain use, of an uncommon kind: `spline.x[:] += 1` shifts a spline.

    Expected: SciPy's values, or an error, as a write to `spline.c` gives. Got: the unshifted ones.

    Cause: `Interpolator.__getattr__` in scipy/interpolate.py makes a fresh copy of each attribute
    in `_OF_ANY_LINE`, and returns it before the line that makes copies read-only.
    """
    from skerry.scipy.interpolate import CubicSpline

    def shifted(values):
        spline = CubicSpline(np.arange(10.0), values)
        if TRIGGER:
            spline.x[:] += 1
        return np.asarray(spline(4.5))

    expected = shifted(noise(10, 3))
    with sk.Mesh(2), contextlib.suppress(*[ValueError] * TRIGGER):
        assert np.allclose(found := shifted(sk.asarray(noise(10, 3))), expected), found


@case("wrong")
def older_kernel_misses_a_file_in_c_beside_one_in_python():
    """K16. A function reads its settings in Python, and its table through Arrow. The table changes
    between two reads of the result.

    P145, P113. It takes plain use, before Linux 5.5 or wherever `seccomp` is refused, as it is
    here. Expected: one table's values, or an error. Got: half of the result from each.
    """
    import pyarrow

    def look_up():
        with pyarrow.OSFile(Path("settings.txt").read_text()) as file:
            return float(file.read())

    refuse_seccomp()
    Path("settings.txt").write_text("table.txt")
    Path("table.txt").write_text("2")
    assert_of_one_table(look_up, lambda: Path("table.txt").write_text("3"))


@case("wrong")
def older_kernel_runs_a_function_on_its_line():
    """Nothing there would show what it reads later."""
    refuse_seccomp()
    zarr.create_array("ones", data=np.ones((40, 200_000)), chunks=(1, 200_000))
    with sk.Mesh(2, audit=0):
        x, results = sk.open_zarr("ones").rechunk((1, -1)), []
        for gain in 1, 2, 3:
            Path("gain").write_text(str(gain))
            results.append(sk.map_blocks(lambda a: a * int(Path("gain").read_text()), x))
        assert [float(y.mean()) for y in results] == [1, 2, 3]


@case("wrong")
def collectives_in_a_loop_are_swapped_with_no_error():
    """P10. Ranks go through one loop in different orders. Expected: 100, or `MeshError`."""

    def mean(comm, shard):
        parts = {"total": shard.sum(keepdims=True), "count": np.array([float(shard.size)])}
        for name in sorted(parts, reverse=TRIGGER and comm.rank == 1):
            parts[name] = comm.all_reduce(parts[name], axis=0)
        return parts["total"] / parts["count"]

    with sk.Mesh(2), contextlib.suppress(*[sk.MeshError] * TRIGGER):
        x = sk.full(1000, 100.0, placements=[sk.Shard(0)])
        found = sk.local_map(mean, x, placements=[sk.Shard(0)]).to_numpy().tolist()
        assert found == [100, 100], found


if __name__ == "__main__":
    main()
