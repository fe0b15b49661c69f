"""Our own index of a variable's chunks agrees with HDF5 on every layout that it accepts."""

import h5py
import numpy as np
import pytest

from skerry.io.formats.netcdf import hdf5_chunks


@pytest.mark.parametrize("libver", ["earliest", "v110", "latest"])
def test_an_index_that_is_accepted_has_each_chunk_in_its_place(tmp_path, libver):
    rng, accepted, path = np.random.default_rng(0), 0, tmp_path / "a.h5"
    for _ in range(200):
        shape = tuple(rng.integers(2, 12, rng.integers(1, 4)).tolist())
        grain = tuple(rng.integers(1, np.add(shape, 1)).tolist())
        most = tuple([side, side, 3 * side, None][rng.integers(4)] for side in shape)
        filters = {"compression": [None, "gzip"][rng.integers(2)], "shuffle": rng.random() < 0.5}
        with h5py.File(path, "w", libver=libver) as file:
            stored = file.create_dataset("x", shape, "f8", chunks=grain, maxshape=most, **filters)
            written = rng.integers(1, np.add(shape, 1))
            stored[tuple(map(slice, written))] = rng.random(written)
        try:
            *_, spans = hdf5_chunks._index_of(str(path), "/x", shape, grain)
        except ValueError:
            continue
        accepted, content = accepted + 1, path.read_bytes()
        with h5py.File(path) as file:
            for part in np.ndindex(spans.shape[:-1]):
                corner, (start, length) = np.multiply(part, grain), spans[part]
                is_there = (corner < written).all()
                expected = file["x"].id.read_direct_chunk(tuple(corner))[1] if is_there else b""
                assert content[start : start + length] == expected, (shape, grain, most)
    assert accepted == 200 if libver == "earliest" else accepted > 60


def test_only_a_dataset_of_the_file_itself_is_ours(tmp_path):
    with h5py.File(tmp_path / "other.h5", "w") as file:
        file["x"] = np.ones(3)
    with h5py.File(tmp_path / "main.h5", "w") as file:
        file["group/x"] = np.ones(3)
        file["far"] = h5py.ExternalLink(tmp_path / "other.h5", "/")
        file["near"] = h5py.SoftLink("/far/x")
        assert hdf5_chunks.stored_as(file, "/group/x") == file["group/x"]
        for name in "/far/x", "/near", "/group", "/absent/x":
            assert hdf5_chunks.stored_as(file, name) is None
