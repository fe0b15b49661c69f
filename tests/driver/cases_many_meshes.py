"""A script that opens one mesh after another."""

import os
import resource

import skerry as sk
from tests.support.cases import case, main


@case("crash", seconds=240)
def a_script_that_opens_many_meshes_in_turn_runs_out_of_descriptors():
    """Each runs a long batch that is new to the script, and none may leave a descriptor open."""
    os.environ["XDG_CACHE_HOME"] = os.path.abspath("cache")
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    for length in range(1, 65):
        with sk.Mesh(1):
            x = sk.zeros(length)
            for _ in range(40):
                x = x + 1
            assert float(x.sum()) == 40 * length


if __name__ == "__main__":
    main()
