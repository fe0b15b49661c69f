"""A write shows wherever NumPy would show it, and nowhere else, or it raises."""

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

import skerry as sk
from skerry.plan.policy import Policy
from tests.support.arrays import assert_matches

SCRIPTS = [
    *(
        f"x = {result}; y = x.reshape(-1); y[3] = -1"
        for result in ("xp.copy(x.T)", "xp.pad(x.T, 0)", "xp.full_like(x.T, x[:, 0])")
    ),
    "x[1:3] += 100",
    "x[0][1] = 5",
    "y = x[1, 3:4].reshape(1, 1); y[:, :] -= 50; y.reshape(())[None][:1] *= 2",
    "x[1:] = x[:-1]; x[:, ::-1] = x",
    "x[1:] += x[:-1]",
    "y = x.T; z = y[::2]; z *= 2; x[0] = -1",
    "y = x.reshape(2, 12); y[1, 3:9] = 0; x += 1",
    "y = x[:, ::2].reshape(-1); y[3] = -1",  # a view, by luck of the strides
    "y = x[:, 1:].reshape(-1); y[3] = -1",  # a copy
    "y = x.T.ravel(); y[3] = -1",
    "y = x.copy(); z = x.astype(x.dtype); x[0] = -1; y[1] = -2",
    "y = x.T.copy(); z = y.reshape(-1); z[3] = -1",
    "y = xp.asarray(x); y[0] = -1",
    "y = xp.ascontiguousarray(x); z = xp.ascontiguousarray(x.T); y[0] = -1; z[1] = -2",
    "y = xp.ascontiguousarray(x.T + 1); y[0] = -1",
    "x = xp.broadcast_to(-x[0], (2, 6)); y = xp.ascontiguousarray(x); y[0] = 7",
    "x = xp.broadcast_to(-x[0], (2, 6)); y = x.ravel(); y[0] = 7",
    "z = x.T + 1; y = z.T.reshape(-1); del z; z = y + 1",  # it outlives what it came from
    "y = xp.broadcast_to(x[0], (3, 6)); x[0, 2] = -1",
    "y = xp.broadcast_to(x, (2, 4, 6)); del x; z = y.reshape(-1); z[0] = -1",
    "y = x[1]; z = x[:, 1]; del x; y[1] = -1",
    "y, z = xp.unstack(x[:2]); z += y",
    "y = xp.roll(x, 0, 0); z = xp.concat([x]); x[0] = -1",
    "x = x * 1j; y = x.imag; y[1] = 7; z = x.real; z += 1",
    "x = x * 1j; y = x.imag.ravel(); y[1] = 7; z = x.real.reshape(-1); z[2] = 7",
    "x[0], x[1] = x[1], x[0]",
    "y = x[2]; xp.add(x, 1, out=x)",
    "y = x.reshape(6, 4).T + 1; np.einsum('ab->ab', x, out=y); z = x.reshape(-1); z[3] = -1",
    "y = xp.tensordot(x[0], x[1], 1); z = y.reshape(1, 1); z[0, 0] = -1",
    # Scalars are not views, and are never changed in place.
    "y = x[1, 1]; x[1, 1] = -1",
    "y = x[1, 1]; y += 1",
    "y = x.sum(); z = y; z *= 2",
    "y = x.sum(); y /= 7",
    "y = x.max(); y += x[0]",
    "y = x.sum(); z = y[None]; z[0] = 0",
    "x[1, 1] += 0.5",
    "y = xp.dot(x[0], x[0]); z = y; z += 0.5",
    # Arrays without dimensions are.
    "y = xp.tensordot(x, x); z = y; z += 1",
    "y = x[1, 1, ...]; y += 1",
    "y = xp.zeros(()); z = y; z += x.sum()",
    "y = xp.asarray(x.sum()); z = y; z += 1",
    "y = xp.asarray(3).copy(); z = y[None]; y += 1",
]
# Whether these reshapes are views depends on how NumPy happened to lay out a result.
DOUBTFUL = [
    "y = xp.einsum('ab,z->bz', x, x[0]); z = y.reshape(-1); y[0] = -1",
    "x = x.T + 1; np.einsum('ab->ab', x, out=x.copy()); y = x.reshape(-1); y[3] = -1",
    "x = xp.tril(x.T); y = x.reshape(-1); y[3] = -1",
    "x = xp.tile(x.T, 1); y = x.reshape(-1); y[3] = -1",
    "x = xp.argwhere(x); y = x.reshape(-1); y[3] = -1",
    "x = xp.ones((300, 300)); x = (x.T + 1) * x; y = x.reshape(-1); y[3] = -1",
    "x = x.T + 1; y = x.reshape(-1); y[3] = -1",
    "x = xp.roll(x.T, 1); y = xp.ascontiguousarray(x); y[3] = -1",
    "x = x.flatten()[::-1]; y = x.ravel(); y[3] = -1",
    *(
        f"x = {result}; y = x.reshape(-1); y[3] = -1"
        for result in (
            "xp.ones_like(x.T, shape=(3, 5))",
            "xp.vecdot(x.reshape(2, 3, 4).T, xp.ones(2))",
            "xp.linalg.matrix_power(x[:, :4].T, 0)",
            "x[0][x.T % 6]",
            "x[0][np.ones((3, 4), int).T]",
            "xp.histogram2d(x[0], x[1])[0]",
            "xp.nanquantile(x * 1.0, [0.2, 0.7], axis=0)",
        )
    ),
    "x = xp.roll(xp.broadcast_to(x, (2, 4, 6)), 1, 2); y = x.reshape(-1); x += 1",
]


