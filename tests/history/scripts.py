"""Scripts whose next run uses what the last one left: a function's result, or chunks.

As in `resumer.py`, most runs first change one thing, which nothing that is left may hide.
"""

import contextlib
import json
import sys
import threading
import time

import numpy as np
import zarr

import skerry as sk
from tests.history import jobs
from tests.history.resumer import Resumer

DAYS, MAP = 64, (512, 512)
FUNCTION = """
GAIN = {constant}
def correct(rows, offset={default}):
    return rows * GAIN + offset + {code}
"""


class PureResumer(Resumer):
    inputs, ingredients = (), ("closure", "constant", "code", "default")
    promise, reuse = "P243", "reused a pure function"

    def step(self, xp, x, turn):
        if turn == 1:
            exec(FUNCTION.format(**self.plan), own := {"__name__": "__main__"})
            correct, table = own["correct"], np.full(x.shape[1], float(self.plan["closure"]))
            if xp is np:
                x = correct(x) + table
            else:
                x = sk.apply_gufunc(
                    lambda a: correct(a) + table, "(i)->(i)", x, output_dtypes=float
                )
        return super().step(xp, x, turn if turn < 2 else turn + 6)


class Writer(Resumer):
    """It is killed in the middle of a write, and the next run or the one after finishes that."""

    inputs, ingredients = ("zarr",), ("zarr", "scalar", "closure", "damage")

    def days(self):
        """Two versions differ in one element, of a day that a killed write has finished."""
        data = np.arange(DAYS)[:, None, None] + np.zeros(MAP) + np.arange(MAP[1]) % 7
        data[6, 0, 0] = self.plan["zarr"]
        return data

    def write_inputs(self):
        if self.plan["stale"]:
            shape = {"shape": (DAYS, *MAP), "chunks": (1, *MAP), "dtype": float}
            array = zarr.open_array(self.place / "days.zarr", mode="a", **shape)
            part = slice(None) if array.nchunks_initialized < DAYS else slice(6, 7)
            array[part] = self.days()[part]
            self.keep_plan(stale=[])

    def staged_chunks(self):
        with contextlib.suppress(OSError):
            return {x for x in self.place.glob("**/c/*/0/0") if "/.skerry-" in str(x)}
        return set()

    def damage(self):
        for file in sorted(self.staged_chunks())[::5]:
            data = file.read_bytes()
            file.write_bytes(self.rng.choice([b"", data[:-1] + bytes([data[-1] ^ 1])]))

    def die_midway(self, is_over):
        before = self.staged_chunks()
        while not is_over.wait(0.05):
            if len(self.staged_chunks() - before) > DAYS * 0.6:
                self.die()

    def run(self):
        def shift(rows):
            time.sleep(0.12 * rows.size / np.prod(MAP))
            return rows + offset

        def work():
            x = sk.open_zarr(self.place / "days.zarr", placements=(sk.Shard(0),) * 2) * gain
            x = x.rechunk((1, *MAP)).map_blocks(shift, dtype=float)
            sk.to_zarr(x, path, chunks=(1, *MAP), overwrite=True)
            if self.mesh.stats().bytes_read < 0.9 * x.nbytes:
                self.record.add("path", name="resumed write")

        is_killed = not self.plan.get("was_killed") or self.rng.random() < 0.2
        changed = "nothing" if is_killed else self.edit()
        self.keep_plan(was_killed=is_killed)
        self.write_inputs()
        if changed == "damage":
            self.damage()
        path, gain, offset = self.place / "out.zarr", self.plan["scalar"], self.plan["closure"]
        fields = {"digest": jobs.digest(self.days() * gain + offset), "promise": "P244"}
        self.open()
        if self.mesh:
            self.look_at(path)
            is_over = threading.Event()
            if is_killed:
                threading.Thread(target=self.die_midway, args=[is_over], daemon=True).start()
            done = self.call("zarr", work, path=path.name, way=f"{changed} changed", **fields)
            is_over.set()
            self.look_at(path)
            self.fail() if done is None else self.close()


if __name__ == "__main__":
    kinds = {"pure_resumer": PureResumer, "writer": Writer}
    kinds[(settings := json.loads(sys.argv.pop()))["role"]](settings).main()
