"""A rule from outside the library is planned, checked, explained and recovered like our own."""

import os
import signal

import numpy as np
import pytest

import skerry as sk


@sk.register_rule("z...,z...,z...,z...->z...", whole="z")
def tridiagonal(below, middle, above, right):
    middle, right = (np.array(x) for x in np.broadcast_arrays(middle, right))
    for z in range(1, len(right)):
        weight = below[z] / middle[z - 1]
        middle[z] -= weight * above[z - 1]
        right[z] -= weight * right[z - 1]
    right[-1] /= middle[-1]
    for z in range(len(right) - 2, -1, -1):
        right[z] = (right[z] - above[z] * right[z + 1]) / middle[z]
    return right


def system(shape, seed=0):
    below, middle, above, right = np.random.default_rng(seed).normal(size=(4, *shape))
    return below, 9 + middle, above, right


def test_a_solve_along_depth_passes_the_checker(meshes):
    below, middle, above, right = system((5, 4, 3))
    examples = below[:, :1, :1], middle, above[:, :, :1], right
    assert sk.testing.check_rule(tridiagonal, *examples, meshes=[meshes((3,))], exact=True) > 12


def test_it_solves(mesh):
    below, middle, above, right = system((6, 50, 70))
    x = tridiagonal(*map(sk.asarray, (below, middle, above, right))).to_numpy()
    product = middle * x
    product[1:] += below[1:] * x[:-1]
    product[:-1] += above[:-1] * x[1:]
    np.testing.assert_allclose(product, right, atol=1e-13)


@pytest.mark.parametrize(
    "wrong",
    [
        sk.register_rule("zi->zi")(lambda x: np.cumsum(x, 0)),
        sk.register_rule("zi->i", reduce="sum")(lambda x: x.max(0)),
        sk.register_rule("zi->i", reduce="sum")(lambda x: x.mean(0)),
    ],
    ids=["a dimension that is needed whole", "another monoid", "no monoid at all"],
)
def test_the_checker_catches_a_wrong_label(meshes, wrong):
    with pytest.raises(AssertionError) as caught:
        sk.testing.check_rule(wrong, system((6, 4))[0], meshes=[meshes((3,))])
    assert "<lambda>, plan" in caught.value.__notes__[0]


def test_several_results_new_dimensions_options_and_long_reductions(mesh):
    @sk.register_rule("t...->...k,...", reduce="sum", sizes={"k": 2}, dtype=[float, int])
    def moments(x, power):
        return np.stack([x.sum(0), (x**power).sum(0)], -1), (x > 0).sum(0)

    data = np.random.default_rng(0).integers(-5, 5, (70_000, 3))
    sums, count = moments(sk.asarray(data, placements=[sk.Shard(0)] * 2), power=2)
    assert count.placements == (sk.Partial("sum"),) * 2
    np.testing.assert_array_equal(sums, np.stack([data.sum(0), (data**2).sum(0)], -1))
    np.testing.assert_array_equal(count, (data > 0).sum(0))


def test_a_name_that_numpy_has_lets_no_partial_through(mesh):
    @sk.register_rule("i->i")
    def negative(x):
        return 1 - x

    x = sk.ones((6, 6), int, placements=[sk.Shard(0), sk.Shard(0)]).sum(0)
    assert negative(x).tolist() == [-5] * 6


def test_it_is_explained_and_planned_at_terabytes(capsys):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        x = sk.ones((75, 36_000, 72_000))
        assert tridiagonal(x, x, x, x).placements == x.placements
        assert mesh.stats().bytes_moved == 0
        deep = x.redistribute([sk.Shard(0), sk.Shard(1)])
        found = sk.explain(tridiagonal, x, x, x, deep)
    assert found.bytes_moved and "tridiagonal" in capsys.readouterr().out


def test_it_is_recovered():
    data = system((6, 40, 50))
    with sk.Mesh((2,), shard_above=0) as mesh:
        x = tridiagonal(*map(sk.asarray, data))
        before = x.to_numpy()
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            x.sum().item()
        mesh.recover()
        np.testing.assert_array_equal(x.to_numpy(), before)


@pytest.mark.parametrize(
    ("subscripts", "options", "message"),
    [
        ("(z)->(z)", {}, "not in the form of"),
        ("ii->i", {}, "a letter twice"),
        ("ik->i", {}, "lack 'k'; say how it is reduced"),
        ("i->iq", {}, "needs its length in sizes="),
        ("ij->i,j", {"reduce": "sum"}, "may differ only in dimensions that are whole"),
        ("ik->i", {"reduce": "mean"}, "reduce must be one of"),
    ],
)
def test_bad_labels_are_refused(subscripts, options, message):
    with pytest.raises(ValueError, match=message):
        sk.register_rule(subscripts, **options)


def test_operands_that_do_not_fit_are_refused_at_the_call(mesh):
    x = sk.ones((5, 4))
    with pytest.raises(ValueError, match=r"tridiagonal: shapes .* do not fit"):
        tridiagonal(x, x, x, x[1:])
    with pytest.raises(TypeError, match="takes 4 arrays, and got 1"):
        tridiagonal(x)


def test_rounding_that_depends_on_the_block_is_caught(meshes):
    """It is within any tolerance, but the bits would vary with the memory limit."""
    shifted = sk.register_rule("i->i")(lambda x: (x + len(x)) - len(x))
    with pytest.raises(AssertionError, match="other bits when it is computed alone"):
        sk.testing.check_rule(shifted, np.arange(6.0), meshes=[meshes((3,))])


def test_it_is_fused_with_what_makes_its_operands():
    with sk.Mesh((2,)) as mesh:
        x = sk.random.random((20, 600, 400))
        mesh.wait()
        found = tridiagonal(x - 1, 9 + x, x * 2, sk.sqrt(x))
        mesh.wait()
        assert mesh.stats().peak_bytes < 1.1 * (x.nbytes + found.nbytes) / 2
