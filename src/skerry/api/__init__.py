"""What analysts call. `array` has the type, `functions` the work, and `methods` joins the two."""

from skerry.api import methods, namespace, tracebacks
from skerry.api.namespace import *

globals()["__all__"] = vars(namespace)["__all__"]  # by name, it would hide them from type checkers

for _names in (globals(), *map(vars, (namespace.fft, namespace.linalg, namespace.random))):
    _names.update(tracebacks.shorten(_names))
for _class in (namespace.Array, namespace.Mesh, namespace.random.Generator):
    tracebacks.shorten_methods(_class)
