"""Which save a name leads to, after the store has been copied or the name removed."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import xarray as xr

import skerry as sk
from tests.support.cases import case, main
from tests.support.probes import go_among_probes
from tests.support.stores import begun, kept_by

REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


def store(name="saves"):
    return begun(f"file://{os.path.abspath(name)}")


@case("wrong", seconds=60)
def a_copied_store_does_not_show_its_old_version_for_ever():
    """In a store whose links a copy has made folders, `<store>/<name>` follows the next save."""
    with sk.Mesh(2, store=store("scratch")):
        sk.save({"t": sk.zeros(8)}, "state")
    shutil.copytree("scratch", "project")
    with sk.Mesh(2, store=store("project")):
        try:
            sk.save({"t": sk.ones(8)}, "state")
        except REFUSALS:
            return
    found = xr.open_zarr("project/state", consolidated=False, chunks=None).t.values
    assert (found == 1).all(), f"xarray finds {found}"


@case("lost", seconds=90)
def the_later_of_two_waiting_saves_wins_though_the_name_was_removed_between():
    """The earlier one used to take a new stamp."""
    go_among_probes()
    folder = Path.cwd()

    def save(value):
        def slow(block):
            while block.size and block.flat[0] == value and not (folder / f"{value}.go").exists():
                (folder / f"{value}.reached").touch()
            return block

        with sk.Mesh(2, store=store()) as mesh:
            x = sk.full((1000, 1000), value, device=mesh)
            x = sk.apply_gufunc(slow, "(i)->(i)", x, output_dtypes=float)
            diagnostic = x.max(axis=1)  # noqa: F841
            sk.save(x, "result")

    with sk.Mesh(1, store=store()) as mesh, ThreadPoolExecutor() as threads:
        sk.save(sk.zeros((2, 2)), "result")
        saves = {}
        for value in 1.5, 2.5:
            saves[value] = threads.submit(save, value)
            while not (os.path.exists(f"{value}.reached") or saves[value].done()):
                time.sleep(0.05)
            time.sleep(3)
            if value == 1.5:
                command = [Path(sys.executable).with_name("skerry"), "store", "rm", store()]
                subprocess.run([*command, "result"], input=b"y\n", check=False)
        for value, saving in saves.items():
            Path(f"{value}.go").touch()
            refusal = saving.exception()
        assert not saves[1.5].exception()
        name = kept_by(refusal) if refusal else "result"  # Its mesh has not seen the other.
        assert float(sk.load(name, device=mesh)[0, 0]) == 2.5, "the earlier save has won"


if __name__ == "__main__":
    main()
