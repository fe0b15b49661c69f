"""An intake-esm catalogue gives our arrays, though a Dask client is open."""

import threading

import dask
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from distributed import Client

import skerry as sk

intake_esm = pytest.importorskip("intake_esm")
VALUES = np.arange(48.0).reshape(2, 6, 4)  # member, time, x


@pytest.fixture(scope="module", autouse=True)
def client():
    with Client(n_workers=1, host="127.0.0.1", dashboard_address=None, scheduler_port=0) as client:
        yield client


def catalogue(folder, members):
    rows = []
    for member, start in ((k, start) for k in range(members) for start in (0, 3)):
        days = xr.Dataset({"temp": (("time", "x"), VALUES[member])}, {"time": np.arange(6)})
        days.isel(time=slice(start, start + 3)).to_netcdf(path := folder / f"{member}-{start}.nc")
        rows.append({"path": str(path), "variable": "temp", "member": f"r{member}"})
    joins = [{"type": "union", "attribute_name": "variable"}]
    joins += [{"type": "join_new", "attribute_name": "member"}] * (members > 1)
    keys = {"run": "control", "step": "day"}
    control = {"variable_column_name": "variable", "groupby_attrs": [*keys], "aggregations": joins}
    about = {"esmcat_version": "0.1.0", "attributes": [], "aggregation_control": control}
    about["assets"] = {"column_name": "path", "format": "netcdf"}
    return intake_esm.esm_datastore({"esmcat": about, "df": pd.DataFrame(rows).assign(**keys)})


@pytest.mark.parametrize("members", [1, 2])
@pytest.mark.parametrize("how", ["option", "argument", "neither"])
def test_the_arrays_are_those_that_were_asked_for(mesh, tmp_path, members, how):
    given = {"chunked_array_type": "skerry"} if how == "argument" else {}
    found = catalogue(tmp_path, members)
    with xr.set_options(chunk_manager="skerry" if how == "option" else "dask"):
        temp = found.to_dask(xarray_open_kwargs=given, progressbar=False).temp
    assert isinstance(temp.data, sk.Array) == (how != "neither")
    np.testing.assert_array_equal(temp.to_numpy(), VALUES[:members].squeeze())


def test_with_no_client_netcdf_files_are_opened_on_one_thread(mesh, tmp_path):
    threads, found = set(), catalogue(tmp_path, 2)

    def note(ds):
        threads.add(threading.current_thread())
        started.wait(0.2) if len(threads) == 1 else started.set()
        return ds

    started = threading.Event()
    with (
        dask.config.set(scheduler="threads", num_workers=4),
        xr.set_options(chunk_manager="skerry"),
    ):
        found.to_dask(preprocess=note, progressbar=False)
    assert len(threads) == 1
