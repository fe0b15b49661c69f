"""Third-party ufuncs and users' own functions, run on the workers."""

import importlib
import threading

import gsw
import numpy as np
import pytest

import skerry as sk
from tests.support.arrays import assert_matches

DATA = np.random.default_rng(3).random((9, 7, 5))


def test_a_third_party_ufunc_stays_distributed(mesh):
    salt, heat, depth = 30 + 5 * DATA, 20 * DATA[::-1], np.linspace(0, 900, 5)
    ours = sk.asarray(salt), sk.asarray(heat)
    before = mesh.stats().bytes_moved
    density = gsw.rho(*ours, 100)
    assert density.placements == ours[0].placements
    assert mesh.stats().bytes_moved == before
    assert_matches(density, gsw.rho(salt, heat, 100), exact=True)
    assert_matches(gsw.rho_alpha_beta(*ours, depth), gsw.rho_alpha_beta(salt, heat, depth))
    assert_matches(
        gsw.Nsquared(*ours, depth, 45, axis=2), gsw.Nsquared(salt, heat, depth, 45, axis=2)
    )


def test_trying_a_function_leaves_the_users_class_as_it_was(mesh):
    scale = 1

    class Model:
        def scaled(self, line):
            return scale * line

    for scale in (2, 3):
        assert_matches(sk.apply_along_axis(Model().scaled, 0, sk.asarray(DATA)), scale * DATA)
        assert_matches(sk.apply_gufunc(Model().scaled, "()->()", sk.asarray(DATA)), scale * DATA)
        assert Model().scaled(1) == scale


def test_a_function_is_captured_when_it_is_applied(mesh):
    x, scale = sk.asarray(DATA), np.ones(1)
    first = sk.apply_gufunc(lambda line: line.sum(-1) * scale[0], "(n)->()", x, axis=0)
    scale[0] = 2
    assert_matches(first, DATA.sum(0))


def test_a_function_may_write_to_its_operands(mesh):
    def zeroed(block):
        block[...] = 0
        return block

    x = sk.asarray(DATA, placements=(sk.Shard(0), sk.Shard(0)))
    assert not sk.apply_gufunc(zeroed, "(n)->(n)", x).any()
    assert not sk.map_overlap(zeroed, x, depth=0).any()
    assert_matches(x, DATA, exact=True)


def test_gufunc_options(mesh):
    x = sk.asarray(DATA)
    fit = sk.apply_gufunc(
        np.polyfit, "(t),(t)->(k)", np.arange(9.0), x, axis=0, vectorize=True, deg=2
    )
    assert_matches(fit, np.polyfit(np.arange(9.0), DATA.reshape(9, -1), 2).reshape(3, 7, 5))
    top = sk.apply_gufunc(
        lambda a: a.max((-1, -2)), "(y,x)->()", x, axes=[(0, 2), (0, 2)], keepdims=True
    )
    assert_matches(top, DATA.max((0, 2), keepdims=True))


@pytest.mark.parametrize(
    ("function", "error", "text"),
    [
        (lambda block: {}["no such basin"], KeyError, "no such basin"),
        (lambda block: block[..., 1:], ValueError, "returned shape"),
        (lambda block: block * 1j, TypeError, "returned complex128"),
        (lambda block: __import__("sys").exit(3), RuntimeError, "SystemExit"),
    ],
)
def test_a_function_that_goes_wrong_is_a_fault_on_its_result(mesh, function, error, text):
    x = sk.asarray(DATA)
    for result in (
        sk.apply_gufunc(function, "(n)->(n)", x, output_dtypes=float),
        sk.map_overlap(function, x, depth=1, dtype=float),
    ):
        with pytest.raises(error, match=text):
            float(result.sum())
    assert_matches(x.sum(), DATA.sum())


def test_a_function_that_workers_cannot_import_is_a_fault(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "only_on_the_driver.py").write_text("def twice(x): return 2 * x")
    monkeypatch.syspath_prepend(installed)
    importlib.import_module("only_on_the_driver")
    installed.rename(tmp_path / "out of reach")
    with sk.Mesh(2, imports=["only_on_the_driver"]):
        x = sk.asarray(DATA)
        result = sk.apply_gufunc(importlib.import_module("only_on_the_driver").twice, "()->()", x)
        with pytest.raises(ModuleNotFoundError, match="only_on_the_driver"):
            result.to_numpy()
        assert_matches(x.sum(), DATA.sum())


def test_a_function_that_cannot_be_pickled_is_refused_at_once(mesh):
    lock = threading.Lock()
    with pytest.raises(TypeError, match="cannot be sent to the workers"):
        sk.map_overlap(lambda block: lock and block, sk.asarray(DATA), depth=1)


def test_a_stencil_over_many_blocks_sees_the_real_edges(mesh):
    def slope(a, b):
        return np.gradient(a, axis=0) + np.gradient(b, axis=1, edge_order=2)

    a = np.random.default_rng(4).random((1500, 1300))
    got = sk.map_overlap(slope, sk.asarray(a), sk.asarray(a[:1]), depth=(1, 2))
    assert_matches(got, slope(a, np.broadcast_to(a[:1], a.shape)), exact=True)


def by_lines(function, x):
    yield sk.apply_along_axis(function, -1, x)
    shape = np.shape(function(DATA[0, 0]))
    signature, sizes = ("(n)->(k)", {"k": shape[0]}) if shape else ("(n)->()", {})
    yield sk.apply_gufunc(
        function, signature, x, vectorize=True, output_dtypes=float, output_sizes=sizes
    )


@pytest.mark.parametrize(
    "function",
    [
        lambda line: 0 if np.isnan(line).all() else line.mean(),
        lambda line: np.nan if np.isnan(line).all() else line[:2],
    ],
)
def test_land_at_the_start_of_a_block_does_not_change_its_other_lines(mesh, function):
    data = DATA.copy()
    data[1:, 0] = np.nan
    for got in by_lines(function, sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))):
        assert_matches(got, np.apply_along_axis(function, -1, data), exact=True)


def test_floats_after_a_first_line_of_integers_are_refused(mesh):
    data = DATA.copy()
    data[:, 0] = np.nan
    x = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))
    found = np.apply_along_axis(lambda line: 0 if np.isnan(line).all() else line.mean(), -1, x)
    with pytest.raises(TypeError, match="returned float64 where int64"):
        found.to_numpy()


def test_a_line_of_the_wrong_length_is_not_repeated_to_fit(mesh):
    x = sk.asarray(DATA)
    found = sk.apply_gufunc(lambda x: x[:1], "(n)->(n)", x, vectorize=True, output_dtypes=float)
    with pytest.raises(ValueError, match=r"returned shape \(1,\)"):
        found.to_numpy()
