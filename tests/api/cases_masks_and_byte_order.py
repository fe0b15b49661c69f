"""Big-endian dtypes and persisted views, after their fixes."""

import contextlib
import shutil
import warnings

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.io.formats.cases_persisted_views import _file
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.stores import begun

warnings.simplefilter("ignore")

DATA = np.arange(1.0, 13).reshape(4, 3)
ASKED = ">f4" if TRIGGER else "f4"


def _with_other_bytes(lines):
    def run(line, xp):
        scope = {"np": np, "xr": xr, "xp": xp, "ASKED": ASKED}
        scope |= {"x": xp.asarray(DATA.copy()), "big": xp.asarray(DATA.astype(ASKED))}
        return np.asarray(eval(line, scope)).tobytes()

    with sk.Mesh(1):
        return [line for line in lines if run(line, sk) != run(line, np)]


@case("wrong")
def every_way_to_make_or_cast_an_array_as_big_endian_gives_such_bytes():
    """P1, and accuracy.md: "An array that you make or cast as big-endian is read into the script
    so, as are its slices, reshapes and copies". These are little-endian, in silence.

    Cause: `dtype_metadata.inherit` drops the order inside any other operation, and these neither
    call `given` last nor are in `PASSED_ON_BY`.
    """
    wrong = _with_other_bytes(
        [
            *("np.concatenate([x, x], dtype=ASKED)", "np.stack([x, x], dtype=ASKED)"),
            *("np.vstack([x, x], dtype=ASKED)", "xp.array(x, ASKED, ndmin=3)"),
            *("xp.full((2, 3), x[0], ASKED)", "np.full_like(big, x[0])"),
            *("xp.indices((2, 2), ASKED)", "np.atleast_3d(big)", "np.atleast_2d(big[0])"),
            *("np.rollaxis(big, 1)", "np.meshgrid(big[0], big[1])[0]"),
            *("xr.DataArray(x).max().astype(ASKED).values", "xr.DataArray(big)[0, 1].values"),
        ]
    )
    assert not wrong, wrong


@case("promise")
def a_reduction_of_big_endian_data_may_go_to_a_big_endian_out():
    """P1. Right at 444eece. Now TypeError: "The `dtype` and `signature` arguments to ufuncs only
    select the general DType". Cause: `protocols.dtype_for` passes on `out`'s byte order."""
    lines = [
        *(f"np.{f}(big, 0, out=np.zeros_like(big[0]))" for f in ("sum", "mean", "nanmean", "prod")),
        *("np.cumsum(big, 0, out=big)", "np.einsum('ij->j', big, out=np.zeros_like(big[0]))"),
        *("big.cumsum(0, dtype=big.dtype)", "np.trace(big, dtype=big.dtype)"),
    ]
    assert not _with_other_bytes([f"{line} + 0" for line in lines])


def _write_above_a_persisted_slice(data):
    with sk.Mesh(2, memory_limit="24 MiB", spill=False):
        x = sk.open_zarr("source")
        early = x[: 2000 if TRIGGER else 600].persist()
        x -= 1
        assert np.isclose(float(x.sum()), (data - 1).sum())
        assert np.isclose(float(early.sum()), (data[: len(early)] - 1).sum())


@case("promise")
def a_file_too_large_for_memory_is_still_streamed_after_a_write_above_its_persisted_slice():
    """P37, P57. The new slice is computed in panels that lie across the chunks."""
    _write_above_a_persisted_slice(_file(8000))


@known_bug
@case("promise")
def a_tiled_file_too_large_for_memory_is_still_streamed_after_a_write_above_its_persisted_slice():
    """P37, P57. The write raises `PlanError`, as one worker computes all of `persist_again`'s new
    slice before it is spread. reading.md allows a refusal, but the slice itself would fit."""
    data = _file(8000)
    zarr.create_array("source", data=data, chunks=(100, 250), compressors=None, overwrite=True)
    _write_above_a_persisted_slice(data)


@case("promise")
def the_usual_recipe_makes_big_endian_data_native():
    """P1. It is pandas's and Astropy's for FITS, and was right at 444eece, where its test was
    false. Cause: arrays now say that they are big-endian, but have no `byteswap` and no `view`."""
    with sk.Mesh(1):
        x = sk.asarray(DATA.astype(ASKED))
        if not x.dtype.isnative:
            x = x.byteswap().view(x.dtype.newbyteorder())
        assert np.array_equal(x.to_numpy(), DATA)


@case("promise")
def an_opened_file_whose_save_a_rerun_skipped_outlives_that_file():
    """P30. A rerun goes on without the file, as a first run does."""
    data = _file()
    for is_last in (False, True) if TRIGGER else (True,):
        with (
            contextlib.suppress(SystemExit),
            sk.Mesh(2, machines=2, store=begun("saves"), resume="job") as mesh,
        ):
            sk.save(x := sk.open_zarr("source"), "imported")
            if not is_last:
                mesh.release()
                raise SystemExit
            shutil.rmtree("source")
            assert np.array_equal(x.to_numpy(), data)


if __name__ == "__main__":
    main()
