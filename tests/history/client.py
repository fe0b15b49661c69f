"""One driver. It makes random requests through the public API, and records each and its outcome.

It judges nothing: with each value it records the digests that would be right, from NumPy.
"""

import contextlib
import faulthandler
import gc
import importlib
import itertools
import json
import logging
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

import numpy as np
import zarr

import skerry as sk
from tests.history import jobs
from tests.history.record import Record
from tests.support.stores import checking_what_is_kept, kept_by

WIDE = "wide"
DECK = {
    "compute": 20,
    "rounding": 5,
    "update": 12,
    "keep_state": 4,
    "release": 0.5,
    "let_go": 1.5,
    "save": 24,
    "load": 24,
    "save_wide": 3,
    "load_wide": 2,
    "read_held": 5,
    "remove": 1,
    "write_zarr": 4,
    "write_wide": 1,
    "join_persisted": 0.3,
    "reopen": 1,
}


class Client:
    def __init__(self, settings):
        self.settings, self.who, self.folder = settings, settings["who"], Path(settings["folder"])
        self.record, self.rng = Record(self.folder), random.Random(settings["seed"])
        self.calls, self.numbers = itertools.count(), itertools.count(settings["first_number"])
        self.mesh = self.state = self.held = self.error = self.workers = None
        self.is_in_call = self.is_stopping = False
        self.began = math.inf
        self.own_names, self.twins, self.kept = [], [], []
        (handler := logging.Handler()).emit = self.note_warning
        logging.getLogger("skerry").setLevel(logging.INFO)
        logging.getLogger("skerry").addHandler(handler)
        signal.signal(signal.SIGINT, self.on_ctrl_c)
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "is_stopping", True))
        self.noting, self.counted = threading.Lock(), (None, Counter())
        for watch in self.show_stacks, self.watch_for_replacements:
            threading.Thread(target=watch, daemon=True).start()
        if (address := settings["mesh"].get("cluster", "")).startswith("tcp://"):
            settings["mesh"]["cluster"] = importlib.import_module("distributed").Client(address)

    def show_stacks(self):
        """Of a slow call, in the log. `dump_traceback_later` lacks the GIL, and so can crash."""
        while not time.sleep(14):
            if time.monotonic() > self.began + 25:
                print(f"at {time.monotonic():.1f}:", file=sys.stderr, flush=True)
                faulthandler.dump_traceback()

    def note_warning(self, entry):
        """No rule reads the lesser entries, which say why a replacement was given up."""
        event = "log" if entry.levelno >= logging.WARNING else "remark"
        self.record.add(event, who=self.who, text=entry.getMessage()[:600])

    def on_ctrl_c(self, *_):
        """As Python's own handler, but never in the recorder's code."""
        if self.is_in_call:
            self.is_in_call = False
            raise KeyboardInterrupt

    def call(self, op, work, **fields):
        """Records `work`, which returns more fields. Gives them, or None if it raised."""
        common = {"who": self.who, "call": f"{self.who}/{next(self.calls)}"}
        self.record.add("invoke", op=op, **common, **fields)
        self.began = time.monotonic()
        result = self.error = None
        try:
            self.is_in_call = True
            try:
                result = work() or {}
            finally:
                self.is_in_call = False
        except BaseException as error:
            self.error = kinds = [kind.__name__ for kind in type(error).__mro__[:-2]]
            text, trace = str(error)[:1500], traceback.format_exc()[-2500:]
            self.record.add("error", **common, kinds=kinds, text=text, trace=trace)
            result = None
        else:
            self.record.add("ok", **common, **result)
        self.began = math.inf
        self.note_workers()
        self.note_paths()
        return result

    def note_workers(self, only_if_some_stay=False):
        with self.noting:
            workers = [[x.machine, x.pid] for x in mesh.workers] if (mesh := self.mesh) else []
            some_stay = any(x in (self.workers or ()) for x in workers)
            if workers != self.workers and (some_stay or not only_if_some_stay):
                self.workers = workers
                self.record.add("workers", who=self.who, workers=workers)

    def watch_for_replacements(self):
        """They take over in the middle of a call."""
        while self.settings["mesh"].get("on_failure") == "recover" and not time.sleep(0.05):
            self.note_workers(only_if_some_stay=True)

    def note_paths(self):
        counts = getattr(self.mesh, "recovery_counts", Counter())  # An earlier release has none.
        before = self.counted[1] if self.counted[0] is self.mesh else Counter()
        self.counted = self.mesh, counts
        for name in (counts - before).elements():
            self.record.add("path", who=self.who, name=name)

    def placed(self):
        return jobs.Placed(sk, self.rng.random())

    def open(self):
        def work():
            self.mesh = sk.Mesh(self.shape, **self.settings["mesh"])

        self.shape = self.rng.choice(self.settings["shapes"])
        self.call("open", work, shape=self.shape)

    def close(self, interrupt=False):
        def press():
            time.sleep(self.rng.choice([0.0003, 0.003, 0.03, 0.3]) * self.rng.random())
            self.record.add("fault", kind="ctrl_c_in_close", who=self.who, struck=self.is_in_call)
            os.kill(os.getpid(), signal.SIGINT)

        def work():
            if interrupt:
                presser.start()
            mesh.close()

        mesh, presser = self.mesh, threading.Thread(target=press)
        self.mesh = self.state = self.held = None
        self.call("close", work)
        if interrupt:
            presser.join()
            self.call("close", mesh.close, is_second=True)

    def reopen(self):
        self.close(interrupt=self.rng.random() < 0.7)

    def after_error(self):
        """What the documents tell an analyst to do."""
        kinds, self.error = self.error, None
        gc.collect()
        if "KeyboardInterrupt" in kinds:
            self.call("cancel", self.mesh.cancel)
        elif "MeshError" in kinds and (
            self.rng.random() < 0.2 or self.call("recover", self.mesh.recover) is None
        ):
            self.close()

    def compute(self):
        name = self.rng.choices(list(jobs.EXACT), [5, 4, 4, 4, 1, 3])[0]
        job, seed = jobs.EXACT[name], self.rng.getrandbits(32)
        want = jobs.digest(*job(jobs.Plain, np.random.default_rng(seed)))

        def work():
            results = job(jobs.Placed(sk, seed), np.random.default_rng(seed))
            return {"got": jobs.digest(*(x.to_numpy() for x in results))}

        self.call(name, work, seed=seed, want=[want])

    def rounding(self):
        seed = self.rng.randrange(4)
        wants = jobs.rounding(jobs.Plain, np.random.default_rng(seed))

        def work():
            results = jobs.rounding(jobs.Placed(sk, seed), np.random.default_rng(seed))
            gots = [x.to_numpy() for x in results]
            off = np.max([np.max(abs(got / want - 1)) for got, want in zip(gots, wants)])
            return {"bits": jobs.digest(*gots), "off": float(off)}

        self.call("rounding", work, seed=seed, shape=self.shape)

    def update(self):
        """One long-lived array, written in place. A write that raises may count or not."""

        def create():
            self.state = self.placed().put(first)

        def write():
            self.state[row:] += sk.roll(self.state, row, 0)[row:] % 1013

        def written(x):
            x = x.copy()
            x[row:] += np.roll(x, row, 0)[row:] % 1013
            return x

        if self.state is None:
            first = np.random.default_rng(self.rng.getrandbits(32)).integers(0, 999, (700, 500))
            self.twins = [first]
            self.call("create", create)
        elif len(self.twins) < 3 and self.rng.random() < 0.6:
            row = self.rng.randrange(699)
            kept = [] if self.call("update", write, row=row) is not None else self.twins
            self.twins = [*kept, *map(written, self.twins)]
        else:
            want = list(map(jobs.digest, self.twins))
            read = self.call("read", lambda: {"got": jobs.digest(self.state.to_numpy())}, want=want)
            if read and read["got"] in want:
                self.twins = [self.twins[want.index(read["got"])]]

    def keep_state(self):
        """As a long job does: save the state over the version that it came from, or go back."""

        def load():
            loaded.append(sk.load(name, placements=self.placed().placements(2)))

        loaded, name = [], f"state/{self.settings['role']}"
        if self.state is not None and (not self.kept or self.rng.random() < 0.6):
            saved = self.call("save_state", lambda: sk.save(self.state, name), name=name)
            is_saved = saved is not None
            self.kept = self.twins if is_saved else []
        elif self.kept and self.call("load_state", load) is not None:
            self.state, self.twins = loaded[0], self.kept

    def release(self):
        self.call("release", lambda: {"released": self.mesh.release()})

    def let_go(self):
        """Of every array. Whatever faults have cut short must not keep one on a worker."""
        self.state = self.held = None
        gc.collect()
        self.call("let_go", lambda: {"held": self.mesh.stats().held_bytes})

    def pick_name(self, is_new):
        draw = self.rng.random()
        if draw < 0.2 and is_new and len(self.own_names) < 8:
            self.own_names.append(f"cold/{self.who}-{len(self.own_names)}")
            return self.own_names[-1]
        if draw < 0.2 and self.own_names and not is_new:
            return self.rng.choice(self.own_names)
        if (inherited := self.settings["inherited"]) and draw > (0.98 if is_new else 0.8):
            return self.rng.choice(inherited[:4] if is_new else inherited)  # The rest stay old.
        return "hot" if draw < 0.7 else f"warm-{self.rng.randrange(4)}"

    def save(self, name=None):
        name, number, on = name or self.pick_name(is_new=True), next(self.numbers), self.placed()
        arrays = jobs.version(number)
        options = {"copies": 3} if name.startswith(tuple(self.settings["thrice"])) else {}

        def work():
            with self.keeping(want):
                sk.save({key: on.put(x) * 1 for key, x in arrays.items()}, name, **options)

        def with_labels():
            sk.save(jobs.labelled({key: on.put(x) * 1 for key, x in arrays.items()}, number), name)

        if name.startswith(jobs.LABELLED):
            want = jobs.labelled_digest(jobs.labelled(arrays, number))
            self.call("save", with_labels, name=name, number=number, digest=want, promise="P245")
        else:
            want = jobs.digest(*arrays.values())
            self.call("save", work, name=name, number=number, digest=want)

    @contextlib.contextmanager
    def keeping(self, want):
        def is_right(kept):
            return jobs.digest(*(kept[x].to_numpy() for x in sorted(kept))) == want

        with checking_what_is_kept(self.mesh, is_right):
            try:
                yield
            except sk.StoreError as error:
                if kept_by(error):
                    self.record.add("shown", who=self.who)
                raise

    def save_wide(self):
        """It has a name of its own, as a mesh with little memory could not hold it."""

        def work():
            with self.keeping(want):
                sk.save(jobs.wide_version(sk, number), WIDE)

        if "memory_limit" not in self.settings["mesh"]:
            want = jobs.digest(*jobs.wide_version(np, number := next(self.numbers)).values())
            self.call("save", work, name=WIDE, number=number, digest=want)

    def load_wide(self):
        if "memory_limit" not in self.settings["mesh"]:
            self.load(WIDE)

    def load(self, name=None, **fields):
        def work():
            placements = {"field": self.placed().placements(2, may_copy=name != WIDE)}
            try:
                loaded = sk.load(name, placements=None if has_labels else placements)
            except FileNotFoundError:
                return {"number": None}
            self.record.add("shown", who=self.who)
            found, number = time.monotonic(), int(loaded["number"].to_numpy().flat[0])
            if has_labels:
                self.record.add("path", who=self.who, name=f"loaded a {type(loaded).__name__}")
                return {"number": number, "found": found, "got": jobs.labelled_digest(loaded)}
            if keeps:  # and its other arrays are read later
                self.held = loaded, number
                return {"number": number, "found": found}
            got = jobs.digest(*(loaded[key].to_numpy() for key in sorted(loaded)))
            return {"number": number, "found": found, "got": got}

        keeps = name is None and self.held is None
        name = name or self.pick_name(is_new=False)
        has_labels = name.startswith(jobs.LABELLED)
        return self.call("load", work, name=name, **fields)

    def read_held(self):
        if self.held:
            loaded, number = self.held
            self.held = self.held if self.rng.random() < 0.8 else None
            self.call(
                "read_held",
                lambda: {"got": jobs.digest(*(loaded[x].to_numpy() for x in sorted(loaded)))},
                want=[jobs.digest(*jobs.version(number).values())],
            )

    def remove(self):
        def work():
            words = [sys.executable, "-m", "skerry", "store", "rm", *self.settings["store"], name]
            done = subprocess.run(words, capture_output=True, text=True, start_new_session=True)
            return {"status": done.returncode, "output": done.stderr[-600:]}

        name = self.rng.choice(["hot", "warm-0"])
        self.call("remove", work, name=name)

    def look_at(self, path):
        """What another program finds there, or in a staged write that was left for it."""
        for place in path, *sorted(path.glob("skerry-new-*")), *sorted(path.glob("skerry-old-*")):
            try:
                got = jobs.digest(zarr.open_array(place, mode="r")[...])
            except (FileNotFoundError, zarr.errors.NodeTypeValidationError):
                continue
            except Exception as error:
                got = repr(error)
            return self.record.add("file", path=path.name, got=got, is_staged_write=place != path)
        return self.record.add("file", path=path.name, got=None)

    def write_zarr(self):
        path = self.folder / "files" / f"{self.settings['role']}.zarr"
        sheet, chunks = jobs.sheet(next(self.numbers)), self.rng.choice([(40, 50), (70, 200)])
        self.look_at(path)  # a worker that was paused may have written since
        self.call(
            "zarr",
            lambda: sk.to_zarr(self.placed().put(sheet), path, chunks=chunks, overwrite=True),
            path=path.name,
            digest=jobs.digest(sheet),
        )
        self.look_at(path)

    def write_wide(self):
        """From a file of many chunks. With little memory this takes seconds to plan."""

        def work():
            x = sk.open_zarr(path.with_name("archive.zarr"), placements=(sk.Shard(0),) * 2)
            sk.to_zarr(jobs.anomaly(sk, x, way), path, chunks=(8, 20, 70))

        path, way = self.folder / "files" / f"{next(self.numbers)}.zarr", self.rng.randrange(4)
        want = jobs.digest(jobs.anomaly(np, jobs.archive(), way))
        self.call("zarr", work, path=path.name, digest=want, way=way)
        self.look_at(path)
        shutil.rmtree(path, ignore_errors=True)

    def join_persisted(self):
        def work():
            parts = [sk.open_zarr(folder / name).persist() for name in "ab"]
            shutil.rmtree(folder)
            return {"got": jobs.digest(sk.concat(parts).to_numpy())}

        folder = self.folder / "files" / f"parts-{next(self.numbers)}"
        for k, name in enumerate("ab"):
            zarr.create_array(folder / name, data=jobs.sheet(k), chunks=(60, 100))
        want = jobs.digest(np.concatenate([jobs.sheet(0), jobs.sheet(1)]))
        self.call("join_persisted", work, want=[want])
        shutil.rmtree(folder, ignore_errors=True)

    def request(self):
        getattr(self, self.rng.choices(list(DECK), list(DECK.values()))[0])()

    def run(self):
        while not self.is_stopping:
            if not self.mesh:
                self.open()
            else:
                self.request()
                while self.error and self.mesh:
                    self.after_error()
            time.sleep(self.rng.choice([0, 0, 0.02, 0.2]) + (self.mesh is None))
        if self.mesh:
            self.close()

    def audit(self, names, without):
        """Loads every name. A refusal is asked about again for a minute, and each is recorded."""
        give_up = time.monotonic() + 60
        while names:
            is_last = time.monotonic() > give_up
            if not self.mesh:
                self.open()
            if self.mesh and self.load(names[0], without=without, is_last=is_last):
                names = names[1:]
            elif is_last:
                names = names[1:] if self.mesh else []
            else:
                if self.mesh:
                    self.after_error()
                time.sleep(2)
        if self.mesh:
            self.close()

    def probe(self, names, saves):
        """A job that the nemesis starts at a chosen moment. It loads, and then it saves."""
        self.open()
        if self.mesh:
            for name in names:
                self.load(name)
            for name in saves:
                self.save(name)
            self.close()

    def main(self):
        if "audit" in self.settings:
            self.audit(**self.settings["audit"])
        elif "probe" in self.settings:
            self.probe(self.settings["probe"], self.settings.get("saves", [None]))
        else:
            self.run()
        self.record.add("done", who=self.who, library=sk.__file__)


if __name__ == "__main__":
    Client(json.loads(sys.argv[1])).main()
