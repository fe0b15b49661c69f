"""What the rule checker runs. Every module here has a list named CASES."""

import importlib
import pkgutil

from skerry.tools.checking.checker import Case

CASES: list[Case] = [
    case
    for module in pkgutil.iter_modules(__path__)
    for case in importlib.import_module(f"{__name__}.{module.name}").CASES
]
