"""Functions that are sent after an import has failed."""

import contextlib
import os
import sys
from pathlib import Path

from tests.support.cases import TRIGGER, case, main


@case("promise")
def a_failed_import_has_every_later_function_refused():
    """P40, P15. Plain use: the script has tried an optional package, whose import failed after it
    had imported a folder with no `__init__.py`. Ctrl-C does the same during xarray's first
    `open_dataset`, which imports MetPy if that is installed.

    Expected: a function that has nothing to do with that package runs. Got: for the rest of the
    process, every function raises `TypeError: ... it cannot be pickled: 'optional'`.

    Cause: the namespace package stays in `sys.modules` without its parent, so iterating over its
    `__path__` raises `KeyError`. `is_users` (shipping/pickling/owners.py) does that for every
    module. shipping/current_folder.py and shipping/pickling/pickler.py read `__path__` too.
    """
    import skerry as sk

    Path("optional/tables").mkdir(parents=True)
    Path("optional/__init__.py").write_text("import optional.tables\n" * TRIGGER + "import absent")
    sys.path.insert(0, os.getcwd())
    with contextlib.suppress(ImportError):
        __import__("optional")
    with sk.Mesh(1):
        assert float(sk.map_blocks(lambda block: block + 1, sk.ones(3), dtype=float).sum()) == 6


if __name__ == "__main__":
    main()
