"""Sources of random arrays: `Generator`, and the module's own functions, which share one."""

import builtins
import functools
import inspect
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array, by_element, by_rule
from skerry.api.calls import named, operation, publish
from skerry.api.functions.creation import Shape, asarray, generated
from skerry.api.functions.elementwise import exp, expm1, log, sqrt, tan, unless, where
from skerry.api.functions.manipulation import broadcast_to, concat, stack
from skerry.api.functions.sorting import argsort, searchsorted
from skerry.api.functions.taking import take, take_along_axis
from skerry.api.placing import Placements
from skerry.layout import Partial, Replicate
from skerry.ops import blockwise, sampling
from skerry.plan.kernel import ShapeDtype

Size = Shape | None


def _distribution(method: Callable[..., Array]) -> Callable[..., Array]:
    """What each method that takes `**place` becomes: one operation, with `placements` and `out`.

    The bits are made where the result is wanted, so this seldom has anything to move.
    """
    signature = inspect.signature(method)

    @functools.wraps(method)
    def placed(*args: Any, placements: Placements = None, out: Any = None, **kwargs: Any) -> Array:
        if out is not None and signature.bind(*args, **kwargs).arguments.get("size") is None:
            kwargs["size"] = out.shape
        whole = placements and [Replicate() if isinstance(x, Partial) else x for x in placements]
        drawn = method(*args, placements=whole, **kwargs)
        if out is not None:
            if (out.shape, out.dtype) != (drawn.shape, drawn.dtype):
                raise ValueError(f"out must have shape {drawn.shape} and dtype {drawn.dtype}")
            out[...] = drawn
            return out
        return drawn if placements is None else asarray(drawn, placements=placements)

    return operation(placed)


