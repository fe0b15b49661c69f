"""Big-endian dtypes, masks and persisted views, after their fixes."""

import contextlib
import shutil
import warnings

import numpy as np
import xarray as xr

import skerry as sk
from tests.io.formats.cases_persisted_views import _file, _lose_a_worker
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.stores import begun

warnings.simplefilter("ignore")

DATA = np.arange(1.0, 13).reshape(4, 3)
ASKED = ">f4" if TRIGGER else "f4"


def _with_other_bytes(lines, **names):
    def run(line, xp):
        scope = {"np": np, "xr": xr, "xp": xp, "ASKED": ASKED, **names}
        scope |= {"x": xp.asarray(DATA.copy()), "big": xp.asarray(DATA.astype(ASKED))}
        return np.asarray(eval(line, scope)).tobytes()

    with sk.Mesh(1):
        return [line for line in lines if run(line, sk) != run(line, np)]


@case("wrong")
def a_quotient_by_netcdf4s_area_that_is_cast_last_to_big_endian_is_written_so():
    """P1, and accuracy.md: "So cast last, before `tofile`". The bytes are little-endian.

    Cause: `masked._of_one` passes the cast through `_filled`, whose `np.where` is native.
    """
    lines = ["(x / area).astype(ASKED)", "np.sqrt(x * area).astype(ASKED)"]
    wrong = _with_other_bytes(lines, area=np.ma.array([2.0, 4, 8]))
    assert not wrong, wrong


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


def _cleaned(xp):
    """A flux with NaN on land, divided by an area as netCDF4 reads it, and then zero on land."""
    flux = xp.asarray(np.where(DATA % 5 == 0, np.nan, DATA**2))
    return np.nan_to_num(flux / (np.ma.array if TRIGGER else np.array)([2.0, 4, 8]))


@case("wrong")
def zeros_from_nan_to_num_stay_zeros_through_a_cast():
    """P1. Right at 444eece. NumPy's elements are 0 on land, and ours are NaN again, in silence.

    Cause: `masked._filled` puts NaN back beneath the mask that `nan_to_num` kept.
    """
    with sk.Mesh(1):
        for line in ("y.astype('f4')", "y.clip(0, 9)", "y * 2"):
            got, want = (np.asarray(eval(line, {"y": _cleaned(xp)})) for xp in (sk, np))
            assert np.array_equal(got, want), (line, got)


@case("wrong")
def statistics_that_omit_nan_skip_masked_numbers_too():
    """P1. SciPy leaves out what is masked, and ours counts it as zeros. Cause: `_tables.handled`
    takes it that NaN lies beneath every mask, which `nan_to_num` no longer leaves there."""
    import scipy.stats

    from skerry.scipy import stats

    with sk.Mesh(1):
        try:
            got = np.asarray(stats.skew(_cleaned(sk), 0, nan_policy="omit"))
        except TypeError:
            return
        want = scipy.stats.skew(_cleaned(np), 0, nan_policy="omit")
        assert np.allclose(got, want), (got, want)


@case("promise")
def a_mean_over_land_may_be_filled_with_nan():
    """P1. Right at 444eece. Now it is refused, with advice to call `filled`, though the answer is
    the same whether NumPy's is masked or not. Cause: `Masked.filled` refuses every `_Unsure`."""

    def work(xp):
        area = np.ma.array([2.0, 4, 8], mask=False) if TRIGGER else np.array([2.0, 4, 8])
        heat = xp.asarray(DATA * [1, np.nan, 1]) * area
        # With an array for a mask, NumPy's own deviation of NaN is 0.
        bare = xp.asarray(DATA * [1, np.nan, 1]) * (np.ma.array(area.data) if TRIGGER else area)
        return [np.asarray(np.ma.filled(x, np.nan)) for x in (heat.mean(0), bare.std(0))]

    with sk.Mesh(1):
        assert np.allclose(work(sk), work(np), equal_nan=True)


@case("lost")
def a_quotient_by_netcdf4s_area_that_replaced_its_source_is_recovered():
    """P14, P55. Right at 444eece. Cause: `files._replace` persists the elements but not the mask,
    as `to_zarr` is in `masked._DROPPING`. A recovery reads the replaced source for the mask."""
    data, area = _file(), (np.ma.array if TRIGGER else np.array)(np.arange(1.0, 1001))
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.open_zarr("source") / area
        sk.to_zarr(x, "source", overwrite=True)
        mesh.wait()
        _lose_a_worker(mesh)
        assert np.allclose(x.sum(0).to_numpy(), (data / area).sum(0))


@known_bug
@case("promise")
def a_file_too_large_for_memory_is_still_streamed_after_a_write_above_its_persisted_slice():
    """P37, P57. Right at 444eece. Now the write raises `PlanError`, and asks room for the whole
    parent. data.md allows a refusal, but only `Family.persist_again`'s new slice lacks room."""
    data = _file(8000)
    with sk.Mesh(2, memory_limit="24 MiB", spill=False):
        x = sk.open_zarr("source")
        early = x[: 2000 if TRIGGER else 600].persist()
        x -= 1
        assert np.isclose(float(x.sum()), (data - 1).sum())
        assert np.isclose(float(early.sum()), (data[: len(early)] - 1).sum())


@case("promise")
def the_usual_recipe_makes_big_endian_data_native():
    """P1. It is pandas's and Astropy's for FITS, and was right at 444eece, where its test was
    false. Cause: arrays now say that they are big-endian, but have no `byteswap` and no `view`."""
    with sk.Mesh(1):
        x = sk.asarray(DATA.astype(ASKED))
        if not x.dtype.isnative:
            x = x.byteswap().view(x.dtype.newbyteorder())
        assert np.array_equal(x.to_numpy(), DATA)


@known_bug
@case("promise")
def an_opened_file_whose_save_a_rerun_skipped_outlives_that_file():
    """P30. A first run goes on, and a rerun raises. Cause: `Job._read_back` skips `is_loaded`."""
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


@case("wrong")
def numpys_own_functions_skip_what_a_quotient_masks():
    """P1. They read the elements without their mask, and so give NaN."""
    uses = {
        "median": np.ma.median,
        "asanyarray": lambda y: np.asanyarray(y).mean(),
        "vectorize": lambda y: np.vectorize(lambda v: v + 1)(y).mean(),
    }
    area = np.ma.array([2.0, 0 if TRIGGER else 4, 8])
    with sk.Mesh(1):
        found = {name: float(use(sk.asarray(DATA) / area)) for name, use in uses.items()}
    wrong = {name: x for name, x in found.items() if not np.isclose(x, uses[name](DATA / area))}
    assert not wrong, wrong


@known_bug
@case("wrong")
def asanyarray_masks_the_land_in_a_mean_of_a_masked_product():
    """P1. NumPy's mean masks its NaN. Cause: ours is `_Unsure`, and is read as a plain array."""
    data, area = DATA * [1, np.nan if TRIGGER else 1, 1], np.ma.array([2.0, 4, 8], mask=False)
    with sk.Mesh(1):
        got, want = (np.asanyarray((xp.asarray(data) * area).mean(0)).sum() for xp in (sk, np))
    assert np.isclose(got, want), (got, want)


if __name__ == "__main__":
    main()
