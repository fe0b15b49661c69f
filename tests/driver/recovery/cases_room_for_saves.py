"""Checkpoints beside saves, in a small store."""

import subprocess

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.drivers import STORE
from tests.support.scenes.mishaps import mounted, script
from tests.support.stores import begun


@known_bug
@case("promise")
def checkpoint_of_a_job_that_died_gives_way_to_a_save():
    """A `resume=` job has died, and its checkpoint takes 31 MiB of 90. A 69 MiB save is refused,
    though the checkpoint could be computed again. The control's job ends well, and leaves none."""
    code = f"""if True:
        import os, skerry as sk
        sk.init_store("disk/saves")
        with sk.Mesh(1, store="disk/saves", resume="job") as mesh:
            x = sk.sort(sk.random.default_rng(0).random((5000, 1000))).persist()
            assert mesh.release()
            if {TRIGGER}:
                os._exit(0)
        """
    with mounted("disk", "-t", "tmpfs", "-o", "size=90m", "tmpfs"):
        subprocess.run([*STORE, "init", "disk/saves"], check=True)
        with script(code) as job:
            assert not job.wait()
        with sk.Mesh(1, store=begun("disk/saves")):
            sk.save(sk.random.default_rng(1).random((9000, 1000)), "result")


if __name__ == "__main__":
    main()
