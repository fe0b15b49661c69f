"""A load gives an array the cuts that it was saved with."""

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.format import cuts
from skerry.io.store.format.keys import key_of
from skerry.io.store.format.manifest import Saved
from skerry.io.store.versions import Version
from skerry.layout import Layout
from tests.support.stores import begun

DATA = np.arange(2400.0).reshape(20, 12, 10)


@pytest.mark.parametrize("change", [lambda x: x[3:, :-5], lambda x: x.reshape(240, 10)])
def test_cuts_come_back_with_their_placements_and_on_their_mesh(tmp_path, change):
    with sk.Mesh((2, 2), store=begun(tmp_path.as_uri())):
        x = change(sk.asarray(DATA, placements=(sk.Shard(0), sk.Shard(1))))
        sk.save(x, "x")
        loaded = sk.load("x", placements=x.placements)
        assert loaded._spec == x._spec != x.redistribute(x.placements)._spec
        np.testing.assert_array_equal(loaded, change(DATA))
    with sk.Mesh(1, store=tmp_path.as_uri()):
        np.testing.assert_array_equal(sk.load("x"), change(DATA))


def test_a_record_of_format_1_may_have_its_cuts_in_a_ninth_field(tmp_path):
    """Commit e7555b1 wrote them so."""
    with sk.Mesh(2, store=begun(tmp_path.as_uri()), shard_above=0) as mesh:
        sk.save(sk.asarray(DATA)[3:], "x")
        saved = (version := mesh._store.find("x")).arrays[None]
    record = {"name": "x", "version": version.folder[33:], "arrays": [[None, list(saved)]]}
    assert saved.cuts and Version.of("x", key_of("x"), record).arrays[None] == saved


@pytest.mark.parametrize("text", ["", "[", "[[0], []]", "[" * 10**5, "\udc80"], ids=len)
def test_cuts_that_cannot_be_parsed_are_passed_over(text):
    saved = Saved("", (8,), "float64", 8, (8,), (1,), (("a",),))
    assert saved._replace(homes=(("a", f"\tcuts {text}"),)).with_recorded_cuts() == saved


@pytest.mark.parametrize(
    "factor",
    [((0,), (0, 9, 8)), ((0,), (1, 2, 8)), ((1,), (0, 2, 8)), ((0,), (0, 8)), ((0,), (0, 2, 9))],
)
def test_cuts_that_make_no_sense_are_passed_over(factor):
    even = Layout.of((2,), (8,), (sk.Shard(0),))
    saved = Saved("", (8,), "float64", 8, (8,), (1,), (), "", ((2,), ((factor,),)))
    assert cuts.restored(saved, even) is even


@pytest.mark.parametrize("machines", [1, 4])
def test_a_few_large_rows_are_saved_where_they_lie(tmp_path, machines):
    """Equal blocks would have two rows each, and leave the last worker none."""
    data = np.random.default_rng(0).random((3, 6, 180_001))
    with sk.Mesh(
        4, machines=machines, store=begun(tmp_path if machines > 1 else tmp_path.as_uri())
    ) as mesh:
        x = sk.asarray(data, placements=[sk.Shard(1)]).persist()
        moved = mesh.stats().bytes_moved
        sk.save(x, "x")
        assert mesh.stats().bytes_moved == moved
        for dim in range(3):
            np.testing.assert_array_equal(sk.load("x", placements=[sk.Shard(dim)]).to_numpy(), data)
