"""A replacement borrows the cores of workers that wait for it."""

import os

import numpy as np

import skerry as sk
from skerry.cluster import local
from tests.driver.recovery.test_blows import ROWS, lose, recovering
from tests.driver.recovery.test_replacements import nothing_by_the_clock as nothing_by_the_clock
from tests.driver.recovery.test_replacements import paths, until


def test_a_successor_has_the_waiting_workers_cores_until_it_has_caught_up(tmp_path, monkeypatch):
    def note_cores():
        from skerry.worker.executor import Executor

        def run(self, batch, real=Executor.run):
            with open(tmp_path / str(os.getpid()), "a") as file:
                file.write(str(self._worker.cores))
            real(self, batch)

        Executor.run = run

    monkeypatch.setattr(local, "usable_cores", lambda: 4)
    data = np.random.default_rng(0).random((4000, 2500))
    with recovering(setup=note_cores) as mesh:
        x = sk.asarray(data, placements=ROWS)
        y = x / (x * x).sum()
        want = float(y.std())
        lose(mesh, 1)
        assert float((y + 0).std()) == want and paths(mesh) == (1, 0)
        until(lambda: not mesh._supervisor.current.coordinator.pending)
        float(y.max())
        cores = (tmp_path / str(mesh.workers[1].pid)).read_text()
        assert cores[0] + cores[-1] == "41"
