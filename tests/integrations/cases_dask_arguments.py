"""Dask's functions take their arguments in another order than NumPy's."""

import dask.array as da
import numpy as np

import skerry as sk
from tests.support.cases import case, main


@case("promise")
def positional_arguments_mean_what_they_do_to_dask():
    calls = {
        "std": (0, None, True, 1),
        "nanvar": (0, None, False, 1, 4),
        "sum": (0, None, False, 4),
        "mean": (0, None, False, 4),
        "max": (1, True),
        "argmin": (1, False, 2, None),
        "full_like": (2, "C", "i2"),
        "asarray": (False, "f4"),
    }
    values = np.arange(12.0).reshape(3, 4)
    sk.compat.enable()
    with sk.Mesh(2):
        for name, more in calls.items():
            ours, dasks = (getattr(da, name)(x(values), *more) for x in (sk.asarray, da.from_array))
            np.testing.assert_allclose(ours.to_numpy(), dasks.compute(), err_msg=name, strict=True)


if __name__ == "__main__":
    main()
