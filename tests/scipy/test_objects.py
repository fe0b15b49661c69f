"""`ndimage.label` across shards, and its measurements."""

import numpy as np
import pytest
from scipy import ndimage

import skerry as sk
from skerry.scipy import ndimage as our_ndimage
from tests.scipy.comparing import On, compare, field, ours, read, theirs


@pytest.mark.parametrize(
    "shape", [(40,), (4, 30), (23, 19), (1, 9, 8), (14, 6, 7), (7, 1), (6, 3, 4, 3)]
)
@pytest.mark.parametrize("mesh_shape", [(2, 3), (3,), (1,)])
def test_objects_have_scipys_numbers(meshes, mesh_shape, shape):
    with meshes(mesh_shape).as_default():
        for seed, density in enumerate([0, 0.15, 0.35, 0.45, 0.6, 1]):
            x = On(field(*shape, seed=seed) < density + 0.1)
            compare("ndimage.label", x)
            compare("ndimage.label", x, np.ones((3,) * len(shape)), np.int64)


def test_a_snake_that_crosses_every_cut_many_times(mesh):
    x = np.zeros((31, 41), bool)
    x[:, ::2] = x[0, 3::4] = x[-1, 1::4] = True
    x[15, 20] = False
    assert compare("ndimage.label", On(x, (sk.Shard(1), sk.Replicate())))[1] == 2
    compare("ndimage.label", On(np.where(x.T, np.nan, 0)), np.eye(3))


def test_outputs_and_errors(mesh):
    x = np.indices((30, 30)).sum(0) % 2
    output = sk.zeros((30, 30), "u2")
    assert our_ndimage.label(sk.asarray(x), output=output) == 450
    assert (output.to_numpy() == ndimage.label(x)[0]).all()
    with pytest.raises(RuntimeError, match="bit-depth"):
        ours("ndimage.label", On(x), output=np.uint8)
    with pytest.raises(AssertionError, match="not symmetric"):
        ours("ndimage.label", On(x), np.tri(3))


def test_growth(mesh):
    x, seeds = On(field(3, 21, 23) > 0.55), On(field(3, 21, 23, seed=1) > 1.08)
    compare("ndimage.binary_fill_holes", x)
    compare("ndimage.binary_fill_holes", x, np.ones((3, 3)), axes=(1, 2))
    compare("ndimage.binary_propagation", seeds, mask=x, axes=(1, 2))
    compare("ndimage.binary_propagation", seeds, mask=x, border_value=1, axes=(1, 2), output="i2")
    large = sk.zeros((3, 2000, 2000))
    with pytest.raises(sk.PlanError, match="use binary_propagation"):
        ours("ndimage.binary_dilation", large, iterations=-1)
    grown = ours("ndimage.binary_propagation", seeds, mask=x).to_numpy()
    assert (grown == theirs("ndimage.binary_dilation", seeds, iterations=-1, mask=x)).all()
    with pytest.raises(sk.PlanError, match="generate_binary_structure"):
        ours("ndimage.binary_fill_holes", large, np.ones((5, 5, 5)))
    compare("ndimage.binary_fill_holes", x, ndimage.generate_binary_structure(3, 2))


LABELS = ndimage.label(field(12, 15) > 0.6)[0]
MEASURES = """center_of_mass extrema maximum maximum_position mean minimum minimum_position
    standard_deviation sum_labels variance"""


def alike(found, right):
    assert isinstance(found, (list, tuple)) == isinstance(right, (list, tuple))
    if isinstance(right, (list, tuple)):
        assert type(found) is type(right)
        for pair in zip(found, right, strict=True):
            alike(*pair)
    else:
        assert (found.shape, found.dtype) == (right.shape, right.dtype)
        np.testing.assert_allclose(read(found), right, 1e-5, 1e-12)


@pytest.mark.parametrize("name", MEASURES.split())
def test_measurements(mesh, name):
    gappy = field(12, 15, seed=1)
    gappy[tuple(np.argwhere(LABELS == 2)[0])] = np.nan
    distinct = np.random.default_rng(0).permutation(180).reshape(12, 15).astype("i2")
    for x, labels, index in [
        (gappy, On(LABELS), [3, 1, 2, 99, 0, 3]),
        (distinct, LABELS, On([[2, 5], [4, -1]])),
        (field(12, 15, dtype="f4"), On(LABELS), range(1, 6)),
        (field(12, 15, dtype="f4"), On(LABELS), 2),
        (distinct, On(LABELS[0]), None),
        (distinct, None, 7),
    ]:
        if name == "center_of_mass" and isinstance(index, On):
            index = On(index.values.ravel())
        given = f"ndimage.{name}", On(x), labels, index
        alike(ours(*given), theirs(*given))


@pytest.mark.parametrize("most", [0, 3, 40])
def test_boxes(mesh, most):
    assert ours("ndimage.find_objects", On(LABELS), most) == ndimage.find_objects(LABELS, most)


def test_labels_that_are_spilled_and_made_a_stretch_at_a_time():
    x = field(240, 250, 300) > 0.78
    with sk.Mesh(2, memory_limit="140 MiB") as mesh:
        compare("ndimage.label", On(x), output=np.int64)
        assert mesh.stats().bytes_spilled
