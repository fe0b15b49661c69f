"""Other people's NetCDF, spoilt: an error of our own, or the values that netCDF4 gives."""

import os
import pickle

import netCDF4
import numpy as np
import pytest
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats.netcdf import classic
from skerry.io.formats.reading import reader_process
from tests.fuzzing.harm import damaged
from tests.fuzzing.reading import DATA, netcdf_gives, replaced

CLASSIC = "NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"


def written(folder, form, rows=None, others=("f8",), **options):
    path = folder / f"{len(list(folder.iterdir()))}.nc"
    with netCDF4.Dataset(path, "w", format=form) as dataset:
        dataset.title = "ocean"
        dataset.createDimension("row", rows)
        dataset.createDimension("column", 20)
        for dtype in others:
            dataset.createVariable(dtype, dtype, ("row",))[:16] = np.ones(16)
        dataset.createVariable("x", "i4", ("row", "column"), **options)[:] = DATA
        dataset["x"].units = "K"
    return path


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("version", [3, 4])
def test_any_damage(reader, trials, tmp_path, monkeypatch, version):
    monkeypatch.setattr(reader_process, "PATIENCE", 3.0)
    packings = {}, {"zlib": True, "chunksizes": (4, 20)}, {"fletcher32": True}
    kinds = [(form, {}) for form in CLASSIC] if version == 3 else [("NETCDF4", x) for x in packings]
    paths = [written(tmp_path, form, rows, **more) for form, more in kinds for rows in (None, 16)]
    for path in paths:
        assert_array_equal(reader.read(sk.open_netcdf, path, "x"), DATA)

    @trials(60, 30_000)
    def check(rng):
        sound = (path := rng.choice(paths)).read_bytes()
        # Under a new inode: HDF5 may keep what it knew of a file that it failed to open.
        (path := path.with_suffix(".spoilt")).write_bytes(content := damaged(sound, rng))
        try:
            found = reader.read(sk.open_netcdf, path, "x")
            if found is not None and not np.array_equal(found, DATA):
                assert not sound.startswith(content)  # being cut short can always be told
                assert_array_equal(found, netcdf_gives(path))
        except sk.MeshError as error:
            # Nothing can check HDF5's index of chunks but HDF5. See docs/reading.md.
            assert version == 4 and "killed by signal" in str(error)
            with pytest.raises(RuntimeError, match="crashed"):
                reader_process.call(netcdf_gives, path)
        finally:
            path.unlink()


@pytest.mark.parametrize("form", CLASSIC)
def test_a_classic_file_is_refused_if_it_lacks_even_one_byte(tmp_path, form):
    paths = [written(tmp_path, form, rows, x) for rows in (None, 16) for x in ([], ["i1", "i2"])]
    with netCDF4.Dataset(tmp_path / "unpadded.nc", "w", format=form) as dataset:
        dataset.createDimension("row", None)
        dataset.createVariable("x", "i1", ("row",))[:8] = 1
    for path in [*paths, tmp_path / "unpadded.nc"]:
        classic.check_length(path)
        path.write_bytes(path.read_bytes()[:-1])
        with pytest.raises(ValueError, match="cut short"):
            classic.check_length(path)


def test_files_that_crash_or_spin_the_netcdf_library(reader, tmp_path, monkeypatch):
    monkeypatch.setattr(reader_process, "PATIENCE", 1.0)
    old, new = (written(tmp_path, form) for form in ("NETCDF3_CLASSIC", "NETCDF4"))
    heap = new.read_bytes().index(b"GCOL")
    for path, at, junk, words in [
        (old, 12, b"\x80\0\0\0", "cannot be opened"),  # the number of dimensions
        (new, heap + 16, bytes(16), "never finished"),  # an object of no size in a heap
    ]:
        sound = path.read_bytes()
        content = sound[:at] + junk + sound[at + len(junk) :]
        with replaced(path, content), pytest.raises(sk.StoreError, match=words):
            sk.open_netcdf(path, device=reader.mesh)
        assert_array_equal(reader.read(sk.open_netcdf, path, "x"), DATA)


def test_a_chunk_of_the_wrong_size_is_refused_as_netcdf4_refuses_it(reader, tmp_path):
    """The library looks at a plain chunk's size only if it reads it through its cache."""
    path = written(tmp_path, "NETCDF4")
    content = bytearray(path.read_bytes())
    entry = content.rindex(b"TREE") + 24  # the first chunk's size, mask, three offsets and address
    content[entry : entry + 4], content[entry + 32 : entry + 40] = bytes(4), bytes(8)
    path.write_bytes(content)
    with pytest.raises(RuntimeError, match="HDF error"):
        netcdf_gives(path)
    assert reader.read(sk.open_netcdf, path, "x") is None


class Trap:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return open, (self.path, "w")


def answer_with_a_pickle(path):
    """As a reader might that a crafted file had taken over. Its answers go to descriptor 3."""
    os.write(3, pickle.dumps((Trap(path), None)))
    os._exit(0)


def test_the_driver_unpickles_nothing_from_its_reader(tmp_path):
    with pytest.raises(RuntimeError, match="crashed"):
        reader_process.call(answer_with_a_pickle, str(tmp_path / "sprung"))
    assert not (tmp_path / "sprung").exists()


def test_a_negative_length_is_refused(reader, tmp_path):
    content = bytearray((path := written(tmp_path, "NETCDF3_64BIT_DATA")).read_bytes())
    content[4] = 0xFE  # the top of the number of records
    path.write_bytes(content)
    with reader.mesh.as_default(), pytest.raises(sk.StoreError, match="negative"):
        sk.open_netcdf(path, "x")
