"""A call of every public function. The checker runs each, and `make docs` lists their rules."""

import inspect
import operator

import numpy as np

import skerry as sk
from skerry.tools.checking.checker import Case

_rng = np.random.default_rng(0)
DATA = {
    "x": _rng.permutation(24).reshape(4, 6) / 32 + 0.125,
    "y": _rng.permutation(24).reshape(4, 6) / 8 - 1,
    "i": _rng.integers(0, 4, (4, 6)),
    "v": _rng.permutation(6) / 4,
    "k": np.array([3, 0, 2]),
    "s": np.array([[4, 1, 0], [1, 5, 2], [0, 2, 6.0]]),
    "line": _rng.permutation(36) / 8,
    "tall": _rng.permutation(24).reshape(12, 2) / 8,
}

# `f` is each of the functions in turn, from NumPy and from here.
CALLS = {
    "f(x)": """
        abs absolute acos acosh angle arccos arccosh arcsin arcsinh arctan arctanh around asin
        asinh atan atanh cbrt ceil conj conjugate cos cosh deg2rad degrees exp exp2 expm1 fabs fix
        floor frexp i0 imag iscomplex isfinite isinf isnan isneginf isposinf isreal log log10 log1p
        log2 logical_not modf nan_to_num negative positive rad2deg radians reciprocal rint round
        sign signbit sin sinc sinh spacing sqrt square tan tanh trunc
        all amax amin any argmax argmin average corrcoef count_nonzero cov cumprod cumsum max mean
        median min nanargmax nanargmin nancumprod nancumsum nanmax nanmean nanmedian nanmin nanprod
        nanstd nansum nanvar prod ptp std sum var diff ediff1d gradient trapezoid unwrap
        argsort lexsort sort unique histogram histogram_bin_edges
        flip fliplr flipud matrix_transpose ravel rot90 transpose unstack
        diag diagonal trace tril triu ones_like zeros_like tril_indices_from triu_indices_from
        linalg.diagonal linalg.matrix_norm linalg.matrix_transpose linalg.norm linalg.trace
        linalg.vector_norm fft.fft2 fft.fftn fft.fftshift fft.ifft2 fft.ifftn fft.ifftshift
        fft.irfft2 fft.irfftn fft.rfft2 fft.rfftn""",
    "f(x, y)": """
        add append arctan2 atan2 copysign divide divmod equal float_power floor_divide fmax fmin
        fmod greater greater_equal heaviside hypot inner intersect1d isclose isin kron less
        less_equal logaddexp logaddexp2 logical_and logical_or logical_xor maximum minimum mod
        multiply nextafter not_equal pow power remainder setdiff1d setxor1d subtract tensordot
        true_divide union1d vdot vecdot linalg.tensordot linalg.vecdot""",
    "f(i)": """
        argwhere bitwise_count bitwise_invert bitwise_not flatnonzero invert nonzero unique_all
        unique_counts unique_inverse where""",
    "f(i, i)": """
        bitwise_and bitwise_left_shift bitwise_or bitwise_right_shift bitwise_xor gcd lcm ldexp
        left_shift right_shift take take_along_axis""",
    "f(v)": """
        atleast_2d atleast_3d cumulative_prod cumulative_sum diagflat polyder vander""",
    "f(v, v)": """
        compress convolve correlate dot extract histogram2d meshgrid outer polyval
        linalg.outer""",
    "f(s)": """
        diag_indices_from linalg.cholesky linalg.det linalg.eigvalsh linalg.inv linalg.slogdet""",
    "f(s, s.T + 1)": "cross matmul linalg.cross linalg.matmul linalg.solve",
    "f([x, y])": "block column_stack concat concatenate dstack hstack stack vstack",
    "f([v, v])": "histogramdd",
    "f(x, 0.25, 0.5)": "clip",
    "f(x, 2)": "array_split expand_dims hsplit pad repeat resize roll split tile vsplit",
    "f(x, 0, 1)": "insert moveaxis swapaxes",
    "f(x, 0.5)": "full_like nanpercentile nanquantile percentile quantile",
    "f(x, 'f4')": "array asanyarray asarray ascontiguousarray asfortranarray",
    "f(x[:, None])": "squeeze",
    "f(x[:, 1:])": "copy",
    "f(x[0, 0])": "atleast_1d",
    "f(x + 0j)": "real real_if_close",
    "f(x, v)": "broadcast_arrays",
    "f(x, (6, 4))": "reshape",
    "f(x, (1, 0))": "permute_dims",
    "f(x, 1)": "rollaxis",
    "f(x, k, 1)": "delete",
    "f(x, xp.float32)": "astype",
    "f(x[None], 2)": "dsplit",
    "f(x).shape == x.shape and xp.ones(1)": "empty_like",
    "f(line)": "fft.fft fft.hfft fft.ifft fft.ihfft fft.irfft fft.rfft",
    "f(tall)": "linalg.cond linalg.matrix_rank linalg.pinv linalg.svdvals",
    "f(tall, line[:12])": "linalg.lstsq",
    "f(line[:12], tall, 1)": "polyfit",
    "[abs(part) for part in f(tall)]": "linalg.qr",
    "[abs(part) for part in f(tall, full_matrices=False)]": "linalg.svd",
    "[abs(part) for part in f(s)]": "linalg.eigh",
    "xp.sort(abs(f(s)))": "linalg.eigvals",
    "xp.sort(abs(f(s)[0]))": "linalg.eig",
    "f(s, -3)": "linalg.matrix_power",
    "f([s, s, x[:3]])": "linalg.multi_dot",
    "f('ij,kj->ik', x, y)": "einsum",
    "xp.sort(f(i))": "unique_values",
    "f(x, 2)[:, 2]": "partition",
    "f(x, 2)[..., 2]": "argpartition",
    "f(xp.sort(v), x)": "searchsorted",
    "f(x, xp.sort(v))": "digitize",
    "f(x, xp.sort(v), v)": "interp",
    "f(k)": "bincount",
    "f(v[:3] + 1)": "roots",
    "f(k, k)": "ix_",
    "f(k, (2, 3))": "unravel_index",
    "f((i, i), (4, 4))": "ravel_multi_index",
    "f(i, [x, y, 2, 3])": "choose",
    "f([y > 0, i > 1], [x, y])": "select",
    "f(x, [y > 0], [xp.sqrt, 2])": "piecewise",
    "f(v, (4, 6))": "broadcast_to",
    "f(v, v[::-1], 4)": "linspace logspace",
    "xp.asarray(f(x, y))": "allclose array_equal array_equiv",
    "f(x, v) or x": "copyto",
    "f(s, 7) or s": "fill_diagonal",
    "f(x, y > 0, v) or x": "place putmask",
    "f(x, k, v) or x": "put",
    "f(x, xp.argsort(y), y, 1) or x": "put_along_axis",
    "f(xp.sum, x, [0, 1])": "apply_over_axes",
    "f(np.cumsum, 0, x)": "apply_along_axis",
    "f(x, 3, 1)": "lib.stride_tricks.sliding_window_view",
    "f(xp.lib.stride_tricks.sliding_window_view(x, 3, 1)[1:], -1)": """
        all any count_nonzero max mean min nanmax nanmean nanmin nanprod nanstd nansum nanvar prod
        std sum var amax amin""",
    "f(x, 0)": "cumprod cumsum",
    "f(5)": """
        arange bartlett blackman diag_indices eye hamming hanning identity ones tri tril_indices
        triu_indices zeros fft.fftfreq fft.rfftfreq""",
    "f(5, 2)": "full kaiser",
    "f(1, 8, 4)": "geomspace linspace logspace",
    "f(5).shape and xp.ones(1)": "empty",
    "f((2, 3))": "indices",
    "f(np.subtract, (2, 3))": "fromfunction",
    "f(np.ones(5))": "from_dlpack",
}
# For those that NumPy lacks: ours, and NumPy's way to the same.
OUR_OWN = {
    "apply_gufunc": ("f(np.sort, '(n)->(n)', x)", "np.sort(x)"),
    "map_overlap": ("f(np.gradient, line, depth=1)", "np.gradient(line)"),
    "map_blocks": ("f(np.flip, x.rechunk((4, 3)))", "np.roll(np.flip(x), 3, 1)"),
    "register_rule": ("f('ij->j', reduce='max')(lambda a: a.max(0))(x)", "x.max(0)"),
}
# A seed gives the same numbers on every mesh, so these are compared with unforced plans' results.
RANDOM = {
    "f(5)": "rand randn random random_sample standard_exponential standard_normal permutation",
    "f(x)": """
        chisquare exponential gamma gumbel laplace logistic lognormal normal pareto permutation
        geometric logseries power poisson rayleigh standard_gamma standard_t weibull""",
    "f(x, x + 1)": "beta f noncentral_chisquare uniform vonmises wald",
    "f(size=5)": "standard_cauchy",
    "f(x, x + 1, x + 2)": "noncentral_f triangular",
    "f(x + 1)": "zipf",
    "f(i + 3, i, 2)": "hypergeometric",
    "f(v + 1, 3)": "dirichlet",
    "f(9, v / 3.75)": "multinomial",
    "f(i + 1, x)": "binomial negative_binomial",
    "f(0, 9, 5)": "randint",
    "f(v, 3, False), f(v, 9, p=v / 3.75)": "choice",
    "f(v[:3], s, 5)": "multivariate_normal",
    "f(x) or x": "shuffle",
}
# These only look at shapes and dtypes, or label an array, or are ways in and out.
WITHOUT_RULES = """
    can_cast finfo iinfo iscomplexobj isrealobj may_share_memory ndim rechunk result_type
    shape shares_memory size
    share init_store load local_map open_netcdf open_zarr save to_zarr explain movement_limit
    record_trace random.default_rng random.seed""".split()  # noqa: SIM905


