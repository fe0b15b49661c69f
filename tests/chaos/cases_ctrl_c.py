"""Ctrl-C at each point of a read of a function's result.

To apply a function looks at every loaded module, so hundreds of calls need a fresh process.
"""

import tests.conftest  # noqa: F401, I001  # It has memory poisoned, as in other tests.
import skerry as sk
from skerry.driver.passes import schedule
from tests.chaos.test_ctrl_c import ctrl_c_at
from tests.support import verifier
from tests.support.cases import case, main


@case("wrong", seconds=300)
def ctrl_c_as_digests_arrive_does_not_spoil_later_reads():
    """The workers had forgotten the digests that the driver had yet to note."""
    schedule.observers.append(verifier.verify)
    with sk.Mesh((2,), shard_above=0):
        x = sk.ones((6, 4))
        for point in range(1, 1000):
            y = sk.apply_gufunc(lambda a: a * 2, "(i)->(i)", x, output_dtypes=float)
            with ctrl_c_at(point, within=("/program.py", "/program/sending.py")) as left:
                y.to_numpy()
            assert (y.to_numpy() == 2).all(), point
            if left[0] > 0:
                break


if __name__ == "__main__":
    main()
