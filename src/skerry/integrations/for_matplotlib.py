"""To draw a map is to read it on purpose, so only the driver's memory limits its size."""

from typing import Any

from skerry.api.array import Array
from skerry.integrations.wrapping import Function, wraps

MAPS = "pcolormesh", "pcolor", "contour", "contourf", "imshow"


@wraps(*(f"matplotlib.axes:Axes.{x}" for x in MAPS))
def draw(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    return original(*map(_read, args), **{name: _read(x) for name, x in kwargs.items()})


def _read(x: Any) -> Any:
    return x.to_numpy() if isinstance(x.data if hasattr(type(x), "dims") else x, Array) else x
