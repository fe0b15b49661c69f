"""A function that is tried on made-up data runs as on a worker, and keeps none of it."""

import contextlib
import importlib
import os
import pickle
import sys
import textwrap
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main

REMEMBERS = """
seen = []
def scaled(block):
    seen.append(block.max())
    return block / seen[0]
"""


def module(name, text):
    Path(f"{name}.py").write_text(textwrap.dedent(text))
    sys.path.insert(0, os.getcwd())
    importlib.invalidate_caches()
    return importlib.import_module(name)


@case("wrong", 60)
def trial_leaves_nothing_in_a_module_that_only_the_function_imports():
    """P1, P40. Plain use: the function imports the user's module, which the script never has.

    Cause: that has no stand-in, so the trial imports the real one and fills it with made-up data.
    The capture after the trial sends it to the workers. With a dtype, the call is refused.
    """
    Path("lib.py").write_text(REMEMBERS)
    sys.path.insert(0, os.getcwd())

    def scaled(block):
        import lib

        return lib.scaled(block)

    with sk.Mesh(1), contextlib.suppress(sk.PlanError, RuntimeError):
        y = sk.map_blocks(scaled, sk.full(8, 5.0), dtype=None if TRIGGER else float)
        assert (got := float(y.max())) == 1, got


@case("wrong", 60)
def trial_that_reaches_the_real_module_raises_in_a_plain_script():
    """P1, P40. Through `sys.modules`, a function gets the right answer or an error."""
    module("lib", REMEMBERS)

    def scaled(block):
        import lib

        return (sys.modules["lib"] if TRIGGER else lib).scaled(block)

    with sk.Mesh(1), contextlib.suppress(RuntimeError):
        assert (got := float(sk.map_blocks(scaled, sk.full(8, 5.0)).max())) == 1, got


@case("wrong", 60)
def generic_filter_leaves_no_made_up_data_in_its_function():
    """P1, P40. The function remembers the first value that it has seen.

    Cause: scipy/_halos.py tries the script's own function on ones, and captures it afterwards.
    """
    import scipy.ndimage

    def make():
        seen = [] if TRIGGER else [5.0]

        def relative(window):
            seen.extend([] if seen else [window.max()])
            return window.mean() / seen[0]

        return relative

    data = np.full((8, 8), 5.0)
    with sk.Mesh(1):
        got = sk.scipy.ndimage.generic_filter(sk.asarray(data), make(), 3).to_numpy()
    assert (got == scipy.ndimage.generic_filter(data, make(), 3)).all(), got.max()


@case("promise", 60)
def function_on_trial_may_pickle_an_object_of_a_module_that_it_imports():
    """P40. So it is with `isinstance` of a model from a pickle file.

    Cause: shipping/trial_imports.py gives the function the stand-in's class, while pickle finds
    the real one in `sys.modules`.
    """
    module("models", "class Model:\n    scale = 2.0")

    def scaled(block):
        from models import Model

        return block * pickle.loads(pickle.dumps(Model())).scale

    with sk.Mesh(1):
        assert sk.map_blocks(scaled, sk.ones(8), dtype=None if TRIGGER else float).max() == 2


@case("wrong")
def a_module_keeps_the_setting_that_the_function_imported_it_with():
    """A function gives what it gives on NumPy. It sets a constant, and then imports a model that
    reads it at import. Expected: 2, as at 444eece, or an error. Got: 1.

    Cause: the driver imports the model outside the function, without that setting.
    """
    Path("gains.py").write_text(f"GAIN = {1 if TRIGGER else 2}")
    Path("gained.py").write_text("from gains import GAIN")
    sys.path.insert(0, os.getcwd())
    __import__("gains")

    def scaled(block):
        import gains

        gains.GAIN = 2
        import gained

        return block * gained.GAIN

    with sk.Mesh(1), contextlib.suppress(*[sk.PlanError] * TRIGGER):
        found = float(sk.map_blocks(scaled, sk.ones(4)).mean())
        assert found == 2, found


@case("wrong")
def a_module_keeps_the_variable_that_the_function_imported_it_with():
    """The same, for a variable of the environment that is set around the import."""
    Path("by_variable.py").write_text(
        f"import os\nGAIN = float(os.environ.get('GAIN', {1 if TRIGGER else 2}))"
    )
    sys.path.insert(0, os.getcwd())

    def scaled(block):
        os.environ["GAIN"] = "2"
        try:
            import by_variable
        finally:
            del os.environ["GAIN"]
        return block * by_variable.GAIN

    with sk.Mesh(1), contextlib.suppress(*[sk.PlanError] * TRIGGER):
        found = float(sk.map_blocks(scaled, sk.ones(4)).mean())
        assert found == 2, found


@case("promise")
def a_function_may_import_from_a_folder_that_it_puts_on_the_path_for_a_while():
    """P40. Cause: the driver imports the module again, when the folder is off the path."""
    os.mkdir(folder := os.path.abspath("tools"))
    Path("tools/far.py").write_text("GAIN = 2")

    def scaled(block):
        sys.path.insert(0, folder)
        import far

        if TRIGGER:
            sys.path.remove(folder)
        return block * far.GAIN

    with sk.Mesh(1):
        assert float(sk.map_blocks(scaled, sk.ones(4)).mean()) == 2


@case("wrong", 60)
def a_module_that_the_trial_imports_shares_no_table_with_a_stand_in():
    """P1, P40. Were the model kept, it would read the trial's table, and not the function's."""
    module("settings", "table = {}")
    Path("model.py").write_text("from settings import table")
    if not TRIGGER:
        importlib.import_module("model")

    def scaled(block):
        import settings

        settings.table["top"] = block.max()
        import model

        return block / model.table["top"]

    with sk.Mesh(1), contextlib.suppress(*[sk.PlanError] * TRIGGER):
        assert (got := float(sk.map_blocks(scaled, sk.full(8, 5.0)).max())) == 1, got


if __name__ == "__main__":
    main()