def after(script, xp):
    scope = {"np": np, "xp": xp, "x": xp.arange(24).reshape(4, 6).copy()}
    exec(script, scope)
    return [scope[name] for name in "xyz" if name in scope]


@pytest.mark.parametrize("script", SCRIPTS)
def test_writes_show_as_in_numpy(mesh, script):
    assert_matches(after(script, sk), after(script, np), exact=True)


@pytest.mark.parametrize("script", DOUBTFUL)
def test_a_doubtful_write_raises(mesh, script):
    with pytest.raises(ValueError, match=r"cannot be told; copy\(\) one of them"):
        after(script, sk)


@pytest.mark.parametrize(
    ("script", "error"),
    [
        ("xp.broadcast_to(x, (2, 4, 6))[0] = 1", ValueError),
        ("y = xp.broadcast_to(x, (2, 4, 6)); y[0] = y[0]", ValueError),
        ("x += 0.5", TypeError),
        ("x[0] += x", ValueError),
        ("x[0] = x", ValueError),
        ("x.astype('i1')[:2] = xp.uint8(200)", OverflowError),
    ],
)
def test_a_write_that_numpy_refuses_is_refused(mesh, script, error):
    for xp in (np, sk):
        with pytest.raises(error):
            after(script, xp)


def test_reading_a_view_does_not_change_where_it_later_lies(mesh):
    """Its placements fix the order of its sums, so they must not depend on what was printed."""

    def placements(read):
        x = sk.ones((9, 6), placements=[sk.Replicate()] * 2)
        y = x[1:]
        x += 1
        if read:
            y.to_numpy()
        del x
        y += sk.ones((8, 6))
        return y.placements

    assert placements(read=True) == placements(read=False)


def test_a_write_to_a_reshaped_broadcast_of_transposed_data_says_why_it_is_refused(mesh):
    x = sk.ones((3, 4)).T + 1
    flat = sk.broadcast_to(x, (2, 4, 3)).reshape(24)
    with pytest.raises(ValueError, match="cannot be told"):
        flat[:] = 0


def test_working_in_panels_does_not_put_a_result_in_c_order(mesh, monkeypatch):
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, tiny=0, floor=8))
    data = np.arange(12.0**3).reshape(12, 12, 12)
    want = data.T + data.T
    assert not np.shares_memory(want, want.reshape(-1))
    x, y = (sk.asarray(data, placements=[sk.Shard(d), sk.Shard(2 - d)]) for d in (0, 2))
    got = x.T + y.T
    flat = got.reshape(-1)
    with pytest.raises(ValueError, match="cannot be told"):
        flat[...] = 0
    assert_matches(got, want)


@pytest.mark.parametrize("count", [2, 4000])
@pytest.mark.parametrize(
    "write",
    ["x.fill(3)", "x[:] = threes", "x[::-1] = threes", "x.T[...] = 3", "x[:, :] = threes[0]"],
)
def test_a_write_to_every_element_drops_an_error_in_the_old_ones(mesh, write, count):
    x = np.linalg.inv(sk.zeros((count, 3, 3)))
    x[0] = 3
    with pytest.raises(np.linalg.LinAlgError):
        x.to_numpy()
    exec(write, {"x": x, "threes": sk.full(x.shape, 3.0)})
    assert (x.to_numpy() == 3).all()


def test_reducing_no_axes_makes_a_copy(mesh):
    x = sk.ones(5)
    np.subtract.reduce(x, ()).fill(0)
    assert x.all()


def test_a_write_to_bytes_seen_as_booleans_is_refused(mesh):
    with pytest.raises(ValueError, match="read-only"):
        sk.arange(5, dtype="u1").view(bool)[0] = True


@pytest.mark.parametrize(
    "write",
    [
        lambda x: np.asarray(x).fill(5),
        lambda x: np.asarray(x, float).fill(5),
        lambda x: np.asarray(x.flat).fill(5),
        lambda x: np.from_dlpack(x).fill(5),
        lambda x: xr.DataArray(x).values.fill(5),
        lambda x: ndimage.uniform_filter(np.ones(7), 3, output=x),
        lambda x: x.__setitem__(0, np.ma.masked),
        lambda x: x * np.matrix(np.ones((7, 7))),
        lambda x: np.matrix(np.ones((7, 7))) * x,
        lambda x: np.histogram(x, bins=[]),
        lambda x: np.delete(x, True),
    ],
)
@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_what_would_be_lost_is_refused(mesh, write):
    x = sk.zeros(7)
    with pytest.raises((TypeError, ValueError)):
        write(x)
    assert float(x.sum()) == 0


@pytest.mark.parametrize(
    "write",
    [
        lambda x, bad: x.__setitem__(bad, 0),
        lambda x, bad: np.add.at(x, bad, 1),
        lambda x, bad: x.put(bad, 0),
        lambda x, bad: x.flat.__setitem__(bad, 0),
        lambda x, bad: np.put_along_axis(x, bad, 0, 0),
    ],
)
def test_an_array_outlives_a_write_out_of_bounds(mesh, write):
    x = sk.arange(7.0)
    with pytest.raises(IndexError):
        write(x, sk.asarray([1, 99]))
    assert x.tolist() == list(range(7))
