"""A plain call of each of SciPy's functions, and other values for each of its parameters."""

import inspect
import pkgutil

import numpy as np
from scipy import signal, stats
from scipy.sparse.linalg import aslinearoperator

from tests.scipy.comparing import On, field

LEFT_TO_SCIPY = {"zeta": ["out"]}

SHAPE = 12, 12, 12
A, B, C = (On(field(*SHAPE, seed=k) / 1.2) for k in range(3))
P, Q, R = (On(field(12, 3, 4, seed=k) / 1.2) for k in range(3))
P.values[:, 0, 1] = 0.5  # as under sea ice
ROW = On(field(3, 4, seed=3) / 1.2)  # It has fewer dimensions.
SQUARES = field(4, 3, 5, 5) + 5 * np.eye(5)
MATRIX = np.cov(field(7, 30)) + np.diag(np.arange(1.0, 8))
KNOTS, FLAG = np.arange(12.0), [False, True]
SCALING = aslinearoperator(np.diag(np.arange(2.0, 9)))
LOPSIDED = field(3, 5, 2) > 0.4


def among(names, *values):
    return {name: list(values) for name in names.split()}


def first_in_line(line, out, *args, **kwargs):
    out[:] = line[: len(out)] + len(args) + len(kwargs)


def total(x, *args, axis=None, **kwargs):
    return x.sum(axis) + len(args) + len(kwargs)


