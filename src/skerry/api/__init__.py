"""What analysts call. `array` has the type, `functions` the work, and `methods` joins the two."""

from skerry.api import methods, namespace
from skerry.api.namespace import *

globals()["__all__"] = vars(namespace)["__all__"]  # by name, it would hide them from type checkers
