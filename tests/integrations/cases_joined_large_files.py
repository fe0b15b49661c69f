"""Functions over joined files of over 64 MiB that have no chunks."""

import re

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def years():
    parts = [np.random.default_rng(k).random((365, 200, 200)) for k in range(3)]
    for k, part in enumerate(parts):
        xr.Dataset({"v": (("time", "y", "x"), part)}).to_netcdf(f"{k}.nc")
    return np.concatenate(parts)


def opened(kind="skerry", length=10):
    chunks = {} if TRIGGER else {"time": length}
    return xr.open_mfdataset(
        "?.nc", chunked_array_type=kind, combine="nested", concat_dim="time", chunks=chunks
    ).v.data


def difference(block):
    return block - np.roll(block, 1, 2)


@case("promise", seconds=240)
def stencil_over_joined_files_is_streamed():
    """A file is too large a block, so it takes the chunks that the refusal names."""
    wanted, how = abs(difference(years())).sum(), {"depth": {2: 1}, "boundary": "periodic"}
    with sk.Mesh(3, memory_limit="300M"):
        with pytest.raises(sk.PlanError) as refusal:
            sk.map_overlap(difference, opened(), dtype=float, **how)
        advice = eval(re.search(r"\.rechunk\((\{.*\})\)", str(refusal.value))[1])
        y = sk.map_overlap(difference, opened().rechunk(advice), dtype=float, **how)
        assert np.isclose(float(abs(y).sum()), wanted)


@case("promise", seconds=240)
def blockwise_takes_lengths_worked_out_from_the_arrays_chunks():
    import dask.array as da

    wanted = years()[:, 0, 0].repeat(2)
    sk.compat.enable()
    with sk.Mesh(3):
        x = opened()
        new = {"t": tuple(2 * n for n in x.chunks[0])}
        y = da.blockwise(lambda b: b.repeat(2, 0), "tyx", x, "tyx", dtype=float, adjust_chunks=new)
        assert np.array_equal(np.asarray(y[:, 0, 0]), wanted)


@case("wrong", seconds=240)
def dasks_gufunc_gets_one_file_at_a_time():
    import dask.array as da

    years()
    sk.compat.enable()
    with sk.Mesh(3):
        both = [
            da.apply_gufunc(lambda b: b - b.mean(0), "()->()", opened(x), output_dtypes=float)
            for x in ("dask", "skerry")
        ]
        np.testing.assert_allclose(*(np.asarray(x[:, 0, 0]) for x in both))


def check_mean_of(means_of):
    for k in range(3):
        xr.Dataset({"v": (("time", "y", "x"), np.full((220, 200, 200), k + 1.0))}).to_netcdf(
            f"{k}.nc"
        )
    how = {"combine": "nested", "concat_dim": "time", "chunks": {} if TRIGGER else {"time": -1}}
    sk.compat.enable()
    with sk.Mesh(2):
        for kind in "dask", "skerry":
            x = xr.open_mfdataset("?.nc", chunked_array_type=kind, **how).v.data
            found = float(means_of(x).sum(0)[0, 0] / x.numblocks[0])
            assert found == 2, (kind, x.numblocks, found)


def mean(block):
    return block.mean(0, keepdims=True)


@case("wrong", seconds=240)
def blockwise_over_joined_files_has_as_many_blocks_as_the_array_shows():
    import dask.array as da

    check_mean_of(
        lambda x: da.blockwise(mean, "tyx", x, "tyx", dtype=float, adjust_chunks={"t": 1})
    )


@case("wrong", seconds=240)
def map_blocks_over_joined_files_has_as_many_blocks_as_the_array_shows():
    check_mean_of(lambda x: x.map_blocks(mean, dtype=float, chunks=(1, 200, 200)))


if __name__ == "__main__":
    main()
