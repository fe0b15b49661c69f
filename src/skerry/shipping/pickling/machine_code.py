"""Whether Numba's machine code for a function is what compiling it now would give.

Numba keeps no note of the values of the arrays and the modules' attributes that it has frozen. So
the function is compiled again, and the two programs are compared.
"""

import re
import warnings
from types import FunctionType
from typing import Any

# Symbols, values and labels, whose names hold counters and addresses.
_NAME = re.compile(r'(c"[^"]*")|[@%]("[^"]*"|[-\w.$]+)|^("[^"]*"|[-\w.$]+):| *;.*|[!#]\d+', re.M)
_FUNCTION = re.compile(r'^define [^@]*@"?([-\w.$]+).*?^}', re.M | re.S)
_DATA = re.compile(r'^@"?\.const\.(?:array\.data|bytes)\S* = (.*)', re.M)
# These only convert arguments for callers in Python and C.
_WRAPPERS = "_ZN7cpython", "cfunc.", "NRT_", "nrt_"


def is_current(dispatcher: Any, result: Any) -> bool:
    """`result` is one of the dispatcher's overloads. In object mode nothing is frozen."""
    if result.objectmode:
        return True
    signature = result.signature
    with warnings.catch_warnings(action="ignore"):
        if hasattr(dispatcher, "_compiler"):
            fresh = _compiled_again(dispatcher, signature)
        else:
            fresh = dispatcher._rebuild(**dispatcher._reduce_states()).compile(signature)
    return _program(result) == _program(fresh)


def _compiled_again(dispatcher: Any, signature: Any) -> Any:
    """If the function calls itself, it must not find its old machine code."""
    old = dispatcher.py_func
    names = dict(old.__globals__)
    function = FunctionType(old.__code__, names, None, old.__defaults__, old.__closure__)
    clone = type(dispatcher)(function, dispatcher.locals, dispatcher.targetoptions)
    names.update({name: clone for name, x in names.items() if x is dispatcher})
    clone.compile(signature)
    return clone.overloads[signature.args]


def _program(result: Any) -> tuple[list[str], list[str]]:
    text = str(result.library._get_module_for_linking())
    functions = (x[0] for x in _FUNCTION.finditer(text) if not x[1].startswith(_WRAPPERS))
    return sorted(map(_renamed, functions)), _DATA.findall(text)


def _renamed(function: str) -> str:
    """Names are numbered in the order in which they first appear."""
    numbers: dict[str, int] = {}

    def replacement(match: re.Match[str]) -> str:
        name = match[2] or match[3]
        return f"%{numbers.setdefault(name, len(numbers))}" if name else match[1] or ""

    return _NAME.sub(replacement, function)
