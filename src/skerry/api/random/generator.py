"""Sources of random arrays: `Generator`, and the module's own functions, which share one."""

import functools
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operands_of, operation, publish
from skerry.api.functions.creation import Shape, asarray, generated
from skerry.api.functions.elementwise import exp, expm1, log, sqrt, unless
from skerry.api.functions.sorting import argsort, searchsorted
from skerry.api.functions.taking import take
from skerry.api.placing import Placements
from skerry.driver import operations
from skerry.layout import Partial, Replicate
from skerry.ops import sampling

Size = Shape | None


def _distribution(method: Callable[..., Array]) -> Callable[..., Array]:
    """The bits are made where the result is wanted, so this seldom has anything to move."""

    @functools.wraps(method)
    def placed(*args: Any, placements: Placements = None, **kwargs: Any) -> Array:
        own = placements and [Replicate() if isinstance(x, Partial) else x for x in placements]
        found = method(*args, placements=own, **kwargs)
        return found if placements is None else asarray(found, placements=placements)

    return operation(placed)


class Generator:
    """Each call takes the seed's next key, and an element depends only on that and its position.

    Parameters may be arrays. Every distribution takes `placements=` and `device=`, as `zeros` does.
    """

    def __init__(self, seed: Any = None) -> None:
        given = isinstance(seed, np.random.SeedSequence)
        self._keys = np.random.default_rng(seed if given else np.random.SeedSequence(seed))

    def spawn(self, n_children: int) -> list["Generator"]:
        seeds: Any = self._keys.bit_generator.seed_seq
        return [Generator(seed) for seed in seeds.spawn(n_children)]

    @_distribution
    def random(self, size: Size = None, dtype: DTypeLike = np.float64, **place: Any) -> Array:
        single = _real(dtype) == np.float32
        return self._draw(sampling.uniform_single if single else sampling.uniform, size, place)

    @_distribution
    def uniform(self, low: Any = 0.0, high: Any = 1.0, size: Size = None, **place: Any) -> Array:
        low, high = _floats(low), _floats(high)  # the span of two small integers could wrap
        span = _checked(high - low, np.isfinite, "Range exceeds valid bounds", OverflowError)
        span = _checked(span, lambda span: span >= 0, "high - low < 0")
        return self.random(_shape(size, low, high), **place) * span + low

    @_distribution
    def standard_normal(
        self, size: Size = None, dtype: DTypeLike = np.float64, **place: Any
    ) -> Array:
        return self._draw(sampling.normal, size, place).astype(_real(dtype), copy=False)

    @_distribution
    def normal(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_normal(_shape(size, loc, scale), **place) * _at_least(0, scale) + loc

    @_distribution
    def lognormal(self, mean: Any = 0.0, sigma: Any = 1.0, size: Size = None, **place: Any) -> Any:
        return exp(self.normal(mean, sigma, size, **place))

    @_distribution
    def standard_exponential(
        self, size: Size = None, dtype: DTypeLike = np.float64, **place: Any
    ) -> Array:
        return self._draw(sampling.exponential, size, place).astype(_real(dtype), copy=False)

    @_distribution
    def exponential(self, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_exponential(_shape(size, scale), **place) * _at_least(0, scale)

    @_distribution
    def standard_gamma(self, shape: Any, size: Size = None, **place: Any) -> Array:
        return self._draw(sampling.gamma, size, place, _at_least(0, shape))

    @_distribution
    def gamma(self, shape: Any, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.standard_gamma(shape, _shape(size, shape, scale), **place) * _at_least(0, scale)

    @_distribution
    def chisquare(self, df: Any, size: Size = None, **place: Any) -> Array:
        return self.gamma(_positive(df) / 2, 2.0, size, **place)

    @_distribution
    def standard_t(self, df: Any, size: Size = None, **place: Any) -> Array:
        size = _shape(size, df)
        return self.standard_normal(size, **place) / sqrt(self.chisquare(df, size, **place) / df)

    @_distribution
    def beta(self, a: Any, b: Any, size: Size = None, **place: Any) -> Array:
        return self._draw(sampling.beta, size, place, _positive(a), _positive(b))

    @_distribution
    def weibull(self, a: Any, size: Size = None, **place: Any) -> Array:
        return self.standard_exponential(_shape(size, a), **place) ** (1 / _positive(a))

    @_distribution
    def rayleigh(self, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        return self.weibull(2.0, _shape(size, scale), **place) * (2**0.5 * _at_least(0, scale))

    @_distribution
    def pareto(self, a: Any, size: Size = None, **place: Any) -> Any:
        return expm1(self.standard_exponential(_shape(size, a), **place) / _positive(a))

    @_distribution
    def gumbel(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Any:
        waits = self.standard_exponential(_shape(size, loc, scale), **place)
        return -log(waits + np.finfo(float).tiny) * _at_least(0, scale) + loc

    @_distribution
    def laplace(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Array:
        size = _shape(size, loc, scale)
        return self.exponential(scale, size, **place) - self.exponential(scale, size, **place) + loc

    @_distribution
    def logistic(self, loc: Any = 0.0, scale: Any = 1.0, size: Size = None, **place: Any) -> Any:
        size = _shape(size, loc, scale)
        return self.gumbel(loc, scale, size, **place) - self.gumbel(0, scale, size, **place)

    @_distribution
    def multivariate_normal(self, mean: Any, cov: Any, size: Size = None, **place: Any) -> Array:
        """The covariance is factorised on the driver, so it must be small."""
        (n,), cov = np.shape(mean), np.asarray(cov, float)
        if cov.shape != (n, n):
            raise ValueError("mean and cov must have same length")
        variances, axes = np.linalg.eigh(cov)
        if variances[0] < -1e-8 * abs(variances[-1]) or not np.allclose(cov, cov.T):
            raise ValueError("covariance is not symmetric positive-semidefinite.")
        root = (axes * np.sqrt(variances.clip(0))) @ axes.T  # unlike the axes, it has no free signs
        return self.standard_normal((*_shape(size), n), **place) @ root + mean

    @_distribution
    def binomial(self, n: Any, p: Any, size: Size = None, **place: Any) -> Array:
        n = _checked(n, lambda n: (n >= 0) & (n < 2**62), "n is negative, NaN or too large")
        p = _checked(p, lambda p: (p >= 0) & (p <= 1), "p < 0, p > 1 or p is NaN")
        return self._draw(sampling.binomial, size, place, n.astype(np.int64), p)

    @_distribution
    def poisson(self, lam: Any = 1.0, size: Size = None, **place: Any) -> Array:
        lam = _checked(
            lam, lambda lam: (lam >= 0) & (lam < 2**62), "lam is negative, NaN or too large"
        )
        return self._draw(sampling.poisson, size, place, lam)

    @_distribution
    def integers(
        self,
        low: int,
        high: int | None = None,
        size: Size = None,
        dtype: DTypeLike = np.int64,
        endpoint: bool = False,
        **place: Any,
    ) -> Array:
        low, high = map(operator.index, (0, low) if high is None else (low, high))
        np.random.default_rng(0).integers(low, high, 1, dtype, endpoint)  # for its errors
        found = self._draw(sampling.up_to, size, place, np.uint64(high - low - (not endpoint)))
        return (found + np.uint64(low % 2**64)).astype(dtype, copy=False)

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
        self, a: Any, size: Size = None, replace: bool = True, p: Any = None, axis: int = 0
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
            ends = p.cumsum()
            index = searchsorted(ends / ends[-1], self.random(shape), side="right")
        elif math.prod(shape) > length:
            raise ValueError("Cannot take a larger sample than population when replace is False")
        else:  # each arrives after a random wait, which is shorter if it is more likely
            waits = self.standard_exponential(length)
            waits = waits if p is None else log(waits) - log(p)  # a quotient could overflow
            index = argsort(waits)[: math.prod(shape)].reshape(shape, copy=True)
        return index if isinstance(a, int) else a[(slice(None),) * (axis % a.ndim) + (index,)]

    def _bits(
        self, shape: tuple[int, ...], device: Any = None, placements: Placements = None
    ) -> Array:
        key = tuple(self._keys.bit_generator.random_raw(2).tolist())
        strides = tuple(math.prod(shape[d + 1 :]) for d in range(len(shape)))
        return generated(
            shape, np.dtype(np.uint64), device, placements, sampling.bits_at, strides, key
        )

    def _draw(
        self, sampler: Callable[..., Any], size: Size, place: dict[str, Any], *parameters: Any
    ) -> Array:
        bits = self._bits(_shape(size, *parameters), **place)
        return Array(operations.elementwise(sampler, operands_of([bits, *parameters])))


def default_rng(seed: Any = None) -> Generator:
    """A generator. A seed gives the same arrays on every mesh, though not NumPy's."""
    return seed if isinstance(seed, Generator) else Generator(seed)


def _shape(size: Size, *parameters: Any) -> tuple[int, ...]:
    shape = np.broadcast_shapes(*map(np.shape, parameters), () if size is None else size)
    if size is not None and shape != np.broadcast_shapes(size):
        raise ValueError(f"the parameters' shapes do not broadcast to size={size}")
    return shape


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
        found: Array = getattr(_shared[0], name)(*args, **kwargs)
        return found

    function.__name__ = function.__qualname__ = name
    function.__doc__ = f"`Generator.{name}`, of the shared generator."
    return function


random = random_sample = _function("random")
uniform, normal, lognormal = map(_function, ("uniform", "normal", "lognormal"))
standard_normal, standard_t = map(_function, ("standard_normal", "standard_t"))
exponential, standard_exponential = map(_function, ("exponential", "standard_exponential"))
gamma, standard_gamma = map(_function, ("gamma", "standard_gamma"))
beta, chisquare, binomial, poisson = map(_function, ("beta", "chisquare", "binomial", "poisson"))
weibull, rayleigh, pareto, gumbel = map(_function, ("weibull", "rayleigh", "pareto", "gumbel"))
laplace, logistic = map(_function, ("laplace", "logistic"))
multivariate_normal = _function("multivariate_normal")
randint, choice = map(_function, ("integers", "choice"))
permutation, shuffle = map(_function, ("permutation", "shuffle"))


def rand(*shape: int, **place: Any) -> Array:
    return random(shape, **place)


def randn(*shape: int, **place: Any) -> Array:
    return standard_normal(shape, **place)


publish(globals())
