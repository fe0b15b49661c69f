"""`blockwise` gives its function the blocks that Dask would."""

import dask.array as da
import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def assert_as_dask(compute):
    wanted = compute(da.from_array).compute()
    sk.compat.enable()
    with sk.Mesh(2):
        try:
            found = np.asarray(compute(lambda x, chunks: sk.asarray(x).rechunk(chunks)))
        except NotImplementedError:
            return
    assert found.tolist() == wanted.tolist(), (found[:, 0], wanted[:, 0])


@case("wrong")
def broadcast_operand_of_blockwise_cuts_no_block():
    def anomalies(array):
        x = array(np.arange(12.0).reshape(6, 2), (6, 2))
        area = array(np.ones((1 if TRIGGER else 6, 2)), -1)
        return da.blockwise(lambda a, b: (a - a.mean(0)) * b, "ty", x, "ty", area, "ty", dtype="f8")

    assert_as_dask(anomalies)


@case("wrong")
def blockwise_pairs_unaligned_blocks_by_their_numbers():
    def shifted(array):
        length = 1 if TRIGGER else 2
        x, each = array(np.zeros((6, 2)), 2), array(np.repeat([10, 20, 30], length), length)
        how = {"align_arrays": False, "dtype": float}
        return da.blockwise(lambda a, b: a + b[0], "ty", x, "ty", each, "t", **how)

    assert_as_dask(shifted)


if __name__ == "__main__":
    main()
