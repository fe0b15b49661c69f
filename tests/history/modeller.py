"""An analyst who steps a model on, and asks for the faults of `losses.py` on the way."""

import functools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import skerry as sk
from tests.history import functions, jobs
from tests.history.analyst import ROWS, Analyst, by_rows, got

BLOWS = "kill_worker", "kill_host", "kill_twice", "kill_twice", *["doze", "oversleep"] * 2


def turn(xp, x, way):
    """Besides the large moves: a reduction, a scan, a user's function and a `local_map`."""
    if way < 7:
        return jobs.large_move(xp, x, way)
    if way < 9:
        return (x - x.sum(axis=0) if way == 7 else xp.cumsum(x, axis=0)) % 1009
    if xp is np:
        return x + 1 if way == 9 else (x + x.max()) % 1013
    if way == 9:
        return by_rows(functools.partial(functions.slow_step, seconds=0), x)
    return sk.local_map(functions.add_the_peak, x.redistribute(ROWS), placements=ROWS)


class Modeller(Analyst):
    def episodes(self):
        if self.settings["role"] == "modeller":
            own = ["struck_model"] * len(BLOWS) + ["struck_write"] * 2 + ["slow_machine"]
            own += ["struck_save"] * 2
            return [x for x in own if x in self.settings["episodes"]] or own
        return [{"sharer": "shared_replicas", "borrower": "loan"}[self.settings["role"]]]

    def request(self):
        super().request()
        if self.mesh:
            self.let_go()

    def strike(self, kind):
        self.record.add("wish", who=self.who, kind=kind, seed=self.rng.getrandbits(32))

    def begin_model(self, side):
        """False if it could not."""

        def create():
            self.state = sk.asarray(data, placements=ROWS), data

        data = np.tile(self.field(side), 4)[:, :side]
        return self.attempt("create", create) is not None

    def advance(self, promise, step=turn, ways=range(11)):
        """A few steps, and a read of some of the result, or all."""

        def work():
            x = functools.reduce(functools.partial(step, sk), chosen, self.state[0])
            self.state = x, data
            return got(x[::stride])

        chosen, stride = self.rng.choices(ways, k=self.rng.randint(1, 6)), self.draw(1, 7, 7)
        data = functools.reduce(functools.partial(step, np), chosen, self.state[1])
        self.attempt("advance_model", work, want=[jobs.digest(data[::stride])], promise=promise)

    def keep_model(self):
        """A replacement may begin at a save, and may have to finish one."""

        def work():
            sk.save(self.state[0], name)
            loaded = sk.load(name)
            if goes_back:
                self.state = loaded, self.state[1]
            return got(loaded)

        name, goes_back = f"own/{self.who}", self.draw(False, True)
        self.attempt("save_model", work, want=[jobs.digest(self.state[1])], promise="P130")

    def struck_model(self):
        if self.draw(True, False, False):  # The rest have had faults, and so checkpoint often.
            self.close()
            self.open()
        kind, began = self.draw(*BLOWS), time.monotonic()
        seconds = {"doze": 15, "oversleep": 30}.get(kind, 7)
        with self.after(self.rng.uniform(1, 4), kind):
            is_begun = self.begin_model(self.draw(200, 780, 1100))  # The first can be copied.
            while is_begun and self.state and time.monotonic() < began + seconds:
                self.keep_model() if self.rng.random() < 0.15 else self.advance("P130")
                time.sleep(0.05)
        self.state = None

    def struck_save(self):
        self.close()
        self.open()
        if self.begin_model(1200):
            with self.after(0, "kill_saver"):
                time.sleep(0.5)
                self.keep_model()
        self.state = None

    def struck_write(self):
        """The file is then written again, and a worker that wakes must leave that alone."""
        kind, (suffix, mode) = self.draw("oversleep", "kill_host", "kill_twice"), self.any_mode()
        write = self.new_write(file := self.new_file(suffix, 360), mode)
        (asleep := self.folder / f"sleep-on-{self.who}").touch()  # for `losses.oversleep`
        with self.when(self.progress(file, "stored"), lambda: self.strike(kind)):
            self.write(write, harm=kind)
        self.tidy()
        if is_readable := self.poll(file):
            self.write(self.new_write(file, "w" if suffix == "nc" else "region"), is_bait=True)
            self.tidy()
        asleep.unlink()
        if is_readable:
            for _ in range(10 if kind == "oversleep" else 2):
                time.sleep(1)
                self.attempt("wait", lambda: self.mesh.wait())
            self.poll(file)

    def slow_machine(self):
        """No replacement is tried if it would have to repeat a function of the user's."""

        def toil(xp, x, _):
            return (xp.sort(xp.roll(x, 1, 0), axis=1) + x) % 1009

        self.close()
        self.open()
        if self.begin_model(1100):
            workers, give_up = self.workers, time.monotonic() + 26
            self.strike("dawdle")
            while self.state and self.workers == workers and time.monotonic() < give_up:
                self.advance("P134", toil)
        if self.state:
            self.advance("P134", toil)
        self.state = None

    def shared_replicas(self):
        """On one machine, or on several that each have a few ranks."""
        self.close()
        self.settings["mesh"]["machines"] = self.draw(1, 2, 3)
        self.open()
        if self.begin_model(1300):
            end = time.monotonic() + 4
            with self.after(self.rng.uniform(0.5, 2), "kill_sharer"):
                while self.state and time.monotonic() < end:
                    self.advance("P144", jobs.gathering, range(5))
        self.state = None

    def loan(self):
        """One mesh holds a core, and one that needs them all is overdue. This driver's borrows."""

        def reopen():
            self.mesh = sk.Mesh(self.shape, **settings)

        def run_large():
            with sk.Mesh(self.settings["cores"], **settings):
                return time.monotonic()

        def work_until(is_over):
            while self.state and not is_over():
                self.advance("P140", ways=range(10))

        settings = self.settings["mesh"]
        self.close()
        with ThreadPoolExecutor(1) as pool:
            holder, large = sk.Mesh(1, **settings), pool.submit(run_large)
            time.sleep(12)
            self.call("open", reopen, limit=20, promise="P140")
            self.begin_model(780)
            end = time.monotonic() + self.draw(2, 12)
            work_until(lambda: time.monotonic() > end)
            holder.close()
            freed = time.monotonic()
            work_until(large.done)
            waited = None if large.exception() else large.result() - freed
        self.record.add("recalled", who=self.who, waited=waited)
        if self.state:
            self.advance("P140")
            self.record.add("path", name="loan")
        self.state = None


if __name__ == "__main__":
    Modeller(json.loads(sys.argv[1])).main()
