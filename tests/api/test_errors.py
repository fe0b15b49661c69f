"""Errors come on the caller's line, say what to do, and leave the mesh usable."""

import enum
import inspect
import os
import signal
import threading

import numpy as np
import pytest

import skerry as sk
from skerry import Partial, Replicate, Shard
from skerry.driver import operations
from skerry.layout.tiles import TILE
from skerry.ops import creation
from tests.support.arrays import assert_matches

BAD = [
    ("x + x.T", ValueError, r"\(4, 6\) and \(6, 4\).*must be equal or 1"),
    ("x + np.ones(5)", ValueError, r"\(4, 6\) and \(5,\)"),
    ("x @ x", ValueError, "lengths 6 and 4 must match"),
    ("x @ 2", ValueError, r"use \* for a scalar"),
    ("sk.concat([x, x.T])", ValueError, r"must match in every dimension but 0.*\(6, 4\)"),
    ("sk.stack([x, x[0]])", ValueError, "same shape"),
    ("x.reshape(5, -1)", ValueError, r"size 24 into shape \(5, -1\)"),
    ("sk.broadcast_to(x, (6,))", ValueError, "cannot broadcast"),
    ("x.sum(2)", np.exceptions.AxisError, "axis 2 is out of bounds for array of dimension 2"),
    ("x.sum((0, 0))", ValueError, "repeated axis"),
    ("sk.sort(x, axis=-3)", np.exceptions.AxisError, "out of bounds"),
    ("sk.roll(x, 1, 2)", np.exceptions.AxisError, "out of bounds"),
    ("sk.permute_dims(x, (0,))", ValueError, "don't match"),
    ("x[:0].max()", ValueError, "zero-size array"),
    ("x[:0].argmax()", ValueError, "zero-size array"),
    ("x[4]", IndexError, "index 4 is out of bounds for axis 0 with size 4"),
    ("x[0, 0, 0]", IndexError, "too many indices"),
    ("x[::0]", ValueError, "step cannot be zero"),
    ("x[0] = x[:, 0]", ValueError, r"from shape \(4,\) into shape \(6,\)"),
    ("x += 1j", TypeError, "assign it to a name instead"),
    ("x & 1", TypeError, "not supported for the input types"),
    ("bool(x)", ValueError, r"use any\(\) or all\(\)"),
    ("sk.asarray(['a'])", TypeError, "use numbers or booleans"),
    ("x + np.ma.masked_less(np.arange(6), 2)", TypeError, r"mask would be lost.*filled"),
    ("sk.linalg.inv(x)", np.linalg.LinAlgError, "must be square; got 4 by 6"),
    ("x.redistribute([Shard(0)])", ValueError, "needs 2 placements, one for each axis"),
    ("x.redistribute([Shard(2), Replicate()])", ValueError, r"Shard\(2\) on an array of shape"),
    ("x.redistribute([0, 1])", TypeError, r"must be a tuple of Shard\(dim\)"),
    ("x.redistribute([Shard, Replicate])", TypeError, "must be a tuple of"),
    ("x.redistribute([Partial('sum'), Partial('max')])", ValueError, "mixes.*use one kind"),
    ("x.redistribute([Partial('any')] * 2)", ValueError, "cast it, or use one of"),
    ("Partial('mean')", ValueError, "use one of sum"),
    ("x + foreign", ValueError, "two different meshes; bring one over"),
    ("foreign @ x.T", ValueError, "two different meshes"),
    ("sk.concat([x, foreign])", ValueError, "two different meshes"),
    ("x[...] = foreign", ValueError, "two different meshes"),
    ("x[0] = foreign[0, 0]", ValueError, "two different meshes"),
    ("sk.map_overlap(np.add, x, foreign, depth=0)", ValueError, "two different meshes"),
    ("x[foreign[:, 0].astype(int) % 4]", ValueError, "two different meshes"),
    ("x[foreign > 3]", ValueError, "two different meshes"),
    ("x[x > -1] = foreign.ravel()", ValueError, "two different meshes"),
    ("x += foreign", ValueError, "two different meshes"),
    ("sk.Mesh((2, 0))", ValueError, "each of length 1 or more"),
    ("sk.Mesh(2, machines=3)", ValueError, "machines must be from 1 to 2"),
]


def next_line():
    return f"{__file__}:{inspect.currentframe().f_back.f_lineno + 1}"


