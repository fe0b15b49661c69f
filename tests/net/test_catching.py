"""Which handlers would swallow an exception that is no `Exception`, as Python itself decides it."""

import contextlib
import itertools
import sys
import textwrap

import pytest

from skerry.errors import Cancelled
from skerry.system.catching import would_swallow

SHAPES = [
    "{}",
    "try:\n{}\nexcept:\n    pass",
    "try:\n{}\nexcept:\n    return 1",
    "try:\n{}\nexcept:\n    len('')\n    raise",
    "try:\n{}\nexcept Exception:\n    pass",
    "try:\n{}\nexcept BaseException as error:\n    str(error)",
    "try:\n{}\nexcept BaseException as error:\n    for _ in 'ab':\n        str(error)\n    raise",
    "try:\n{}\nexcept (ValueError, BaseException):\n    pass",
    "try:\n{}\nexcept (ValueError, KeyboardInterrupt):\n    pass",
    "try:\n{}\nexcept everything:\n    pass",
    "try:\n{}\nexcept ValueError:\n    raise\nexcept:\n    pass",
    "try:\n{}\nexcept ValueError:\n    pass\nexcept BaseException:\n    raise",
    "try:\n{}\nfinally:\n    try:\n        len('')\n    except:\n        pass",
    "try:\n    len('')\nexcept:\n    pass\nelse:\n{}",
    "try:\n    1 / 0\nexcept:\n{}",
    "with contextlib.suppress(BaseException):\n{}",
    "with contextlib.suppress(Exception):\n{}",
]


@pytest.mark.parametrize("outer", SHAPES)
def test_the_forecast_is_what_python_does(outer):
    def nested(shape, body):
        return body if shape == "{}" else shape.format(textwrap.indent(body, "    "))

    def strike():
        forecasts.append(would_swallow(sys._getframe(1)))
        raise Cancelled

    for inner, everything in itertools.product(SHAPES, [BaseException, (OSError, BaseException)]):
        body = nested(outer, nested(inner, "strike()"))
        names, forecasts = {"strike": strike, "contextlib": contextlib}, []
        exec(nested("def function(everything):\n{}", body), names)
        try:
            names["function"](everything)
        except Cancelled:
            assert forecasts == [False], body
        else:
            assert forecasts == [True], body
