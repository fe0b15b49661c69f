"""The module's own functions, which draw from one generator that `seed` sets."""

from collections.abc import Callable
from typing import Any

from skerry.api.array import Array
from skerry.api.calls import publish
from skerry.api.random.generator import Generator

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
