"""A function of blocks gets Dask's blocks after `coarsen`."""

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def _has_dasks_blocks(step, chunks):
    whole = xr.DataArray(np.random.default_rng(0).random(sum(chunks)), dims="time")
    with sk.Mesh(1):
        both = [step(whole.chunk(time=chunks, chunked_array_type=x)) for x in ("skerry", "dask")]
        found = [x.map_blocks(lambda block: block - block.mean()).values for x in both]
        assert np.allclose(*found), [x.chunks for x in both]


@known_bug
@case("wrong")
def function_gets_dasks_blocks_of_padded_weeks():
    """P79. Cause: `_in_rows` in api/chunks.py is not Dask's rule for uneven chunks."""
    months = (60, 61, 61, 62, 61, 61, 59, 61, 61, 62, 61, 61) if TRIGGER else (70,) * 12
    _has_dasks_blocks(lambda x: x.coarsen(time=7, boundary="pad").mean(), months)


@known_bug
@case("wrong")
def function_gets_dasks_blocks_of_years_by_months():
    """P79. Cause: `reshaped` in api/chunks.py labels only the first of the new dimensions."""
    chunks = (3,) * 8 if TRIGGER else (12, 12)
    _has_dasks_blocks(lambda x: x.coarsen(time=12).construct(time=("year", "month")), chunks)


if __name__ == "__main__":
    main()
