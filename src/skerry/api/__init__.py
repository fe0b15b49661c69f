"""What analysts call. `array` has the type, `functions` the work, and `methods` joins the two."""

from skerry.api import docstrings, methods, namespace, tracebacks
from skerry.api.namespace import *

globals()["__all__"] = vars(namespace)["__all__"]  # by name, it would hide them from type checkers

docstrings.complete(namespace)
for _names in (globals(), *map(vars, (namespace.fft, namespace.linalg, namespace.random))):
    _names.update(tracebacks.shorten(_names))
for _class in (namespace.Array, namespace.Mesh, namespace.random.Generator):
    tracebacks.shorten_methods(_class)
