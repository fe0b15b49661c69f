"""Another library's lock and the mesh's, which two threads take in opposite orders."""

import threading

import h5py

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


@known_bug
@case("hang", seconds=60, long=True)
def one_thread_may_assign_to_hdf5_while_another_moves_a_dataset_to_the_mesh():
    """P7. Threads of a pool each do `out[k] = sk.asarray(grid) + k`, with h5py's datasets.

    Got: a deadlock for ever. A plain pool of four meets it; here a subclass only steers that.

    Cause: h5py holds its lock while our `__array__` waits for `program.lock`, which `asarray` in
    api/functions/creation.py holds while it converts its argument, and so waits for h5py's.
    """

    class Steered(h5py.Dataset):
        def __array__(self, *args, **kwargs):
            if TRIGGER and not other.ident:
                other.start()
                other.join(20)
            return super().__array__(*args, **kwargs)

    with sk.Mesh(2), h5py.File("ocean.h5", "w") as file:
        grid, out = (file.create_dataset(name, (8,), "f8") for name in ("grid", "out"))
        other = threading.Thread(target=out.__setitem__, args=(..., sk.ones(8)))
        sk.asarray(Steered(grid.id))
        if not other.ident:
            other.start()
        other.join()
        assert out[...].all()


if __name__ == "__main__":
    main()