@pytest.mark.parametrize(("text", "kind", "wording"), BAD, ids=[row[0] for row in BAD])
def test_bad_input_raises_at_once(mesh, meshes, text, kind, wording):
    data = np.arange(24.0).reshape(4, 6)
    x, foreign = sk.asarray(data), sk.asarray(data, device=meshes((3,)))
    names = {"Shard": Shard, "Replicate": Replicate, "Partial": Partial, "np": np, "sk": sk}
    with pytest.raises(kind, match=wording):
        exec(text, names, {"x": x, "foreign": foreign})
    assert_matches([x + 1, foreign + 1], [data + 1] * 2)


def test_arrays_of_two_meshes_of_one_shape_are_not_mixed():
    with sk.Mesh(1) as first, sk.Mesh(1) as second:
        x, y = sk.zeros(4, device=first), sk.ones(4, device=second)
        with pytest.raises(ValueError, match="two different meshes"):
            sk.map_overlap(np.add, x, y, depth=0)


def test_a_closed_mesh_says_so():
    with sk.Mesh(2) as mesh:
        x = sk.ones(4)
    uses = [x.to_numpy, x.sum, mesh.wait, mesh.__enter__, lambda: x + 1, lambda: x[0]]
    for use in [*uses, lambda: sk.ones(3, device=mesh)]:
        with pytest.raises(sk.MeshError, match=r"closed.*open a new sk.Mesh"):
            use()


def test_a_singular_matrix_is_reported_by_all_that_follows_from_it(mesh):
    batch = np.stack([np.eye(3)] * 5 + [np.zeros((3, 3))])
    x = sk.asarray(batch, placements=(Shard(0), Shard(0)))
    line = next_line()
    bad = sk.linalg.inv(x)
    written = sk.zeros((6, 3, 3))
    written[1:] = bad[1:]
    moved = bad.redistribute((Replicate(), Shard(1)))
    for result in [bad, bad[0], (bad @ x).sum(), sk.concat([x, bad]), written, moved, bad]:
        with pytest.raises(np.linalg.LinAlgError, match="Singular matrix") as caught:
            result.to_numpy()
        assert f"{line}: bad = sk.linalg.inv(x)" in str(caught.value)
    assert_matches(x + 1, batch + 1)


@pytest.mark.parametrize(
    "read",
    [
        sk.Array.to_numpy,
        sk.nonzero,
        lambda x: sk.local_map(lambda comm, shard: shard, x, placements=x.placements),
    ],
)
def test_an_error_is_reported_though_a_formula_is_stored_after_the_read(mesh, read):
    a, b = (sk.asarray(np.ones(12 * TILE)) for _ in "ab")
    bad = sk.linalg.inv(sk.zeros((1, 2, 2)))[0]
    with mesh._program.lock:  # or a pause here would send the formula by itself
        product = a * b
        del a, b  # so it is stored as the next batch leaves
        with pytest.raises(np.linalg.LinAlgError):
            read(bad)
    assert float(product.sum()) == 12 * TILE


@pytest.mark.parametrize("length", [12, 12 * TILE])
def test_an_elementwise_error_names_its_own_line(mesh, length):
    exponents = 1 - sk.arange(length) // (length - 1) * 2  # only the last is negative
    line = next_line()
    bad = 2**exponents
    total = (bad + 1).sum()
    with pytest.raises(ValueError, match="negative integer powers") as caught:
        total.to_numpy()
    assert line in str(caught.value)
    assert int(exponents.sum()) == length - 2


def test_an_interrupted_read_leaves_the_mesh_usable():
    def interrupt(*_):
        raise KeyboardInterrupt

    previous = signal.signal(signal.SIGUSR1, interrupt)
    main = threading.main_thread().ident
    with sk.Mesh(2, shard_above=0) as mesh:
        x, pid = sk.arange(10), mesh.workers[0].pid
        mesh.wait()
        try:
            os.kill(pid, signal.SIGSTOP)
            threading.Timer(0.5, signal.pthread_kill, (main, signal.SIGUSR1)).start()
            with pytest.raises(KeyboardInterrupt):
                x.sum().to_numpy()
        finally:
            os.kill(pid, signal.SIGCONT)
            signal.signal(signal.SIGUSR1, previous)
        assert_matches(x * 2, np.arange(10) * 2)


def test_an_operand_that_workers_could_not_unpickle_does_not_cost_the_mesh(mesh):
    flag, x = enum.IntEnum("Quality", "good bad").good, sk.ones((3, 3), "u1")
    assert (x + flag).dtype == np.int64 and bool((x == flag).all())
    assert int(np.tril(x, x.sum(dtype=int) - 10).sum()) == 3
    with pytest.raises(TypeError, match="pickle"):
        operations.generate(x._program, x._spec, creation.constant, x)
    assert int(x.sum()) == 9
