"""Reading a spoilt file as an analyst would."""

import contextlib

import netCDF4
import numpy as np

import skerry as sk

DATA = np.random.default_rng(0).integers(-9, 99, (16, 20), "i4")


@contextlib.contextmanager
def replaced(path, content):
    sound = path.read_bytes()
    path.write_bytes(content)
    try:
        yield
    finally:
        path.write_bytes(sound)


def corner(array):
    """All of `DATA`, but little of an array that claims to be vast."""
    return array[(slice(0, 24),) * array.ndim]


def netcdf_gives(path):
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_maskandscale(False)
        return corner(dataset["x"])


class Reader:
    def __init__(self):
        self.mesh = sk.Mesh(2, shard_above=0, memory_limit=200e6)

    def read(self, opening, *arguments):
        """The values, or None after one of the library's own refusals. The mesh must live."""
        try:
            with self.mesh.as_default():
                found = opening(*arguments)
                return None if isinstance(found, dict) else corner(found).to_numpy()
        except (sk.StoreError, sk.PlanError, FileNotFoundError):
            return None
        except (KeyError, TypeError) as error:
            if "; it has " not in str(error) and "not supported" not in str(error):
                raise
            return None
        except sk.MeshError:
            self.mesh.close()
            self.__init__()  # so that the next input has its own verdict
            raise
