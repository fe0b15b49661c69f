"""`order=`, `casting=`, `flags`, `base` and shared memory, against NumPy."""

import itertools

import numpy as np
import pytest

import skerry as sk

pytestmark = pytest.mark.usefixtures("mesh")

MADE = """
x; x.T; x[1:]; x[:, 1:]; x[::-1]; x[1]; x[:, 1]; x[2, 1::2]; x[:0]; x.reshape(6, 4); x + 1
x.copy("F"); x.T.copy(); x.T.copy("K"); x.T.copy("A"); x.copy("F").T; x.copy("F")[:, 1:]
xp.zeros((4, 6), order="F"); xp.full((4, 6), 2.0, None, "F"); xp.eye(4, order="F")
np.ones_like(x, order="F"); np.ones_like(x.T); np.ones_like(x.T, order="C")
xp.asarray(x, order="F"); xp.asarray(x.T, order="F"); xp.asarray([[1, 2], [3, 4]], order="F")
xp.array(x.T, order="C"); xp.asfortranarray(x); xp.ascontiguousarray(x.T); x.astype(int, "F")
np.add(x, 1, order="F"); x.reshape(2, 3, 4).transpose(1, 0, 2)
"""


def made(code, xp):
    x = xp.arange(24.0).reshape(4, 6).copy()
    return x, eval(code, {"x": x, "xp": xp, "np": np})


@pytest.mark.parametrize("code", MADE.strip().replace("\n", "; ").split("; "))
def test_flags_orders_and_writes(code):
    def observed(xp):
        x, y = made(code, xp)
        seen = [y.flags.c_contiguous, y.flags["F"], y.flags.writeable, y.base is x]
        seen += [np.shares_memory(x, y), np.may_share_memory(x, y)]
        for k, order in enumerate("CFAK"):
            seen += [y.flatten(order).tolist(), np.shares_memory(y.ravel(order), y)]
            y.ravel(order)[:2] = -k
            if order != "K":
                y.reshape(-1, order=order)[2:3] = -k
            seen += [x.tolist(), y.tolist()]
        return seen

    assert observed(sk) == observed(np)


def test_views_overlap_as_numpys_do():
    def overlaps(xp):
        x = xp.arange(24).reshape(4, 6)
        views = x, x[:2], x[2:], x[:, ::2], x[:, 1::2], x.T[0], x.copy(), x[0, 0], np.zeros(3)
        pairs = list(itertools.product(views, repeat=2))
        return [(np.shares_memory(*pair), np.may_share_memory(*pair)) for pair in pairs]

    assert overlaps(sk) == overlaps(np)
    z = sk.ones(4, complex)
    assert np.may_share_memory(z.real[2:], z[2:])
    with pytest.raises(ValueError, match="cannot be told"):
        np.shares_memory(z.real, z.imag)


def test_a_base_that_was_dropped_is_made_again():
    first, second = np.split(sk.arange(6), 2)
    first.base[4] = 40
    assert second.tolist() == [3, 40, 5] and first.base.base is None


def test_an_array_can_be_locked():
    x = sk.zeros((2, 3))
    x.flags.writeable = False
    for target in (x, x[0], x.reshape(-1)):
        with pytest.raises(ValueError, match="read-only"):
            target[0] += 1
    x.setflags(write=True)
    x[0] = 1
    assert float(x.sum()) == 3
    with pytest.raises(ValueError, match="WRITEABLE"):
        sk.broadcast_to(x, (2, 2, 3)).flags.writeable = True


@pytest.mark.parametrize(
    "code",
    [
        *(
            f"np.{call}, dtype={dtype}, casting={casting!r})"
            for call in ("concat([x, x > 3]", "stack([x, x]", "hstack([x]", "vstack([x]")
            for dtype, casting in (("int", "unsafe"), ("'f4'", "safe"), (None, "no"))
        ),
        "np.einsum('ij,ij->i', x / 2, x, dtype=int, casting='unsafe')",
        "np.stack(np.unravel_index(x.astype(int), (2, 3, 4), order='F'))",
        "np.ravel_multi_index((x.astype(int), 7), (24, 3), ('raise', 'wrap'), 'F')",
    ],
)
def test_options(code):
    def outcome(xp):
        try:
            found = made(code, xp)[1]
        except TypeError:
            return None
        return found.dtype, found.tolist()

    assert outcome(sk) == outcome(np)


def test_a_sum_of_diagonals_is_not_taken_to_be_in_c_order(mesh):
    x = np.diagonal(sk.arange(24.0).reshape(2, 3, 4))
    with pytest.raises(TypeError, match="order in memory"):
        (x + x).ravel("K")
