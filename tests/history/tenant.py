"""Modellers whose meshes grow, shrink, are warned, and lose several machines at once."""

import json
import sys
import time

import numpy as np

import skerry as sk
from tests.history import jobs
from tests.history.analyst import ROWS, got
from tests.history.modeller import Modeller
from tests.history.world import NODES_WANTED, until

MOVES = range(9)  # the ways of `turn` that apply no function
EPISODES = {
    "tenant": ["scaled_model", "small_start", "warned_model", "two_nodes_lost"],
    "purist": ["pure_model", "pure_model", "hosts_lost_together", "starved_model"],
}


class Tenant(Modeller):
    def episodes(self):
        own = EPISODES[self.settings["role"]]
        return [x for x in own if x in self.settings["episodes"]] or own

    def request(self):
        with self.away():  # An earlier driver may have been killed while its nodes were off.
            until(lambda: not (self.folder / NODES_WANTED).exists(), 180)
        super().request()

    def begin_anew(self, side=780):
        """On a new mesh, which has had no faults. False if it could not."""
        self.close()
        self.open()
        return self.begin_model(side)

    def work_until(self, is_over, seconds, promise, ways=MOVES):
        """It ends with sums that round, whose bits must be those of every mesh of this shape."""
        give_up = time.monotonic() + seconds
        while self.state and not is_over() and time.monotonic() < give_up:
            self.advance(promise, ways=ways)
        if self.state:
            self.advance(promise, ways=ways)
        if self.mesh:
            self.rounding()
            self.tidy()

    def machines(self):
        return len({name for name, _ in self.workers})

    def spread_out(self):
        """A mesh of six workers needs three nodes for that."""
        self.work_until(lambda: self.machines() > 2 or self.is_stopping, 60, "P239")
        if self.machines() > 2:
            self.record.add("path", who=self.who, name="spread out")

    def scale(self, cores):
        least = self.settings["mesh"]["min_cores"]
        done = self.attempt(
            "scale", lambda: {"cores": self.mesh.scale(cores)}, wanted=cores, least=least
        )
        self.work_until(bool, 1, "P241")
        return done and done["cores"]

    def scaled_model(self):
        if self.begin_anew():
            self.advance("P241")
            if self.scale(fewer := self.draw(3, 4)) == fewer:
                self.record.add("path", who=self.who, name="shrank")
                if self.scale(6) == 6:
                    self.record.add("path", who=self.who, name="grew")
        self.state = None

    def small_start(self):
        """Another mesh has half of the cluster, and then closes."""

        def hold():
            held.append(sk.Mesh(4, cluster=settings["cluster"], queue_timeout=90, lease=None))

        def start():
            self.mesh = sk.Mesh(self.shape, **settings)

        held, settings = [], self.settings["mesh"]
        self.close()
        if self.call("hold", hold) is not None:
            self.call("open", start, limit=60, promise="P241")
            if self.mesh and self.begin_model(1100):
                self.work_until(bool, 2, "P241")
                self.record.add("path", who=self.who, name="started small")
            self.call("stop_holding", held[0].close)
        self.tidy()
        if self.state:
            self.spread_out()
        self.state = None

    def outlast(self, kind, promise):
        """It works on until the nodes are back."""
        if self.begin_anew():
            self.advance(promise, ways=MOVES)
            (wanted := self.folder / NODES_WANTED).touch()
            self.strike(kind)
            self.work_until(lambda: not wanted.exists(), 150, promise)
            if self.state and self.machines() < 3:
                self.spread_out()
        self.state = None

    def warned_model(self):
        self.outlast("give_notice", "P240")

    def two_nodes_lost(self):
        self.outlast("lose_nodes", "P242")

    def hosts_lost_together(self):
        if self.begin_anew():
            with self.after(self.rng.uniform(1, 3), "kill_hosts"):
                self.work_until(bool, 6, "P242", range(10))
        self.state = None

    def pure_model(self):
        """A replacement must repeat functions whose results have gone."""
        if self.begin_anew():
            for _ in range(3):
                self.advance("P243", ways=[9])
                self.advance("P243", ways=[1, 7])
            self.strike("kill_host")
            self.work_until(bool, 4, "P243", [1, 7, 9])
            if self.mesh and self.mesh.recovery_counts["successors"]:
                self.record.add("path", who=self.who, name="repeated a pure function")
        self.state = None

    def starved_model(self):
        """Each of two workers holds 150 MiB, in many arrays, and is killed three times."""

        def make(xp, k):
            x = xp.reshape(xp.arange(1600.0 * 1024), (-1, 1024))
            return (x if xp is np else x.redistribute(ROWS)) % (1000 + k)

        def start():
            self.mesh = sk.Mesh(self.shape, **self.settings["mesh"] | {"machines": 1})

        def read():
            self.mesh.wait()
            totals = got(*(x.sum(axis=0) for x in arrays))
            return totals | {"held": self.mesh.stats().held_bytes, "most": self.mesh.memory_limit}

        self.close()
        arrays, self.shape, began = [], [1, 2], time.monotonic()
        with self.away():
            want = [jobs.digest(*(make(np, k).sum(axis=0) for k in range(24)))]
        self.call("open", start, shape=self.shape)
        if self.attempt("create", lambda: arrays.extend(make(sk, k) for k in range(24))) is None:
            return self.close() if self.mesh else None
        mesh = self.mesh
        for kills in range(4):
            if kills:
                self.lose_a_worker()
            if self.mesh is mesh:
                self.attempt("starved", read, want=want, promise="P249", began=began)
        arrays.clear()
        self.close()
        return self.open()


if __name__ == "__main__":
    Tenant(json.loads(sys.argv[1])).main()
