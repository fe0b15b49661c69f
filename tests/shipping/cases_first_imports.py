"""Modules that a function on trial is the first to import."""

import os
import sys
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("promise")
def a_function_may_import_a_sibling_that_imports_its_packages_constants():
    """P40. It ran at 444eece. Cause: `vetting` takes any import from the package for entangled."""
    os.mkdir("ocean")
    Path("ocean/__init__.py").write_text("def f(b):\n from . import eos\n return b * eos.G")
    Path("ocean/eos.py").write_text("from .constants import G" if TRIGGER else "G = 2")
    Path("ocean/constants.py").write_text("G = 2")
    sys.path.insert(0, os.getcwd())
    with sk.Mesh(1):
        assert float(sk.map_blocks(__import__("ocean").f, sk.ones(4)).mean()) == 2


@case("wrong")
def a_cache_of_a_module_that_the_trial_imported_keeps_none_of_its_made_up_data():
    """P1, P40. Cause: `_digest` misses what `functools.cache` holds, so the module is kept."""
    Path("tops.py").write_text("import functools\n@functools.cache\ndef table(): return {}")
    sys.path.insert(0, os.getcwd())
    if not TRIGGER:
        __import__("tops")

    def raised(block):
        import tops

        return block + tops.table().setdefault("top", block.max())

    with sk.Mesh(1):
        assert (got := float(sk.map_blocks(raised, sk.full(8, 5.0)).max())) == 10, got


if __name__ == "__main__":
    main()
