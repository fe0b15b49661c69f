"""A second machine is lost with its disk, long before the store's own repair would begin."""

from pathlib import Path

import numpy as np
import psutil

import skerry as sk
from tests.driver.recovery.test_blows import lose
from tests.support.cases import case, main
from tests.support.faults import paused
from tests.support.scenes.stores import Servers, comes, noise


def chunks_on(disk):
    return {path.relative_to(disk) for path in Path(disk).rglob("c.*")}


@case("promise", seconds=240)
def job_outlives_the_loss_of_both_first_copies_of_its_input():
    data = noise(2400, 2000)
    with Servers("abcde", repair_after=3600) as servers:
        servers.begin()
        with sk.Mesh(6, store=servers.url, on_failure="recover") as mesh:
            sk.save(sk.asarray(data), "inputs")
            x = sk.load("inputs") + 1
            mesh.wait()
            first = max("abcde", key=lambda disk: len(chunks_on(disk)))
            shared = {k: chunks_on(k) & chunks_on(first) for k in "abcde" if k != first}
            second = max(shared, key=lambda disk: len(shared[disk]))
            assert shared[second]
            for disk in first, second:
                servers.stop(disk)
                lose(mesh, 0)
                np.testing.assert_array_equal(x.to_numpy(), data + 1)
                comes(lambda: mesh.recovery_counts["repairs"])
            assert mesh.recoveries == 2 and mesh.recovery_counts["repairs"]
            servers.start(first, second)  # The mesh needs a quorum to remove its pins.


@case("promise", seconds=240)
def inputs_are_repaired_while_the_job_waits_for_a_silent_machine():
    data = noise(2400, 2000)
    with Servers("abcde", repair_after=3600) as servers:
        servers.begin()
        options = {"machines": 3, "deadline": 120, "on_failure": "recover"}
        with sk.Mesh(3, store=servers.url, **options) as mesh:
            sk.save(sk.asarray(data), "inputs")
            x = sk.load("inputs") + 1
            mesh.wait()
            lost = max("abcde", key=lambda disk: len(chunks_on(disk)))
            servers.stop(lost)
            with paused([worker := psutil.Process(mesh.workers[1].pid), worker.parent()]):
                comes(lambda: mesh.recovery_counts["repairs"])
            left = [chunks_on(disk) for disk in "abcde" if disk != lost]
            copies = {x: sum(x in own for own in left) for x in chunks_on(lost)}
            assert set(copies.values()) == {2}, (copies, mesh.recovery_counts)
            np.testing.assert_array_equal(x.to_numpy(), data + 1)
            assert not mesh.recoveries and mesh.recovery_counts["early repairs"]
            servers.start(lost)


if __name__ == "__main__":
    main()
