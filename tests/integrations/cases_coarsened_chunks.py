"""A function of blocks gets Dask's blocks after `coarsen`, or is refused."""

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def _has_dasks_blocks(step, chunks):
    whole = xr.DataArray(np.random.default_rng(0).random(sum(chunks)), dims="time")
    with sk.Mesh(1):
        both = [step(whole.chunk(time=chunks, chunked_array_type=x)) for x in ("skerry", "dask")]
        try:
            found = [x.map_blocks(lambda block: block - block.mean()).values for x in both]
        except ValueError as refusal:
            assert "Choose their chunks first, as in .chunk({" in str(refusal)
            return
        assert np.allclose(*found), [x.chunks for x in both]


@case("wrong")
def function_gets_dasks_blocks_of_padded_weeks():
    """P79. Dask has a rule of its own for uneven chunks."""
    months = (60, 61, 61, 62, 61, 61, 59, 61, 61, 62, 61, 61) if TRIGGER else (70,) * 12
    _has_dasks_blocks(lambda x: x.coarsen(time=7, boundary="pad").mean(), months)


@case("wrong")
def function_gets_dasks_blocks_of_years_by_months():
    """P79. Dask cuts the second of the new dimensions too."""
    chunks = (3,) * 8 if TRIGGER else (12, 12)
    _has_dasks_blocks(lambda x: x.coarsen(time=12).construct(time=("year", "month")), chunks)


if __name__ == "__main__":
    main()
