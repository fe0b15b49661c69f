"""Newer Pythons, and other builds of Python."""

import os
import subprocess
import sys
import textwrap
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.releases import needs

warnings.simplefilter("ignore")


def needs_python(*least):
    needs("Python", sys.version.split()[0], *least)


@case("wrong")
def swapped_collectives_are_noticed_on_python_3_14():
    """P10, P190. Rare: Python 3.14 or later, and a `local_map` in which ranks swap two lines that
    differ only in an integer from 0 to 255, such as an index.

    Expected: `MeshError`, as on Python 3.11 and 3.13. Got: [202, 202] for sums of [4, 400].

    Cause: worker/spmd/collective_check.py, `_words_of`, knows a line by the operands of the
    instructions in `dis.hasconst` and the like. Python 3.14 loads small integers with
    LOAD_SMALL_INT, which is in none of those lists, so the two lines get one digest.
    Elsewhere: other constants that 3.14 compiles in a new way, and the other readers of bytecode.
    """
    needs_python(3, 14)

    def totals(comm, rows):
        own, both = rows.sum(axis=0), np.zeros(2)
        if comm.rank == 0 or not TRIGGER:
            both[0] = comm.all_reduce(own[0], None)
            both[1] = comm.all_reduce(own[1], None)
        else:
            both[1] = comm.all_reduce(own[1], None)
            both[0] = comm.all_reduce(own[0], None)
        return both

    try:
        with sk.Mesh(2):
            x = sk.asarray([[1.0, 100.0]] * 4).redistribute((sk.Shard(0),))
            got = sk.local_map(totals, x, placements=(sk.Replicate(),)).to_numpy().tolist()
    except sk.MeshError:
        assert TRIGGER
    else:
        assert got == [4, 400], f"nothing was raised, and the sums are {got}"


AS_CONDA_BUILDS_IT = """
import os, signal
for module, names in (os, ("memfd_create", "MFD_", "RWF_")), (signal, ("pidfd_send_signal",)):
    for name in [name for name in vars(module) if name.startswith(names)]:
        delattr(module, name)
"""


@case("crash")
def a_mesh_starts_on_the_python_of_conda_forge():
    """P238. Plain use: any Python from conda-forge, which is how most climate labs get theirs.
    Seen on its 3.11.17, 3.14.8 and 3.15.1.

    Expected: a mesh, a save and a load. Got: no mesh starts at all, and the README's example ends
    with "AttributeError: module 'os' has no attribute 'memfd_create'". Those interpreters are built
    against glibc 2.17, so they lack the wrapper, whatever the machine's kernel and C library have.

    Set CONDA_PYTHON to such an interpreter of this one's version, and the case uses it, with this
    environment's packages. Otherwise it takes those names out of this one as each process starts.

    Cause: `os.memfd_create` in worker/loops/compiler.py, net/mailbox.py, net/tls.py,
    net/mpi/pings.py and tools/explaining/sandbox/inherited.py.
    Elsewhere: they also lack `os.RWF_NOWAIT` (io/store/disks/direct.py, `is_cached`), and
    `os.preadv` raises NotImplementedError for any flag. They lack `signal.pidfd_send_signal`
    (node/processes.py) too.
    """
    job = """
        import skerry as sk

        sk.init_store("store")
        with sk.Mesh(2, store="store"):
            x = sk.random.default_rng(0).random((4000, 4000))
            sk.save(x, "x")
            assert (sk.load("x") == x).all()
        """
    python = (TRIGGER and os.environ.get("CONDA_PYTHON")) or sys.executable
    if TRIGGER and python == sys.executable:
        Path("sitecustomize.py").write_text(AS_CONDA_BUILDS_IT)
    packages = [x for x in sys.path if "site-packages" in x]
    path = os.pathsep.join([os.getcwd(), str(Path(sk.__file__).parents[1]), *packages])
    Path("job.py").write_text(textwrap.dedent(job))
    done = subprocess.run(
        [python, "job.py"], env=os.environ | {"PYTHONPATH": path}, stderr=subprocess.PIPE, text=True
    )
    assert done.returncode == 0, done.stderr.strip().rpartition("\n")[2]


@case("crash")
def a_function_may_have_an_annotation_that_only_a_type_checker_knows():
    """P40, P238. Plain use on Python 3.14 and later, where annotations are lazy, so that a name
    imported under `if TYPE_CHECKING:` needs no quotes.

    Expected: the function runs, as it does in the script. Got: a bare NameError as it is applied.

    Cause: shipping/pickling/pickler.py, `_Pickler._function`, leaves the function's state to
    cloudpickle, which reads `__annotations__` and so evaluates them.
    Elsewhere: a class of the user's arrives with no `__annotations__`, unless the script has read
    them, which only the audit notices. On Python 3.15, a function that names a `lazy import` which
    the script has not yet used is refused, as one that cannot be pickled.
    """
    needs_python(3, 14)
    job = f"""
        from typing import TYPE_CHECKING
        import skerry as sk

        if TYPE_CHECKING or {not TRIGGER}:
            from numpy.typing import NDArray

        def kelvin(block: NDArray) -> NDArray:
            return block + 273.0

        with sk.Mesh(2):
            assert float(sk.map_blocks(kelvin, sk.zeros(10)).max()) == 273
        """
    Path("job.py").write_text(textwrap.dedent(job))
    done = subprocess.run([sys.executable, "job.py"], stderr=subprocess.PIPE, text=True)
    assert done.returncode == 0, done.stderr.strip().rpartition("\n")[2]


if __name__ == "__main__":
    main()
