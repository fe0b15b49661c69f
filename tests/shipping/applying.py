"""Applying a function on the default mesh, for one number."""

import numpy as np

import skerry as sk


def mapped(function):
    found = sk.apply_gufunc(function, "(n)->(n)", sk.ones((6, 4)), output_dtypes=float)
    (value,) = np.unique(found.to_numpy())
    return value


def answer_of(function):
    y = sk.apply_gufunc(lambda a: a * function(), "()->()", sk.ones(2), output_dtypes=float)
    return float(y.max())
