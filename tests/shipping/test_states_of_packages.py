"""A package's state: refused undeclared, right or refused if declared, and right with `setup=`."""

import contextlib
import functools
import importlib
import sys

import pytest

import skerry as sk
from tests.shipping.applying import answer_of
from tests.shipping.states_of_packages import SCENARIOS

PACKAGES = {name: f"stateful{k}" for k, name in enumerate(SCENARIOS)}


def mine(*_):
    return 2


def change(changes):
    for package, lines in changes.items():
        exec(lines, {"p": importlib.import_module(package), "mine": mine})


@pytest.fixture(scope="module")
def three_meshes(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("states") / "site-packages").mkdir()
    for name, package in PACKAGES.items():
        (folder / f"{package}.py").write_text(SCENARIOS[name].text)
    changes = {package: SCENARIOS[name].change for name, package in PACKAGES.items()}
    declared, setup = {"imports": list(changes)}, {"setup": functools.partial(change, changes)}
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
        patch.syspath_prepend(folder)
        meshes = (sk.Mesh(1, **given) for given in ({}, declared, declared | setup))
        yield [stack.enter_context(contextlib.closing(mesh)) for mesh in meshes]


@pytest.mark.parametrize("name", SCENARIOS)
def test_a_packages_state(three_meshes, name, request):
    undeclared, declared, set_up = three_meshes
    scenario, package = SCENARIOS[name], PACKAGES[name]
    change({package: scenario.change})
    request.addfinalizer(lambda: sys.modules.pop(package))
    names = {"p": sys.modules[package]}
    names["held"] = eval(scenario.held, names)
    function = eval(f"lambda: float({scenario.answer})", names)

    advice = rf'imports=\["{package}"\].* setup='
    with undeclared.as_default(), pytest.raises(sk.PlanError, match=advice):
        sk.map_blocks(lambda a: a * function(), sk.ones(2), dtype=float)
    with set_up.as_default():
        assert answer_of(function) == function()
    # A fresh package may also lack what the function asks of it.
    with declared.as_default(), contextlib.suppress(RuntimeError, LookupError, TypeError):
        assert answer_of(function) == function()
