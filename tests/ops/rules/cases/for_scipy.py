"""Filters, labels, sparse products and scattered points."""

import numpy as np
import scipy.ndimage
import scipy.sparse

from skerry.scipy import ndimage as our_ndimage
from skerry.tools.checking.checker import Case

SQUARE = scipy.sparse.random_array((6, 6), density=0.4, format="csr", rng=0)
WIDE = scipy.sparse.random_array((5, 24), density=0.2, format="csc", rng=0)


def ndimage(xp):
    return scipy.ndimage if xp is np else our_ndimage


def filtered(xp, x):
    return ndimage(xp).maximum_filter(x, (3, 4), mode=("wrap", "mirror"))


CASES = [
    Case("filter", filtered, [(4, 6)], ["i1"], exact=True),
    Case("label", lambda xp, x: ndimage(xp).label(x > 0)[0], [(4, 6)], ["i1"], exact=True),
    Case("sparse product", lambda xp, x: x @ SQUARE, [(4, 6)], ["f8"], edges=False),
    Case("merged, by sparse", lambda xp, x: WIDE @ x.reshape(-1), [(4, 6)], ["f8"], edges=False),
    Case("points", lambda xp, x: x[np.array([3, 0, 3]), :, [-1, 2, 5]], [(4, 2, 6)], exact=True),
]
