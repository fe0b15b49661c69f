"""An explanation only counts a job's writes, and so differs from the job."""

import contextlib

import numpy as np
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main


@known_bug
@case("promise")
def explained_job_does_not_open_the_array_that_it_has_replaced():
    """P42. Cause: `sk.to_zarr` leaves no trace of a write that is only counted."""

    def job():
        sk.to_zarr(sk.ones((700, 70)), "maps.zarr", overwrite=True)
        sk.open_zarr("maps.zarr").sum(0)

    zarr.create_array("maps.zarr", data=np.ones((5, 23) if TRIGGER else (700, 70)))
    with contextlib.suppress(sk.PlanError):
        if "open_zarr" not in (text := str(sk.explain(job))):
            raise Skipped("with no sandbox, the job stops at its write")
        assert "5x23" not in text


if __name__ == "__main__":
    main()
