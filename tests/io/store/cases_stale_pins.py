"""A pin that was let go comes back with old disks."""

import shutil
import subprocess
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import chunk_files, noise, store, until
from tests.support.stores import begun


@known_bug
@case("promise")
def version_that_nobody_reads_is_not_called_lost():
    """P50. One disk has kept a pin that was let go, and another goes back to when it had it."""
    with sk.Mesh(6, machines=3, store=begun("saves")):
        sk.save(sk.asarray(noise(1800, 780)), "state")
        held = sk.load("state")
        subprocess.run(["cp", "-a", "saves", "backup"], check=True)
        del held
    with sk.Mesh(6, machines=3, store="saves"):
        sk.save(sk.ones(9), "state")
    until(lambda: not store("repair", "saves")[0] and not any(Path("saves").glob("*/pins/*")))
    counts = [len(chunk_files(f"backup/machine-{k}")) for k in range(3)]
    assert 2 * counts[1] < sum(counts), "that disk has all of the old version"
    if TRIGGER:
        subprocess.run(["cp", "-a", "backup/machine-0/pins", "saves/machine-0"], check=True)
    assert not store("repair", "saves")[0]
    shutil.rmtree("saves/machine-1")
    subprocess.run(["cp", "-a", "backup/machine-1", "saves"], check=True)
    for tool in "ls", "repair":
        assert "LOST" not in (said := store(tool, "saves")[1]), said


if __name__ == "__main__":
    main()