# By module, and then by "parameter" or "function.parameter". A plain call has the first values.
VALUES = {
    "ndimage": {
        "input": [A, On(field(40))],
        "axes": [(1, 2), (2, 0), (2, 0, 1), (-1,), ()],
        "axis": [0, 1],
        "output": ["f4", "i4"],
        "mode": [
            "wrap",
            "constant",
            "mirror",
            ("wrap", "nearest", "constant"),
            ("nearest", "wrap"),
        ],
        "cval": [2.5],
        "sigma": [0.8, (0.3, 1.1, 0), (1.1, 0.3)],
        "radius": [1, (0, 2, 5), (4, 1)],
        "truncate": [6.0],
        "order": [2, (0, 1, 2)],
        "size": [3, 4, (2, 5, 3), (5, 2)],
        "weights": [field(3, 5, 2), field(5, 2)],
        **among("convolve1d.weights correlate1d.weights", field(4), field(15)),
        **among("origin origin1 origin2", -1, (1, -1, 0), (1, 0)),
        **among("footprint structure structure1", LOPSIDED, LOPSIDED[0], np.ones((3, 3, 3), bool)),
        "structure2": [np.eye(1, 5)[None], np.eye(1, 5)],
        "iterations": [2, 0],
        "mask": [On(B.values > 0.3), On(B.values.astype("f4") * 3), On(np.full(SHAPE, 256))],
        **among("border_value brute_force return_indices", True),
        **among("rank max_label", 2, 0),
        "percentile": [30, 100],
        "function": [total],
        "generic_filter1d.function": [first_in_line],
        "vectorized_filter.output": [On(np.zeros(SHAPE, "f4"))],
        "filter_size": [3],
        "extra_arguments": [(1,)],
        "extra_keywords": [{"k": 1}],
        "batch_memory": [2**16],
        **among("labels find_objects.input", On((B.values * 5).astype(int))),
        "index": [2, [3, 1, 9]],
        "metric": ["taxicab"],
        "sampling": [2],
        "return_distances": FLAG,
        "distances": [np.zeros(SHAPE), np.zeros(SHAPE, "i4")],
        "indices": [None],
        "watershed_ift.input": [On((A.values * 99).astype("u1"))],
        "watershed_ift.markers": [(A.values > 0.9).astype("i4") + (A.values > 0.95)],
        "zoom": [1, 1.5],
        "prefilter": FLAG,
        "grid_mode": FLAG,
    },
    "signal": {
        **among("x z data in1 volume", A, On(field(40))),
        **among("input convolve2d.in1 correlate2d.in1", On(field(12, 11))),
        "y": [B, On(field(12)), On(field(12, 12))],
        "in2": [field(3, 4, 2), On(field(1, 5, 1)), field(13, 14, 13)],
        **among("convolve2d.in2 correlate2d.in2", field(3, 4), field(14, 13)),
        "axis": [0, 1],
        "axes": [(0, 1), (2, 0), 1],
        "a": [[1, 0.3], [2]],
        "czt.a": [0.9],
        **among("b h", [0.5, 0.2]),
        "sos": [signal.butter(2, 0.3, output="sos")],
        "zi": [On(field(12, 12, 1)), On(field(1, 12, 12, 2)), field(1, 1, 1)],
        **among("q up polyorder", 2, 3),
        **among("down n deriv padlen irlen noverlap", 3, 1),
        **among("m N num nfft n_out", 16, 9),
        **among("window_length kernel_size", 5, (1, 5, 3)),
        "nperseg": [6, 20],
        **among("fs delta cval fillvalue w", 1.5),
        "fn": [0.5, [0.2, 0.4]],
        "ftype": ["fir"],
        "padtype": ["even", "mean", "median", "line", "maximum", None],
        "method": ["gust", "direct", "fft"],
        **among("convolve.method correlate.method", "direct", "fft"),
        "window": ["hamming", np.hanning(6)],
        "mode": ["same", "valid", "full", "wrap", "constant", "smooth", "complex", "magnitude"],
        "boundary": ["wrap", "symm", "even", None],
        "detrend": ["linear", False],
        "scaling": ["spectrum", "psd"],
        "average": ["median"],
        "type": ["constant"],
        "bp": [[4]],
        "bp_in": [(2, 4)],
        "residual": ["all", None],
        "t": [KNOTS],
        "domain": ["freq"],
        **among("zero_phase endpoint return_onesided overwrite_data squared padded", *FLAG),
    },
    "special": {
        **among("x z a N", On(P.values + 2)),
        **among("n k v q d", 2, On(np.arange(1, 5))),
        **among("factorial.n factorial2.n factorialk.n", On(np.arange(-1, 11).reshape(3, 4))),
        "b": [Q, ROW],
        "axis": [0, (0, 2)],
        "exact": [False],  # SciPy takes no arrays otherwise.
        "extend": ["complex"],
        "tol": [1e-3],
        **among("repetition derivative keepdims return_sign", True),
    },
    "stats": {
        **among("a x data data1 sample scores f_obs pvalues rvs values pk ps", P, ROW),
        **among("circmean.samples circstd.samples circvar.samples", P),
        **among("b y data2 compare qk weights", Q, ROW, On(field(12))),
        **among("gzscore.a boxcox_llf.data yeojohnson_llf.data", R),  # They round a constant badly.
        "wilcoxon.method": ["asymptotic", "exact"],
        "trim": [0.2],
        "lmoment.sample": [R, ROW],  # Rounding decides whether a constant's ratios are 0 / 0.
        "linregress.x": [R],  # It refuses a constant.
        "samples": [(P, Q, R)],
        "f_exp": [On(P.values[::-1])],
        "axis": [0, None, -1, 1, (0, 2)],
        "nan_policy": ["omit"],
        "alternative": ["less"],
        "ddof": [2, [[[0]], [[1]]]],
        **among("p lmb proportiontocut alpha lambda_", 0.2, [0.2, 0.3, 0.4, 0.1]),
        "popmean": [0.5, ROW],
        "limits": [(0.3, 5)],
        **among("lowerlimit upperlimit low", 0.4, 4),
        "inclusive": [False, (False, True)],
        **among("high base N window_length", 3),
        **among("n order moment", 2, [2, 3]),
        "scale": ["normal", [1, 2, 3, 4]],
        "rng": [(10, 80)],
        "interpolation": ["nearest"],
        "center": ["trimmed", np.mean, 0.5],
        "dtype": ["f4"],
        "tail": ["left"],
        "distribution": ["normal"],
        "variant": ["c"],
        "cdf": [stats.norm.cdf],
        "kstest.cdf": [stats.norm.cdf, "norm", Q],
        "args": [(0.5, 2)],
        "zero_method": ["pratt"],
        **among("method mode", "exact", "asymptotic", "asymp", "dense", "stouffer", "by", "joint"),
        "differential_entropy.method": ["vasicek", "correa"],
        "quantile.method": ["hazen", "harrell-davis"],
        "siegelslopes.method": ["separate"],
        **among("pearsonr.method spearmanrho.method ttest_ind.method", None),
        **among("keepdims normalize y_continuous sorted correction", True),
        **among("fisher bias equal_var sum_check standardize use_continuity", False),
    },
    "linalg": {
        **among("a A", On(SQUARES), On(SQUARES[0, 0]), On(field(3, 11, 9))),
        "norm.a": [On(field(9)), On(field(5, 6)), P],
        "b": [On(SQUARES[::-1]), On(field(5)), field(5, 2)],
        "c_and_lower": [(SQUARES, False), (SQUARES[0, 0], True)],
        **among("atol rtol", 0.7),
        "side": ["left"],
        **among("type trans", 2),
        "subset_by_index": [(1, 2)],
        "subset_by_value": [(-99, 99)],
        "driver": ["evd"],
        "lapack_driver": ["gesvd"],
        "assume_a": ["sym", "pos", "upper triangular"],
        "ord": [1, 2, np.inf, -1],
        "axis": [0, (1, 0)],
        "lwork": [100],
        "mode": ["r", "economic", "raw"],
        **among("check_finite full_matrices compute_uv", False),
        "lower": FLAG,
        **among("permute_l p_indices return_rank eigvals_only keepdims pivoting", True),
        **among("overwrite_a overwrite_b transposed unit_diagonal", True),
    },
    "interpolate": {
        **among("x xi", KNOTS, KNOTS[::-1]),
        **among("y yi values", A),
        "dydx": [B],
        "pchip_interpolate.x": [[1.5, 2.5], 3.5],
        "points": [(KNOTS,) * 3, (KNOTS[::-1],) * 3],
        "interpn.xi": [field(5, 3) * 9, field(2, 2, 3) * 15],
        "axis": [1, -1],
        "k": [3, 1],
        "t": [np.r_[[0] * 4, 5, [11] * 4], np.r_[[0] * 4, 2:10, [11] * 4]],
        "w": [field(12)],
        "lam": [0.5, 2],
        "der": [1, [0, 1]],
        "kind": ["cubic", "nearest", "previous", "slinear", "zero", 2],
        "method": ["nearest", "norm-eq", "slinear"],
        "bc_type": ["natural", ((1, field(12, 12)), (2, field(12, 12)))],
        "fill_value": [0.5, None, "extrapolate", (1, 2), field(12, 12)],
        "extrapolate": [False, "periodic"],
        **among("bounds_error check_finite copy", False),
        "assume_sorted": [True],
    },
    "sparse.linalg": {
        "A": [On(MATRIX)],
        "b": [On(field(7))],
        **among("x0 v0", On(field(7, seed=1))),
        "M": [On(np.diag(np.arange(2.0, 9)))],
        **among("M1 M2", SCALING),
        **among("Minv OPinv OPpart options", None),
        **among("k maxiter iter_lim restart", 2),
        **among("eigs.maxiter eigsh.maxiter svds.maxiter conlim", 500),
        **among("rtol atol btol damp shift sigma", 0.3),
        "tol": [1e-14],
        "ncv": [5],
        "which": ["SM"],
        "mode": ["normal"],
        "solver": ["arpack"],
        **among("rng random_state", 0),
        "callback": [lambda x: None],
        "callback_type": ["x"],
        **among("return_eigenvectors return_singular_vectors", False),
        **among("show calc_var check", True),
    },
}
# Parameters that have a default, but that a plain call should give.
WANTED = """size nperseg labels lam iter_lim maxiter interp1d.bounds_error convolve.mode
    correlate.mode convolve2d.mode correlate2d.mode decimate.ftype theilslopes.axis linregress.axis
    convolve.method correlate.method wilcoxon.method eigs.k eigsh.k svds.k"""


def values_for(place, parameter):
    module, _, name = place.removeprefix("scipy.").partition(":")
    if parameter == "input" and name.startswith(("binary", "label", "distance")):
        return [On(A.values * (A.values > 0.2)), On(A.values > 0.8)]
    return VALUES[module].get(f"{name}.{parameter}") or VALUES[module].get(parameter, [])


def beside(place, parameter):
    """Other arguments, without which SciPy would refuse this one, or ignore it."""
    name = place.partition(":")[2]
    if parameter == "axes" and name.endswith(("fftconvolve", "oaconvolve")):
        return {"in2": field(1, 12, 1)}
    return {
        "cval": {} if name == "resample_poly" else {"mode": "constant"},
        "footprint": {"size": None},
        "M1": {"M2": SCALING},
        "M2": {"M1": SCALING},
    }.get(parameter, {})


def plain_call(place):
    name, given = place.partition(":")[2], {}
    for key, x in inspect.signature(pkgutil.resolve_name(place)).parameters.items():
        is_needed = x.default is x.empty and x.kind is not x.VAR_KEYWORD
        if is_needed or {key, f"{name}.{key}"} & set(WANTED.split()):
            given[key] = values_for(place, key)[0]
    return given