class Generator:
    """Each call takes the seed's next key, and an element depends only on that and its position.

    Parameters may be arrays. Every distribution takes `placements=` and `device=`, as `zeros` does.
    """

    def __init__(self, seed: Any = None) -> None:
        self._keys = np.random.default_rng(seed)

    @property
    def bit_generator(self) -> np.random.BitGenerator:
        """The source of the keys. Its `state` may be kept, and set again to repeat the draws."""
        return self._keys.bit_generator

    def spawn(self, n_children: int) -> list["Generator"]:
        seeds: Any = self._keys.bit_generator.seed_seq
        return [Generator(seed) for seed in seeds.spawn(n_children)]

    def random(self, size: Size = None, dtype: DTypeLike = np.float64, **place: Any) -> Array:
        single = _real(dtype) == np.float32
        return self._draw(sampling.uniform_single if single else sampling.uniform, size, place)

    def uniform(self, low: Any = 0.0, high: Any = 1.0, size: Size = None, **place: Any) -> Array:
        low, high = _floats(low), _floats(high)  # the span of two small integers could wrap
        span = _checked(high - low, np.isfinite, "Range exceeds valid bounds", OverflowError)
        span = _checked(span, lambda span: span >= 0, "high - low < 0")
        return self.random(_shape(size, low, high), **place) * span + low

    def standard_normal(
        self, size: Size = None, dtype: DTypeLike = np.float64, **place: Any
    ) -> Array:
        return self._draw(sampling.normal, size, place).astype(_real(dtype), copy=False)

    def normal(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_normal(_shape(size, loc, scale), **place) * _at_least(0, scale) + loc

    def lognormal(
        self, mean: Any = 0.0, sigma: Any = 1.0, size: Size = None, **place: Any
    ) -> Array:
        return exp(self.normal(mean, sigma, size, **place))

    def standard_exponential(
        self, size: Size = None, dtype: DTypeLike = np.float64, method: str = "zig", **place: Any
    ) -> Array:
        return self._draw(sampling.exponential, size, place).astype(_real(dtype), copy=False)

    def exponential(self, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_exponential(_shape(size, scale), **place) * _at_least(0, scale)

    def standard_gamma(
        self, shape: Any, size: Size = None, dtype: DTypeLike = np.float64, **place: Any
    ) -> Array:
        deviates = self._draw(sampling.gamma, size, place, _at_least(0, shape))
        return deviates.astype(_real(dtype), copy=False)

    def gamma(self, shape: Any, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_gamma(shape, _shape(size, shape, scale), **place) * _at_least(0, scale)

    def chisquare(self, df: Any, size: Size = None, **place: Any) -> Array:
        return self.gamma(_positive(df) / 2, 2.0, size, **place)

    def standard_t(self, df: Any, size: Size = None, **place: Any) -> Array:
        size = _shape(size, df)
        return self.standard_normal(size, **place) / sqrt(self.chisquare(df, size, **place) / df)

    def beta(self, a: Any, b: Any, size: Size = None, **place: Any) -> Array:
        return self._draw(sampling.beta, size, place, _positive(a), _positive(b))

    def weibull(self, a: Any, size: Size = None, **place: Any) -> Array:
        return self.standard_exponential(_shape(size, a), **place) ** (1 / _positive(a))

    def rayleigh(self, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.weibull(2.0, _shape(size, scale), **place) * (2**0.5 * _at_least(0, scale))

    def pareto(self, a: Any, size: Size = None, **place: Any) -> Array:
        return expm1(self.standard_exponential(_shape(size, a), **place) / _positive(a))

    def gumbel(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        waits = self.standard_exponential(_shape(size, loc, scale), **place)
        return -log(waits + np.finfo(float).tiny) * _at_least(0, scale) + loc

    def laplace(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        size = _shape(size, loc, scale)
        return self.exponential(scale, size, **place) - self.exponential(scale, size, **place) + loc

    def logistic(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        size = _shape(size, loc, scale)
        return self.gumbel(loc, scale, size, **place) - self.gumbel(0, scale, size, **place)

    def multivariate_normal(
        self,
        mean: Any,
        cov: Any,
        size: Size = None,
        check_valid: str = "warn",
        tol: float = 1e-8,
        *,
        method: str = "svd",
        **place: Any,
    ) -> Array:
        """The covariance is factorised on the driver, so it must be small. An invalid one raises,
        unless `check_valid` is "ignore". Every `method` gives the same numbers."""
        (n,), cov = np.shape(mean), np.asarray(cov, float)
        if cov.shape != (n, n):
            raise ValueError("mean and cov must have same length")
        # Correlations are factorised, since rounding would swamp a variable of far smaller units.
        scales = np.sqrt(np.where(cov.diagonal() > 0, cov.diagonal(), 1))
        variances, axes = np.linalg.eigh(cov / np.outer(scales, scales))
        is_valid = variances[0] >= -tol * abs(variances[-1]) and np.allclose(cov, cov.T)
        if not is_valid and check_valid != "ignore":
            raise ValueError("covariance is not symmetric positive-semidefinite.")
        root = (axes * np.sqrt(variances.clip(0))) @ axes.T  # unlike the axes, it has no free signs
        operands = self.standard_normal((*_shape(size), n), **place), root * scales
        params = "multivariate_normal", sampling.correlated, (1, 2), (ShapeDtype((n,), root.dtype),)
        return by_rule(blockwise.batched, operands, *params) + mean

    def binomial(self, n: Any, p: Any, size: Size = None, **place: Any) -> Array:
        p = _checked(p, lambda p: (p >= 0) & (p <= 1), "p < 0, p > 1 or p is NaN")
        return self._draw(sampling.binomial, size, place, _count(n), p)

    def poisson(self, lam: Any = 1.0, size: Size = None, **place: Any) -> Array:
        lam = _checked(lam, _is_countable, "lam is negative, NaN or too large")
        return self._draw(sampling.poisson, size, place, lam)

    def standard_cauchy(self, size: Size = None, **place: Any) -> Array:
        return tan((self.random(size, **place) - 0.5) * np.pi)

    def f(self, dfnum: Any, dfden: Any, size: Size = None, **place: Any) -> Array:
        return self.noncentral_f(dfnum, dfden, 0.0, size, **place)

    def noncentral_chisquare(self, df: Any, nonc: Any, size: Size = None, **place: Any) -> Array:
        extra = self.poisson(_floats(nonc) / 2, _shape(size, df, nonc), **place)
        return self.chisquare(2 * extra + _positive(df), **place)

    def noncentral_f(
        self, dfnum: Any, dfden: Any, nonc: Any, size: Size = None, **place: Any
    ) -> Array:
        size = _shape(size, dfnum, dfden, nonc)
        above = self.noncentral_chisquare(dfnum, nonc, size, **place) / _floats(dfnum)
        return above / (self.chisquare(dfden, size, **place) / _floats(dfden))

    def power(self, a: Any, size: Size = None, **place: Any) -> Array:
        return self.random(_shape(size, a), **place) ** (1 / _positive(a))

    def triangular(
        self, left: Any, mode: Any, right: Any, size: Size = None, **place: Any
    ) -> Array:
        left, mode, right = map(_floats, (left, mode, right))
        rise, fall = _at_least(0, mode - left), _at_least(0, right - mode)
        span = _checked(right - left, lambda span: span != 0, "left == right")
        return self._draw(sampling.triangular, size, place, rise, fall, span) + left

    def vonmises(self, mu: Any, kappa: Any, size: Size = None, **place: Any) -> Array:
        angles = self._draw(sampling.von_mises, _shape(size, mu, kappa), place, _at_least(0, kappa))
        return (angles + _floats(mu) + np.pi) % (2 * np.pi) - np.pi

    def wald(self, mean: Any, scale: Any, size: Size = None, **place: Any) -> Array:
        return self._draw(sampling.wald, size, place, _positive(mean), _positive(scale))

    def geometric(self, p: Any, size: Size = None, **place: Any) -> Array:
        p = _checked(p, lambda p: (p > 0) & (p <= 1), "p <= 0, p > 1 or p contains NaNs")
        return self._draw(sampling.geometric, size, place, p)

    def logseries(self, p: Any, size: Size = None, **place: Any) -> Array:
        p = _checked(p, lambda p: (p >= 0) & (p < 1), "p < 0, p >= 1 or p is NaN")
        return self._draw(sampling.log_series, size, place, p)

    def zipf(self, a: Any, size: Size = None, **place: Any) -> Array:
        a = _checked(a, lambda a: a > 1, "a <= 1 or a is NaN")
        return self._draw(sampling.zipf, size, place, a)

    def negative_binomial(self, n: Any, p: Any, size: Size = None, **place: Any) -> Array:
        p = _checked(p, lambda p: (p > 0) & (p <= 1), "p <= 0, p > 1 or p contains NaNs")
        return self.poisson(self.gamma(_positive(n), (1 - p) / p, size, **place), **place)

    def hypergeometric(
        self, ngood: Any, nbad: Any, nsample: Any, size: Size = None, **place: Any
    ) -> Array:
        good, bad = _count(ngood), _count(nbad)
        left = _count(good + bad - _count(nsample), "ngood + nbad < nsample")
        return self._draw(sampling.hypergeometric, size, place, good, bad, good + bad - left)

    def dirichlet(self, alpha: Any, size: Size = None, **place: Any) -> Array:
        if np.ndim(alpha) != 1:
            raise ValueError("alpha must have one dimension")
        shape = (*_shape(size), len(alpha))
        unit = sampling.unit_for((alpha := _at_least(0, alpha)).max(initial=0))
        logs = self._draw(sampling.log_gamma, shape, place, alpha, unit)
        weights = exp((logs - logs.max(-1, keepdims=True)) / unit)
        return where(alpha == 0, 0, weights / _sum_of_fractions(weights))

    def multinomial(self, n: Any, pvals: Any, size: Size = None, **place: Any) -> Array:
        if not np.ndim(pvals) or not np.shape(pvals)[-1]:
            raise ValueError("pvals must have at least 1 dimension and 1 element in its last")
        p = _checked(pvals, lambda p: (p >= 0) & (p <= 1), "pvals < 0, pvals > 1 or pvals is NaN")
        # As in NumPy, the last outcome has whatever probability the others leave.
        rest = 1 - p[..., :-1].sum(-1, keepdims=True)
        rest = _checked(rest, lambda rest: rest > -1e-12, "sum(pvals[:-1]) > 1.0").clip(0)

        def share(count: Array, first: Array, second: Array) -> Array:
            return self.binomial(count, where(first > 0, first / (first + second), 0))

        counts = broadcast_to(_count(n), _shape(size, n, rest[..., 0]))
        return _shared_out(counts, concat([p[..., :-1], rest], axis=-1), share)

    def multivariate_hypergeometric(
        self, colors: Any, nsample: int, size: Size = None, method: str = "marginals", **place: Any
    ) -> Array:
        if np.ndim(colors) != 1 or not len(colors):
            raise ValueError("colors must be a one-dimensional sequence of nonnegative integers")
        total = _count(colors).sum()
        count = total - _count(total - _count(nsample), "nsample > sum(colors)")

        def share(count: Array, first: Array, second: Array) -> Array:
            return self.hypergeometric(first, second, count)

        return _shared_out(broadcast_to(count, _shape(size)), as_array(_count(colors)), share)

    def integers(
        self,
        low: Any,
        high: Any = None,
        size: Size = None,
        dtype: DTypeLike = np.int64,
        endpoint: bool = False,
        **place: Any,
    ) -> Array:
        low, high = (0, low) if high is None else (low, high)
        if np.ndim(low) or np.ndim(high):
            low, high = as_array(low), as_array(high)
            if low.dtype.kind not in "biu" or high.dtype.kind not in "biu":
                raise TypeError("on a mesh, arrays of bounds must be integers")
            limits = np.iinfo(np.dtype(dtype).name)
            wrong = (low > high if endpoint else low >= high) | (low < limits.min)
            wrong = wrong | (high > limits.max + (not endpoint))
            start = low.astype(np.uint64)
            most = high.astype(np.uint64) - start - np.uint64(not endpoint)
            most = unless(most, wrong, ValueError, "low >= high, or one is out of bounds")
            return (self._draw(sampling.up_to, size, place, most) + start).astype(dtype, copy=False)
        low, high = map(operator.index, (low, high))
        np.random.default_rng(0).integers(low, high, 1, dtype, endpoint)  # for its errors
        offsets = self._draw(sampling.up_to, size, place, np.uint64(high - low - (not endpoint)))
        return (offsets + np.uint64(low % 2**64)).astype(dtype, copy=False)

    @operation
    def permuted(self, x: Any, *, axis: int | None = None, out: Array | None = None) -> Array:
        x = as_array(x)
        if axis is None:
            shuffled = self.permutation(x.reshape(-1)).reshape(x.shape, copy=True)
        else:
            shuffled = take_along_axis(x, argsort(self._bits(x.shape), axis), axis)
        if out is None:
            return shuffled
        if out.shape != x.shape or not np.can_cast(x.dtype, out.dtype):
            raise ValueError("out must have the same shape as x, and a dtype that holds it")
        out[...] = shuffled
        return out

    @operation
    def permutation(self, x: Any, axis: int = 0) -> Array:
        x = as_array(x) if np.ndim(x) else operator.index(x)
        length = x if isinstance(x, int) else x.shape[normalize_axis_index(axis, x.ndim)]
        order: Array = argsort(self._bits((max(length, 0),)))
        return order if isinstance(x, int) else take(x, order, axis=axis)

    @operation
    def shuffle(self, x: Array, axis: int = 0) -> None:
        x[...] = self.permutation(x, axis)

    @operation
    def choice(
        self,
        a: Any,
        size: Size = None,
        replace: bool = True,
        p: Any = None,
        axis: int = 0,
        shuffle: bool = True,
    ) -> Array:
        a = as_array(a) if np.ndim(a) else operator.index(a)
        length, shape = a if isinstance(a, int) else a.shape[axis], _shape(size)
        if p is not None:
            if np.shape(p) != (length,):
                raise ValueError("a and p must have same size")
            p = _checked(
                _at_least(0, p), lambda p: abs(p.sum() - 1) < 1e-6, "Probabilities do not sum to 1"
            )
            if not replace:
                fewer = "Fewer non-zero entries in p than size"
                p = _checked(p, lambda p: (p > 0).sum() >= math.prod(shape), fewer)
            p = as_array(p)
        if replace and p is None:
            index = self.integers(length, size=shape)
        elif replace:
            ends = _sum_of_fractions(p.astype(float), is_running=True)
            index = searchsorted(ends / ends[-1], self.random(shape), side="right")
        elif math.prod(shape) > length:
            raise ValueError("Cannot take a larger sample than population when replace is False")
        else:  # each arrives after a random wait, which is shorter if it is more likely
            waits = self.standard_exponential(length)
            waits = waits if p is None else log(waits) - log(p)  # a quotient could overflow
            index = argsort(waits)[: math.prod(shape)].reshape(shape, copy=True)
        return index if isinstance(a, int) else a[(slice(None),) * (axis % a.ndim) + (index,)]

    def bytes(self, length: int) -> builtins.bytes:
        """They are made on the driver."""
        return self._keys.bytes(length)

    def _bits(
        self, shape: tuple[int, ...], device: Any = None, placements: Placements = None
    ) -> Array:
        key = tuple(self._keys.integers(2**64, size=2, dtype=np.uint64).tolist())
        strides = tuple(math.prod(shape[d + 1 :]) for d in range(len(shape)))
        dtype = np.dtype(np.uint64)
        return generated(shape, dtype, device, placements, sampling.bits_at, strides, key)

    def _draw(self, sampler: Any, size: Size, place: dict[str, Any], *parameters: Any) -> Array:
        return by_element(sampler, self._bits(_shape(size, *parameters), **place), *parameters)


for _name, _method in list(vars(Generator).items()):
    if "place" in getattr(_method, "__annotations__", ()) and _name[0] != "_":
        setattr(Generator, _name, _distribution(_method))


def default_rng(seed: Any = None) -> Generator:
    """A generator. A seed gives the same arrays on every mesh, though not NumPy's."""
    return seed if isinstance(seed, Generator) else Generator(seed)


def _shape(size: Size, *parameters: Any) -> tuple[int, ...]:
    shape = np.broadcast_shapes(*map(np.shape, parameters), () if size is None else size)
    if size is not None and shape != np.broadcast_shapes(size):
        raise ValueError(f"the parameters' shapes do not broadcast to size={size}")
    return shape


def _shared_out(counts: Array, weights: Array, share: Callable[..., Array]) -> Array:
    """Divide each count among the outcomes on the last axis of `weights`, by halving them.

    `share(count, first, second)` draws how many of `count` go to the first of two weights.
    """
    if (length := weights.shape[-1]) == 1:
        return counts[..., None].copy()
    if length % 2:
        weights = concat([weights, 0 * weights[..., :1]], axis=-1)
    first, second = weights[..., ::2], weights[..., 1::2]
    both = _shared_out(counts, first + second, share)
    some = share(both, first, second)
    pairs = stack([some, both - some], axis=-1)
    return pairs.reshape(*counts.shape, weights.shape[-1])[..., :length].copy()


def _sum_of_fractions(x: Array, is_running: bool = False) -> Array:
    """Along the last axis, of numbers from 0 to 1. They are added as integers, in two halves, so
    that the order of adding, and so the mesh, can change no bit."""
    scale = 2.0 ** min(52, 62 - x.shape[-1].bit_length())
    halves = (half.astype(np.int64) for half in (x * scale, x * scale % 1 * scale))
    high, low = (half.cumsum(-1) if is_running else half.sum(-1, keepdims=True) for half in halves)
    return (high + low / scale) / scale


def _count(n: Any, message: str = "a count is negative, NaN or too large") -> Any:
    return _checked(n, _is_countable, message).astype(np.int64)


def _is_countable(n: Any) -> Any:
    return (n >= 0) & (n < 2**62)


def _real(dtype: DTypeLike) -> np.dtype:
    if np.dtype(dtype) not in (np.float32, np.float64):
        raise TypeError(f"Unsupported dtype {np.dtype(dtype)}; use float32 or float64")
    return np.dtype(dtype)


def _floats(x: Any) -> Any:
    return x.astype(float, copy=False) if isinstance(x, Array) else np.asarray(x, float)


def _checked(
    x: Any, allowed: Callable[[Any], Any], message: str, error: type[Exception] = ValueError
) -> Any:
    """As floats. A bad element of one of our arrays raises when the result is read."""
    if isinstance(x := _floats(x), Array):
        return unless(x, ~allowed(x), error, message)
    if not np.all(allowed(x)):
        raise error(message)
    return x


def _at_least(least: float, x: Any) -> Any:
    return _checked(x, lambda x: ~(x < least), f"a parameter is less than {least}")


def _positive(x: Any) -> Any:
    return _checked(x, lambda x: ~(x <= 0), "a parameter is not positive")


_shared = [Generator()]


def seed(seed: Any = None) -> None:
    """Start the shared generator again, from this seed."""
    _shared[0] = Generator(seed)


def _function(name: str) -> Callable[..., Array]:
    def function(*args: Any, **kwargs: Any) -> Array:
        return getattr(_shared[0], name)(*args, **kwargs)

    function.__doc__ = f"`Generator.{name}`, of the shared generator."
    return named(function, name)


random = random_sample = _function("random")
uniform, normal, lognormal = map(_function, ("uniform", "normal", "lognormal"))
standard_normal, standard_t = map(_function, ("standard_normal", "standard_t"))
exponential, standard_exponential = map(_function, ("exponential", "standard_exponential"))
gamma, standard_gamma = map(_function, ("gamma", "standard_gamma"))
beta, chisquare, binomial, poisson = map(_function, ("beta", "chisquare", "binomial", "poisson"))
weibull, rayleigh, pareto, gumbel = map(_function, ("weibull", "rayleigh", "pareto", "gumbel"))
laplace, logistic = map(_function, ("laplace", "logistic"))
f, noncentral_f, power, wald = map(_function, ("f", "noncentral_f", "power", "wald"))
noncentral_chisquare, standard_cauchy = map(_function, ("noncentral_chisquare", "standard_cauchy"))
triangular, vonmises, zipf = map(_function, ("triangular", "vonmises", "zipf"))
geometric, hypergeometric, logseries = map(_function, ("geometric", "hypergeometric", "logseries"))
negative_binomial, multinomial = map(_function, ("negative_binomial", "multinomial"))
dirichlet, multivariate_normal = map(_function, ("dirichlet", "multivariate_normal"))
randint, choice = map(_function, ("integers", "choice"))
permutation, shuffle = map(_function, ("permutation", "shuffle"))


def rand(*shape: int, **place: Any) -> Array:
    return random(shape, **place)


def randn(*shape: int, **place: Any) -> Array:
    return standard_normal(shape, **place)


publish(globals())
