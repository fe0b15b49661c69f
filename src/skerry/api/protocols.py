"""NumPy's own functions, called on our arrays: each is ours of the same name. None gathers."""

import functools
import inspect
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api import wrappers
from skerry.api.arguments import Function
from skerry.api.array import Array
from skerry.api.functions.creation import asarray
from skerry.api.functions.subscripts import write_result

_SECTIONS: dict[str, tuple[Any, dict[str, Any]]] = {}  # by module: NumPy's, and our namespace
_OTHER_KEYWORDS = {"a_min": "min", "a_max": "max", "newshape": "shape"}
# Settings that cannot change what a caller sees, where our function does not take them.
_HARMLESS: dict[str, tuple[Any, ...]] = {
    "order": ("C",),
    "subok": (False, True),
    "kind": ("quicksort", "mergesort", "heapsort", "stable", "sort", "table"),
    "assume_unique": (True,),
    "overwrite_input": (False, True),
    "copy": (True,),
    "device": ("cpu",),
}

UNLIKE = ("save", "load")  # NumPy has these names for something else


@functools.cache
def counterpart(func: Function) -> Function:
    """Our function for one of NumPy's, taking its arguments."""
    name = func.__name__
    theirs, ours = _SECTIONS.get(func.__module__, (None, {}))
    if getattr(theirs, name, None) is not func or name not in ours["__all__"]:
        raise TypeError(
            f"{func.__module__}.{name} is not available for arrays on a mesh. Run it on the "
            f"workers with sk.apply_gufunc or sk.map_overlap, or read the array with to_numpy()"
        )
    return _adapted(func, inspect.signature(func), getattr(ours[name], "_strict", ours[name]))


def stand_in_for(theirs: Any, ours: dict[str, Any]) -> None:
    """Have the functions of one of NumPy's modules call ours, and let ours be called as they are,
    where our signature is the standard's."""
    _SECTIONS[theirs.__name__] = theirs, ours
    describe(ours, theirs, theirs.__name__)
    for name in ours["__all__"]:
        namesake = getattr(theirs, name, None)
        same = namesake is None or namesake is ours[name] or isinstance(namesake, np.ufunc)
        if inspect.isfunction(ours[name]) and not same and name not in UNLIKE:
            wrappers.NAMESAKES[ours[name]] = namesake
            ours[name] = _lenient(ours[name], namesake)


def _lenient(function: Function, namesake: Any) -> Function:
    @functools.wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except TypeError:
            if _takes(function, args, kwargs) or not _takes(namesake, args, kwargs):
                raise
        return counterpart(namesake)(*args, **kwargs)

    vars(call)["_strict"] = function
    return call


def _takes(function: Function, args: tuple[Any, ...], kwargs: dict[str, Any]) -> bool:
    try:
        inspect.signature(function).bind(*args, **kwargs)
    except (TypeError, ValueError):
        return False
    return True


def _adapted(func: Function, theirs: inspect.Signature, function: Function) -> Function:
    """Our positional-only parameters are NumPy's first ones, and the rest go by name."""
    name, ours = f"{func.__module__}.{func.__name__}", inspect.signature(function).parameters
    kinds = [parameter.kind for parameter in ours.values()]
    leading = list(theirs.parameters)[: kinds.count(inspect.Parameter.POSITIONAL_ONLY)]
    known, takes_any = set(ours), inspect.Parameter.VAR_KEYWORD in kinds

    @functools.cache
    def bound(count: int, *names: str) -> tuple[list[int], list[tuple[str, int, Any]]]:
        """For calls of one form, which arguments go by position, and each other's name and
        default. Binding takes longer than most operations do, so it is done on their numbers."""
        given = theirs.bind(*range(count), **{x: k for k, x in enumerate(names, count)}).arguments
        positional, named = [given.pop(key) for key in leading if key in given], []
        for key, place in given.items():
            parameter = theirs.parameters[key]
            if parameter.kind is parameter.VAR_POSITIONAL:
                positional += place
            elif parameter.kind is parameter.VAR_KEYWORD:
                named += [(extra, k, parameter.empty) for extra, k in place.items()]
            else:
                key = key if key in ours else _OTHER_KEYWORDS.get(key, key)
                named.append((key, place, parameter.default))
        return positional, named

    def adapted(*args: Any, **kwargs: Any) -> Any:
        places, named = bound(len(args), *kwargs)
        values = (*args, *kwargs.values())
        positional = [values[k] for k in places]
        keywords = {key: values[k] for key, k, default in named if not _is(values[k], default)}
        out = None if "out" in ours else keywords.pop("out", None)
        for key in () if takes_any else keywords.keys() - known:
            value = keywords.pop(key)
            if not any(_is(value, setting) for setting in _HARMLESS.get(key, ())):
                raise TypeError(f"{name} does not take {key}={value!r} for arrays on a mesh")
        if out is not None and "dtype" in ours and keywords.get("dtype") is None:
            keywords["dtype"] = dtype_for(out, positional, integers=func is np.einsum)
        elif out is not None and "dtype" not in ours and ("initial" in keywords or func is np.ptp):
            # NumPy takes the extremes into `out`, and works on them there.
            positional[0] = asarray(positional[0], np.result_type(positional[0], out))
        result = function(*positional, **keywords)
        if out is not None and np.shape(out) != result.shape:
            raise ValueError(f"out has shape {np.shape(out)}, and the result {result.shape}")
        return result if out is None else write_result(out, result)

    return adapted


def dtype_for(out: Any, arguments: Sequence[Any], integers: bool = False) -> np.dtype | None:
    """NumPy adds up in the floats of `out`, if they are wider than the operands'. Its `integers`
    matter only to a function that does not widen them anyway."""
    given = [x.dtype for x in arguments if isinstance(x, (Array, np.ndarray))]
    if not given or not isinstance(out, (Array, np.ndarray)):
        return None
    common = np.result_type(*given)
    # Each is tried alone: int8 and uint8 both fit in float16, though their common type does not.
    terms = given if integers else [np.result_type(common, 1.0)]
    dtype = out.dtype if out.dtype.isnative else out.dtype.newbyteorder()
    wider = common != dtype and all(np.can_cast(x, dtype) for x in terms)
    return dtype if wider else None


def _is(value: Any, setting: Any) -> bool:
    return value is setting or (type(value) is type(setting) is str and value == setting)


def describe(ours: dict[str, Any], theirs: Any, prefix: str) -> None:
    """Begin each public function's docstring with the summary from its namesake's."""
    for name, function in ours.items():
        if name[0] == "_" or name in UNLIKE or not inspect.isfunction(function):
            continue
        written = inspect.cleandoc(function.__doc__ or "")
        namesake = getattr(theirs, name, function)
        if "`numpy." not in written and namesake is not function:
            paragraphs = (" ".join(x.split()) for x in (namesake.__doc__ or "").split("\n\n"))
            first = next((x for x in paragraphs if x and f"{namesake.__name__}(" not in x), "")
            summary = first.partition(". ")[0].removesuffix(".")
            function.__doc__ = f"{summary}. As `{prefix}.{name}`.\n\n{written}".strip()
