"""netCDF4's variables, which mask what they read, and xarray on a second mesh."""

import contextlib
import warnings

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")

HEAT = np.array([[1.0, 2, 3], [4, np.nan, 6], [7, 9, 8], [2, 5, 1]])


@contextlib.contextmanager
def or_refused():
    try:
        yield
    except TypeError as error:
        if "mask would be lost" not in str(error):
            raise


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
