"""The folder in which MPI is started."""

import os
import signal

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("promise")
def mesh_under_mpi_recovers_once_the_current_folder_is_removed():
    """P14 and P229. `mpiexec` is started in the script's folder, and ends if that has gone, as a
    temporary one does. Over TCP the mesh recovers."""
    home = os.getcwd()
    os.mkdir("scratch")
    with sk.Mesh(2, machines=2, transport="mpi", on_failure="recover") as mesh:
        x = sk.arange(1000) + 1
        mesh.wait()
        try:
            os.chdir("scratch")
            if TRIGGER:
                os.rmdir(f"{home}/scratch")
            os.kill(mesh.workers[1].pid, signal.SIGKILL)
            assert int(x.sum()) == 500500
        finally:
            os.chdir(home)


if __name__ == "__main__":
    main()
