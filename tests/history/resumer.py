"""One run of a script that has a name, by `resume=`. Whatever ends it, the nemesis runs it again.

Most runs first change one thing behind the job's values. Every value that is read must be what
NumPy gives for the script and the inputs as they now are.
"""

import contextlib
import functools
import json
import os
import random
import signal
import sys

import numpy as np
import zarr

import skerry as sk
from tests.history import functions, jobs
from tests.history.client import Client
from tests.support.probes import probes_in

SHAPE, TURNS = (900, 700), 12  # too large for a copy on the driver
INPUTS = "saved", "zarr", "table"
INGREDIENTS = *INPUTS, "scalar", "operand", "call", "closure", "shape"


class ScriptError(Exception):
    pass


def field(version):
    """Two versions differ in one element or two, and have one size."""
    data = np.arange(np.prod(SHAPE), dtype=float).reshape(SHAPE) % 1013
    data.flat[version * 104_729 % data.size] += 1
    return data


class Resumer(Client):
    inputs, ingredients = INPUTS, INGREDIENTS
    promise, reuse = "P137", "resumed"  # and the path's name

    def __init__(self, settings):
        super().__init__(settings)
        self.name = settings["role"]
        (place := self.folder / "files" / self.name).mkdir(exist_ok=True)
        self.place, self.plan = place, dict.fromkeys([*self.ingredients, "shape"], 1)
        self.plan |= {"runs": 0, "stale": self.inputs}
        with contextlib.suppress(FileNotFoundError):
            self.plan = json.loads((place / "plan").read_text())

    def keep_plan(self, **changes):
        self.plan |= changes
        (staged_write := self.place / "draft").write_text(json.dumps(self.plan))
        staged_write.replace(self.place / "plan")

    def edit(self):
        """Each ingredient in its turn, with some runs that change nothing."""
        deck = [*self.ingredients, None, None, None]
        rounds, place = divmod(self.plan["runs"], len(deck))
        random.Random(f"{self.settings['world_seed']} {self.name} {rounds}").shuffle(deck)
        changes = {what: self.plan[what] + 1} if (what := deck[place]) else {}
        stale = [x for x in self.inputs if x in (what, *self.plan["stale"])]
        self.keep_plan(runs=self.plan["runs"] + 1, stale=stale, **changes)
        return what or "nothing"

    def write_inputs(self):
        def save():
            with sk.Mesh((1, 3), **self.settings["mesh"]):
                sk.save(sk.asarray(field(plan["saved"])), f"own/{self.name}")

        plan, path = self.plan, self.place / "forcing.zarr"
        if "zarr" in plan["stale"]:
            shape = {"shape": SHAPE, "chunks": (300, 700), "dtype": float}
            zarr.open_array(path, mode="a", **shape)[...] = field(plan["zarr"])
        if "table" in plan["stale"]:
            (probes_in(self.place) / "table").write_text(f"{plan['table']:9}")
        if "saved" not in plan["stale"] or self.call("save_input", save) is not None:
            self.keep_plan(stale=[])

    def step(self, xp, x, turn):
        """Each ingredient comes in at a turn of its own, so the earlier ones can be used again."""
        plan = self.plan
        if turn == 0:
            return xp.reshape(xp.arange(float(np.prod(SHAPE))), SHAPE) % 1009
        if turn == 2:
            x = x + (field(plan["saved"]) if xp is np else sk.load(f"own/{self.name}"))
        elif turn == 3:
            x = x + (field(plan["zarr"]) if xp is np else sk.open_zarr(self.place / "forcing.zarr"))
        elif turn == 4:
            x = x + field(plan["operand"])
        elif turn == 5:
            x = x + plan["scalar"]
        elif turn == 6:
            x = (xp.maximum, xp.minimum)[plan["call"] % 2](x, x[::-1])
        elif turn == 7 and xp is np:
            x = x * plan["table"] + plan["closure"]
        elif turn == 7:
            path, offset = str(probes_in(self.place) / "table"), plan["closure"]
            scale = functools.partial(functions.by_file, path=path)
            x = sk.apply_gufunc(lambda a: scale(a) + offset, "(i)->(i)", x, output_dtypes=float)
        for k in range(4):
            x = (xp.sort(x, axis=0) + xp.roll(x, turn + k, 0) * 3) % 1009
        return x

    def open(self):
        def work():
            self.mesh = sk.Mesh(self.shape, resume=self.name, **self.settings["mesh"])

        self.shape = (shapes := self.settings["shapes"])[self.plan["shape"] % len(shapes)]
        self.call("open", work, shape=self.shape)

    def ask_for_the_name_again(self):
        def work():
            sk.Mesh(self.shape, resume=self.name, **self.settings["mesh"]).close()

        fields = {"may_raise": ["StoreError"], "promise": "P138"}
        self.call("open_twice", work, want=[], **fields)

    def fail(self):
        def work():
            with contextlib.suppress(ScriptError), mesh:
                raise ScriptError

        mesh, self.mesh = self.mesh, None
        self.call("close", work)

    def die(self):
        self.record.add("fault", kind="kill_script", who=self.who, kills=True)
        os.killpg(0, signal.SIGKILL)

    def turns(self, last, changed):
        """False if one raised."""

        def work():
            self.state = self.step(sk, self.state, turn)
            return {"got": jobs.digest(part(self.state).to_numpy())}

        def part(x):
            return x if turn == TURNS else x.sum(axis=0)

        def poll():
            if not self.mesh.stats().bytes_moved:
                self.record.add("path", name=self.reuse)
                self.record.add("path", name=f"{self.reuse}, with a change of {changed}")

        twin = None
        for turn in range(last + 1):
            want = [jobs.digest(part(twin := self.step(np, twin, turn)))]
            fields = {"want": want, "way": f"turn {turn}, {changed} changed"}
            if self.call("resumed_turn", work, promise=self.promise, **fields) is None:
                return False
            if turn == 1 and self.call("stats", poll) is None:  # A sort would have moved some.
                return False
        return True

    def run(self):
        changed = self.edit()
        self.write_inputs()
        if not self.plan["stale"]:
            self.open()
        if not self.mesh:
            return
        ending = self.rng.choice([self.die] * 4 + [self.fail] * 2 + [self.close])
        if not self.turns(TURNS if ending == self.close else self.rng.randint(8, TURNS), changed):
            ending = self.fail
        elif self.rng.random() < 0.1:
            self.ask_for_the_name_again()
        elif self.rng.random() < 0.6:
            self.release()  # which makes a checkpoint at once
        ending()


if __name__ == "__main__":
    Resumer(json.loads(sys.argv.pop())).main()  # A function's key has the script's arguments in it.
