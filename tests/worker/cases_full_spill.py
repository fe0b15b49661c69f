"""A spill disk that is full for a while."""

import contextlib
import resource

import numpy as np

import skerry as sk
from skerry.units import MiB
from tests.support.cases import TRIGGER, case, main
from tests.support.stores import begun

DATA = np.arange(8000 * 2000.0).reshape(8000, 2000)


@contextlib.contextmanager
def full_disk(mesh, first=0):
    """A limit on the size of a file stands in for it. A disk that is really full does the same."""

    def limit(size):
        for worker in mesh.workers[first:]:
            resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    mesh.wait()
    limit(MiB if TRIGGER else resource.RLIM_INFINITY)
    with contextlib.suppress(sk.StoreError):
        yield
    mesh.wait()
    limit(resource.RLIM_INFINITY)


@case("lost")
def running_total_outlives_another_array_that_has_no_room_to_spill():
    """P60 and P85. `Executor._onto_disk` gives the disk's error to every result of a fused stage,
    so 16 KB of totals, which fit in memory, raise from then on, even once there is room again."""
    with sk.Mesh(2, memory_limit=80 * MiB, spill="spill") as mesh:
        x, total = sk.asarray(DATA), sk.ones(2000)
        with full_disk(mesh):
            y = x * 2
            total += x.sum(0)
            y.persist()
        del y
        assert np.array_equal(total.to_numpy(), 1 + DATA.sum(0))


@case("lost")
def array_outlives_a_read_that_had_no_room_to_spill():
    """P85, and P114 for `persist`. An array that is too large to keep is read in slices. A whole
    read stores it first, with the disk's error, which it then carries for good."""
    with sk.Mesh(2, memory_limit=30 * MiB, spill="spill") as mesh:
        x = sk.asarray(DATA)
        y = x * 2
        assert np.array_equal(y[:9].to_numpy(), 2 * DATA[:9])
        with full_disk(mesh):
            y.to_numpy()
        assert np.array_equal(y[:9].to_numpy(), 2 * DATA[:9])


@case("lost")
def array_outlives_a_write_to_one_row_while_the_spill_disk_is_full():
    """P85 and P119, and "finished arrays stay". The write is admitted, but needs a new file, since
    a pending result still reads the old one. No row of the array can ever be read again."""
    with sk.Mesh(2, memory_limit=30 * MiB, spill="spill") as mesh:
        x = sk.asarray(DATA)
        doubled = x * 2
        with full_disk(mesh):
            x[0] = 1
        del doubled
        assert np.array_equal(x[5:9].to_numpy(), DATA[5:9])


@case("lost")
def results_of_one_workers_blanks_are_computed_again_on_all():
    with sk.Mesh(2, memory_limit=4 * MiB, spill="spill") as mesh:
        x = sk.asarray(data := np.random.default_rng(0).random(2**21))
        with full_disk(mesh, first=1):
            y = sk.map_blocks(lambda block: block + 1, sk.sort(x).rechunk(2**14), dtype=float)
            least = y[:1000].sum()
        assert np.isclose(float(least), np.sort(data)[:1000].sum() + 1000, rtol=1e-12)
        assert np.array_equal(y.to_numpy(), np.sort(data) + 1)


@case("lost")
def upload_that_had_no_room_has_its_own_values_afterwards():
    with sk.Mesh(2, memory_limit=30 * MiB, spill="spill") as mesh:
        with full_disk(mesh):
            x = sk.asarray(data := DATA.copy())
            x += 1
        data[:] = 0
        assert np.array_equal(x.to_numpy(), DATA + 1)


@case("lost")
def load_and_upload_outlive_several_reads_with_no_room():
    with sk.Mesh(2, machines=2, memory_limit=4 * MiB, spill="spill", store=begun("store")) as mesh:
        sk.save(sk.asarray(DATA[:1000]), "maps")
        arrays = [sk.load("maps")]
        with full_disk(mesh):
            arrays.append(sk.asarray(DATA[:1000]))
            for x in 2 * arrays:
                with contextlib.suppress(sk.StoreError):
                    x.to_numpy()
        assert [np.array_equal(x.to_numpy(), DATA[:1000]) for x in arrays] == [True, True]


if __name__ == "__main__":
    main()
