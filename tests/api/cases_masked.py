"""Results of masked arrays with nothing masked, and xarray on a second mesh."""

import contextlib
import warnings

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")

HEAT = np.array([[1.0, 2, 3], [4, np.nan, 6], [7, 9, 8], [2, 5, 1]])
AREA = (np.ma.array if TRIGGER else np.array)([2.0, 3, 4])  # as netCDF4 reads it


@contextlib.contextmanager
def or_refused():
    try:
        yield
    except TypeError as error:
        if "mask would be lost" not in str(error):
            raise


@case("wrong")
def a_write_to_a_data_array_leaves_the_masked_result_that_it_was_made_from():
    """P1. xarray 2026.9 copies a masked array. Cause: `with_gaps` gives an alias of it."""

    def work(xp):
        content = xp.ones((4, 3)) * AREA
        anomaly = xr.DataArray(content)
        anomaly -= anomaly.mean()
        return float(content.sum())

    with sk.Mesh(1):
        assert work(sk) == work(np), (work(sk), work(np))


@case("wrong")
def scipys_statistics_skip_what_is_masked():
    """P1, and accuracy.md: "Any other step waits, and raises if something is masked."

    SciPy leaves masked elements out. Ours give NaN. Cause: skerry.scipy drops the mask as it
    converts its operands.
    """
    from skerry.scipy import stats

    with sk.Mesh(1):
        for function in stats.sem, stats.skew, stats.gmean, stats.iqr:
            with or_refused():
                found = function(sk.asarray(HEAT) * AREA / 2)
                np.testing.assert_allclose(found, np.asarray(function(HEAT * AREA / 2)))


@case("wrong")
def a_trapezoid_skips_what_its_own_division_masks():
    """P1. NumPy halves a masked array, which masks NaN, and its sum skips that. Ours is NaN.

    Cause: `_unlisted` checks the operands' masks, but not what the function would mask itself.
    """
    with sk.Mesh(1), or_refused():
        found = np.trapezoid(sk.asarray(HEAT) * AREA, axis=0).to_numpy()
        np.testing.assert_allclose(found, np.asarray(np.trapezoid(HEAT * AREA, axis=0)))


@case("wrong")
def an_average_by_masked_weights_masks_its_gaps():
    """P1. NumPy's division masks the NaN of one row, and `max` skips it. Ours is NaN.

    Cause: as for `trapezoid`. The result is `_Unsure` with no mask, so nothing is refused.
    """
    with sk.Mesh(1), or_refused():
        found = float(np.average(sk.asarray(HEAT), axis=1, weights=AREA).max())
        np.testing.assert_allclose(found, np.average(HEAT, axis=1, weights=AREA).max())


@case("wrong")
def filling_a_masked_result_puts_in_the_value():
    """P1, P154. Expected zeros, or a refusal. Got NaN.

    Cause: `np.ma.filled` looks for a method `filled`, which `Masked` lacks, and else converts.
    """
    with sk.Mesh(1), or_refused():
        found = np.ma.filled(sk.asarray(HEAT) / AREA, 0)
        np.testing.assert_allclose(found, np.ma.filled(HEAT / AREA, 0))


@case("wrong")
def numpys_copy_of_a_masked_result_is_plain():
    """P1. `np.copy` has `subok=False`. Right at 444eece. Cause: "copy" is in `_KEEPING`."""
    with sk.Mesh(1), or_refused():
        found = int(np.isnan(np.copy(sk.asarray(HEAT) / AREA)).sum())
        assert found == np.isnan(np.copy(HEAT / AREA)).sum(), found


@case("promise")
def a_mean_with_gaps_of_a_product_with_an_area_can_be_used():
    """P1. NumPy masks nothing here, and 444eece was right. Each use now raises `TypeError`.

    Cause: `_reduced` takes every NaN of a mean to be masked, though the area holds no mask.
    """
    with sk.Mesh(1):
        found, expected = (sk.asarray(HEAT) * AREA).mean(0), (HEAT * AREA).mean(0)
        assert not np.ma.is_masked(expected)
        for use in np.nan_to_num, np.isnan, np.diff, lambda x: np.stack([x, x]):
            np.testing.assert_allclose(use(found).to_numpy(), np.asarray(use(expected)))
        sk.zeros((2, 3))[0] = found


