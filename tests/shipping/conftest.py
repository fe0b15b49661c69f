import importlib
import itertools
import os
import sys
import textwrap

import pytest

from tests.shipping.applying import answer_of


@pytest.fixture
def module(tmp_path, monkeypatch):
    """Writes a module, and imports it or loads it again."""
    names, seconds = set(), itertools.count(1)

    def write(text, name="physics", folder="checkout"):
        path = tmp_path / folder / f"{name.replace('.', '/')}.py"
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(textwrap.dedent(text))
        os.utime(path, (0, next(seconds)))  # or Python could take its cached bytecode to be current
        monkeypatch.syspath_prepend(tmp_path / folder)
        names.update({name, name.partition(".")[0]})
        known = sys.modules.get(name)
        return importlib.reload(known) if known else importlib.import_module(name)

    yield write
    for name in names:
        sys.modules.pop(name, None)


@pytest.fixture
def answer(meshes):
    with meshes((1,)).as_default():
        yield answer_of