def public_functions():
    for prefix in ("", "fft.", "linalg.", "random.", "lib.stride_tricks."):
        module = operator.attrgetter(prefix[:-1])(sk) if prefix else sk
        for name in dir(module):
            x = getattr(module, name)
            ours = inspect.isfunction(x) and x.__module__.startswith("skerry")
            if ours and name[0] != "_" and name in vars(module).get("__all__", [name]):
                yield prefix + name


def _case(name, ours, theirs):
    """Operands are the names from `DATA` that the call uses."""
    code = compile(ours, name, "eval")
    used = [operand for operand in DATA if operand in code.co_names]

    def call(xp, *operands, wrap=lambda function: function):
        if name.startswith("random."):
            sk.random.seed(0)
            if xp is np:
                found = call(sk, *map(sk.asarray, operands))
                return [x.to_numpy() for x in found] if type(found) is tuple else found.to_numpy()
        function = operator.attrgetter(name)(xp) if xp is not np or ours is theirs else None
        scope = {"np": np, "xp": xp, "f": wrap(function), **dict(zip(used, operands, strict=True))}
        return eval(theirs if xp is np else ours, scope)

    return Case(
        f"{name}: {ours}", call, dtypes=["f8"], costly=True, examples=[DATA[n] for n in used]
    )


CALLED = [
    *(_case(name, call, call) for call, names in CALLS.items() for name in names.split()),
    *(
        _case(f"random.{name}", call, call)
        for call, names in RANDOM.items()
        for name in names.split()
    ),
    *(_case(name, *calls) for name, calls in OUR_OWN.items()),
]