@case("promise")
def results_that_are_always_plain_in_numpy_can_be_divided_and_logged():
    """P1. Counts and filtered maps are plain in NumPy and SciPy. Right at 444eece.

    Cause: `_unlisted` marks every result `_Unsure`, so an empty bin raises `TypeError`.
    """
    with sk.Mesh(1):
        found, expected = (np.histogram(xp.ones((4, 3)) * AREA, 5)[0] for xp in (sk, np))
        np.testing.assert_allclose(np.log(found), np.log(expected))
        from skerry.scipy import ndimage

        assert np.isinf(1 / ndimage.minimum_filter(sk.zeros((4, 3)) * AREA, 2)).all()
        assert np.isinf(1 / np.ma.filled(sk.zeros((4, 3)) * AREA)).all()


@case("promise")
def the_gaps_of_a_quotient_can_be_filled_and_its_shape_copied():
    """P1. Right at 444eece. After `x / area` with NaN in `x`, these raise `TypeError`.

    Cause: `_unlisted` refuses them, though they read no elements, or only one at a time.
    """
    with sk.Mesh(1):
        flux = sk.asarray(HEAT) / AREA
        for use in np.zeros_like, np.empty_like, np.atleast_2d, np.nan_to_num:
            assert use(flux).shape == HEAT.shape


@case("promise")
def a_data_array_on_another_mesh_than_the_default_can_be_reindexed_and_integrated():
    """P1. Each raises "these arrays belong to two different meshes", as do outer joins.

    Cause: `_beside_operands` covers only three of the places where xarray makes arrays.
    """
    local = xr.DataArray(HEAT, dims=("t", "j"), coords={"t": range(4), "j": range(3)})
    with sk.Mesh(1) as first, sk.Mesh(1) as second:
        ours = local.copy(data=sk.asarray(HEAT, device=first if TRIGGER else second))
        for use in (
            lambda x: x.reindex(j=range(4)),
            lambda x: x.idxmax("j"),
            lambda x: x.integrate("j"),
            lambda x: x.cumulative_integrate("j"),
            lambda x: x.interpolate_na("j", max_gap=2),
            lambda x: xr.align(x[:2], x[3:], join="outer")[0],
            lambda x: x.stack(z=("t", "j"))[1:].unstack(),
        ):
            np.testing.assert_allclose(use(ours).values, use(local).values)


@case("wrong")
def an_anomaly_keeps_the_gaps_that_numpy_does_not_mask():
    """P1. NumPy masks nothing here, and counts 4 gaps. Ours counts 0. Right at 444eece.

    Cause: `_ufunc` makes the guessed mask of an `_Unsure` mean certain, beside a `Masked` operand.
    """

    def work(xp):
        content = xp.asarray(HEAT) * AREA
        anomaly = content - content.mean(0)
        return int(np.isnan(anomaly).sum()), bool(np.isfinite(anomaly).all()), float(anomaly.max())

    with sk.Mesh(1), or_refused():
        np.testing.assert_equal(work(sk), work(np))


@case("wrong")
def a_mask_goes_with_its_array_to_another_mesh():
    """P154. The sum skips the gap on one mesh, and is NaN on the other, with no refusal.

    Cause: `to_device` copies only the elements.
    """
    with sk.Mesh(1) as first, sk.Mesh(1), or_refused():
        flux = sk.asarray(HEAT) / AREA
        np.testing.assert_allclose(float(flux.to_device(first).sum()), (HEAT / AREA).sum())


@case("wrong")
def fill_values_of_a_netcdf4_variable_do_not_pass_for_data():
    """P154. The variable is no masked array, but reads as one."""
    import netCDF4

    with netCDF4.Dataset("a.nc", "w", format="NETCDF4_CLASSIC") as file:
        file.createDimension("x", None)
        file.createVariable("gaps", "f8", "x")[:] = np.ma.array([1, 1, 1], mask=[0, TRIGGER, 0])
        file.createVariable("whole", "f8", "x")[:] = np.ones(3)

    def assigned(variable):
        (x := sk.zeros(3))[:] = variable
        return x

    ways = [sk.asarray, sk.array, assigned, lambda v: sk.asarray([v, v], "f4")]
    ways += lambda v: sk.add(sk.zeros(3), v), lambda v: sk.stack([sk.ones(3), v])
    with sk.Mesh(2):
        for file in netCDF4.Dataset("a.nc"), netCDF4.MFDataset(["a.nc"]):
            for way in ways:
                assert way(file["whole"]).max() == 1
                with or_refused():
                    assert way(file["gaps"]).max() == 1
            file["gaps"].set_auto_mask(False)
            assert np.array_equal(sk.asarray(file["gaps"]), file["gaps"][:])


if __name__ == "__main__":
    main()
