"""Objects that a plain pickle changes arrive on a worker as the script has them."""

import dataclasses
import tempfile
import weakref
import zlib

import numpy as np
import pytest

import skerry as sk
from tests.shipping.applying import answer_of


class Heights(np.ma.MaskedArray):
    pass


SWAPPED = np.arange(24, dtype=">f8").reshape(4, 6)
ARRAYS = {
    "strided": SWAPPED[:, ::2],
    "reversed": SWAPPED[::-1],
    "broadcast": np.broadcast_to(SWAPPED[0], (3, 6)),
    "times": np.arange(4).astype(">M8[s]"),
    "strings": np.array(["a", "bc", "d"], ">U2")[::2],
    "masked": np.ma.masked_less(SWAPPED, 3),
    "masked subclass": Heights(SWAPPED),
    "subclass": SWAPPED.T.view(np.memmap),
}


@pytest.mark.parametrize("name", ARRAYS)
def test_a_big_endian_array_keeps_its_bytes(answer, name):
    def digest(x=ARRAYS[name]):
        return zlib.crc32(np.asarray(x).tobytes("A") + f"{x.dtype.str} {type(x)}".encode())

    assert answer(digest) == digest()


@pytest.mark.parametrize("mask", [np.ma.nomask, False, [True, False]])
@pytest.mark.parametrize("dtype", ["u1", "f4", "O", "i4,f4"])
def test_a_masked_array_keeps_its_mask_or_its_lack_of_one(answer, mask, dtype):
    def digest(x=np.ma.array(np.ones(2, dtype), mask=mask, hard_mask=True)):  # noqa: B008
        return zlib.crc32(f"{x!r} {x.mask is np.ma.nomask} {x.hardmask}".encode())

    assert answer(digest) == digest()
    assert answer(digest) == digest()  # The script's has now been given its fill value.


def test_a_dtype_is_numpys_own_unless_it_was_not(answer):
    held, table, noted = np.dtype("f8"), np.ones(3, "f4"), np.dtype("f8", metadata={"m": 2})
    assert answer(lambda: np.ones(1).dtype is held and table.dtype is np.dtype("f4")) == 1
    assert answer(lambda: noted.metadata["m"]) == 2


def test_a_field_with_no_default_has_the_standard_marker(answer):
    cast = dataclasses.make_dataclass("Cast", ["depth"])
    cast.__module__ = "__main__"
    assert answer(lambda: dataclasses.fields(cast)[0].default is dataclasses.MISSING) == 1


class Station:
    pass


def test_a_weak_set_keeps_its_members_and_weak_dicts_are_refused(answer):
    stations = weakref.WeakSet([station := Station()])
    assert answer(lambda: len(stations)) == 1
    for table in weakref.WeakKeyDictionary({station: 1}), weakref.WeakValueDictionary(a=station):
        with pytest.raises(TypeError, match="cannot be sent to the workers"):
            answer(lambda table=table: len(table))


def test_temporary_files_go_where_the_script_has_chosen_if_a_worker_has_that(tmp_path, monkeypatch):
    def is_chosen(folder=str(tmp_path)):
        with tempfile.NamedTemporaryFile() as file:
            return file.name.startswith(folder)

    with sk.Mesh(1, pure=False):
        with monkeypatch.context() as patch:
            patch.setattr(tempfile, "tempdir", str(tmp_path))
            assert answer_of(is_chosen) == 1
            patch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
            assert answer_of(is_chosen) == 0
        assert answer_of(is_chosen) == 0
