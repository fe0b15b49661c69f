"""`xr.map_blocks` tells a variable that its function replaces from one that it passes along."""

import numpy as np
import pytest
import xarray as xr

from skerry.integrations.xarray import blocks

OURS = {"chunked_array_type": "skerry"}


@pytest.fixture(params=["small", "large"])
def size(request, monkeypatch):
    if request.param == "large":
        monkeypatch.setattr(blocks, "_MOST_REPEATED", 0)


def heat():
    """Only the last block of days is warm."""
    x = xr.DataArray(np.zeros((8, 4, 3)), dims=["time", "y", "x"])
    x[-1, -1] = 9
    return x.assign_coords(c=(("y", "x"), np.zeros((4, 3))), depth=5.0)


def mapped(function, x, has_template):
    chunked = x.chunk(time=2, y=2, **OURS)
    return xr.map_blocks(function, chunked, template=chunked if has_template else None)


def in_place(block):
    block.c.values[...] += block.sum("time").values
    return block


REDUCING = {
    "anew": lambda b: b.assign_coords(c=b.sum("time").variable),
    "added": lambda b: b.assign_coords(c=b.c + b.sum("time")),
    "alike": lambda b: b.assign_coords(c=b.c.copy(data=b.sum("time").values)),
    "count": lambda b: b.assign_coords(c=b.count("time").variable.astype(float)),
    "in place": in_place,
    "in a copy": lambda b: in_place(b.copy()),
}


@pytest.mark.parametrize("has_template", [False, True])
@pytest.mark.parametrize("name", REDUCING)
def test_a_reduction_in_a_coordinates_place_is_refused(mesh, size, name, has_template):
    found = mapped(REDUCING[name], heat(), has_template)
    with pytest.raises(ValueError, match="different values"):
        found.c.to_numpy()
    np.testing.assert_array_equal(found.to_numpy(), heat())


@pytest.mark.parametrize("has_template", [False, True])
def test_so_is_a_count_in_a_variables_place(mesh, has_template):
    data = heat().to_dataset(name="t").reset_coords("c")
    found = mapped(lambda b: b.assign(c=b.t.count("time") * 1.0), data, has_template)
    with pytest.raises(ValueError, match="different values"):
        found.c.to_numpy()


@pytest.mark.parametrize("has_template", [False, True])
def test_a_coordinate_may_be_changed_alike_in_every_block(mesh, size, has_template):
    def shifted(block):
        return block.assign_coords(c=block.c + 360, depth=-block.depth)

    xr.testing.assert_identical(mapped(shifted, heat(), has_template).compute(), shifted(heat()))


PASSING = {
    "arithmetic": lambda b: b * 2,
    "copy": lambda b: b.copy(data=b.values + 1),
    "rebuilt": lambda b: xr.DataArray(b.values, b.coords, b.dims),
    "values": lambda b: b.assign_coords(c=(("y", "x"), b.c.values)),
    "like": xr.zeros_like,
}


@pytest.mark.parametrize("has_template", [False, True])
@pytest.mark.parametrize("name", PASSING)
def test_one_that_is_passed_along_needs_only_the_first_blocks(
    mesh, monkeypatch, name, has_template
):
    function = PASSING[name]

    def unless_warm(block):
        assert not block.values.any()
        return function(block)

    monkeypatch.setattr(blocks, "_MOST_REPEATED", 0)
    found = mapped(unless_warm, heat(), has_template)
    np.testing.assert_array_equal(found.c.to_numpy(), heat().c)
    assert found.depth == 5


def test_an_attribute_that_is_computed_from_one_is_a_plain_number(mesh):
    found = mapped(lambda b: b.assign_attrs(bottom=b.depth.data * 2), heat(), False)
    assert type(found.bottom) is np.float64
