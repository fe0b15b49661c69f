"""A driver whose requests are those behind bugs that were once missed.

Each *episode* is a few calls, often with a fault of its own at a chosen moment. They are played in
shuffled rounds, so a short run has them all. The usual faults go on meanwhile. Besides what
`client.py` records, a call may have these fields, which are all fixed before it is made:

- `promise`: the one that a wrong value, or a call that is too slow, would break.
- `may_raise`: the errors that are honest answers to it.
- `advice`: what such an error must name.
- `limit`: the seconds within which it must end.
"""

import collections
import contextlib
import functools
import importlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from unittest import mock

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.history import functions, jobs, writes
from tests.history.client import Client
from tests.history.world import SKERRY, family, send, until
from tests.support.probes import probes_in
from tests.support.processes import wait_for_end

ROWS = sk.Shard(0), sk.Shard(0)
LONG = 360  # rows in a file whose writing lasts long enough for a fault to strike it
MODES = {
    "zarr": ("w", "overwrite", "add", "r+", "region", "append", "flip"),
    "nc": ("w", "add", "r+"),
}
# Two writes in place to the same chunks are left out, as nothing is promised of them.
PAIRS = [("zarr", mode, mode) for mode in ("w", "overwrite", "add", "region", "append")]
PAIRS += [("zarr", "append", "w"), ("zarr", "w", "append"), ("zarr", "region", "w")]
PAIRS += [("nc", "add", "add"), ("nc", "w", "w"), ("nc", "add", "w")]
# xarray and HDF5 have refusals of their own for a file that another program is changing.
CONTESTED = ["StoreError", "OSError", "ValueError", "KeyError"]
REFUSED = ["PlanError", "StoreError", "ValueError", "TypeError"]
EXPLAINED = """
import sys
sys.path.append({!r})
from tests.history import writes
writes.perform({})
"""
CALIBRATION = "GAIN = {}\ndef correct(rows):\n    return rows * GAIN + {}\n"
TIDES = "DATUM = 0.0\ndef height(rows):\n    return rows - DATUM\n"
EPISODES = {}


class TimeIsUp(TimeoutError):
    """What the usual handler of a time limit raises."""


def episode(times=1, *, recovers=None):
    """It is played so many times in a round, by drivers that recover, that do not, or by both.

    With no times, it is played only if it is asked for by name.
    """

    def register(function):
        EPISODES[function.__name__] = times, recovers
        return function

    return register


def by_rows(function, x, **options):
    return sk.apply_gufunc(function, "(i)->(i)", x, output_dtypes=float, **options)


def got(*arrays):
    return {"got": jobs.digest(*(x.to_numpy() for x in arrays))}


def listing(folder):
    """The files that have data in them, in a form that changes when one is replaced."""
    found = set()
    for parent, _, names in os.walk(folder):
        for name in set(names) - {"began", "go", "zarr.json"}:
            with contextlib.suppress(OSError):
                found.add((parent, name, os.stat(f"{parent}/{name}").st_mtime_ns))
    return found


def objects(url):
    """The same in a bucket, which is not asked so often that it does nothing else."""
    time.sleep(0.1)
    found = writes.objects_beside(url).items()
    return {(name, x["e_tag"]) for name, x in found if "/c/" in name or "/chunks/" in name}


class Guest:
    """The second script of `writes.py`. Faults that are meant for this driver do not reach it."""

    def __init__(self):
        words = sys.executable, "-m", "tests.history.writes"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen(words, start_new_session=True, **pipes)
        self.receive()

    def ask(self, write):
        self.began = time.monotonic()
        print(json.dumps(write), file=self.process.stdin, flush=True)

    def has_answered(self, seconds=0):
        return bool(select.select([self.process.stdout], [], [], seconds)[0])

    def receive(self):
        if not self.has_answered(180):
            self.kill()
            return {"outcome": "hung", "kinds": [], "began": self.began, "end": time.monotonic()}
        if line := self.process.stdout.readline():
            return json.loads(line)
        return {"outcome": "died", "kinds": [], "began": self.began, "end": time.monotonic()}

    def kill(self):
        processes = family(self.process.pid)
        self.process.kill()
        self.process.wait()
        wait_for_end(processes[1:], 30)


class Analyst(Client):
    def __init__(self, settings):
        super().__init__(settings)
        self.recovers = settings["mesh"]["on_failure"] == "recover"
        self.guest, self.piles = None, collections.defaultdict(list)
        signal.signal(signal.SIGALRM, self.on_alarm)

    def on_alarm(self, *_):
        if self.is_in_call:
            self.is_in_call = False
            raise TimeIsUp

    def draw(self, *choices):
        """Each of the choices comes once before any comes again."""
        if not (pile := self.piles[choices]):
            pile += self.rng.sample(choices, len(choices))
        return pile.pop()

    def episodes(self):
        return [
            name
            for name, (times, recovers) in EPISODES.items()
            if recovers in (None, self.recovers) and name in (self.settings["episodes"] or EPISODES)
            for _ in range(times or name in self.settings["episodes"])
        ]

    def request(self):
        name = self.draw(*self.episodes() or ["compute"])
        with contextlib.suppress(FileNotFoundError):
            (self.folder / "pause-wanted").unlink()
            name = "write_on_a_machine_that_sleeps"
        self.record.add("episode", who=self.who, name=name)
        self.place = self.folder / "files" / f"episode-{next(self.numbers)}"
        self.place.mkdir()
        getattr(self, name)()
        shutil.rmtree(self.place, ignore_errors=True)

    def attempt(self, op, work, **fields):
        """A call, and then whatever it takes to have a mesh again."""
        result = self.call(op, work, **fields) if self.mesh else None
        self.tidy()
        return result

    def tidy(self):
        while self.error and self.mesh:
            self.after_error()
        if not self.mesh:
            self.open()

    @contextlib.contextmanager
    def away(self):
        """Time in which this driver asks nothing of its mesh, and so cannot be told anything."""
        began = time.monotonic()
        yield
        self.record.add("away", who=self.who, began=began)

    def strike(self, kind):
        """Only the nemesis knows a cluster's process numbers, so it is asked to harm a worker."""
        if kind.endswith("_worker"):
            self.record.add("wish", who=self.who, kind=kind)
        else:
            self.record.add("fault", kind=kind, who=self.who, struck=self.is_in_call)
            os.kill(os.getpid(), signal.SIGINT if kind == "ctrl_c" else signal.SIGALRM)

    @contextlib.contextmanager
    def when(self, is_time, act):
        """Acts from another thread, if the time comes within this block."""

        def watch():
            while not is_over.wait(0.005):
                if is_time():
                    return act()

        is_over, watcher = threading.Event(), threading.Thread(target=watch)
        watcher.start()
        try:
            yield
        finally:
            is_over.set()
            watcher.join()

    def after(self, seconds, kind):
        moment = time.monotonic() + seconds
        return self.when(lambda: time.monotonic() > moment, lambda: self.strike(kind))

    def lose_a_worker(self):
        self.strike("kill_worker")
        time.sleep(0.5)
        self.attempt("wait", lambda: self.mesh.wait())

    # Files

    def new_file(self, suffix, rows=48):
        """It gives the fields that all writes to the file share. A long one has many chunks."""
        chunk = 4 if rows < LONG else 1
        file = {"path": str(self.place / f"ocean.{suffix}"), "rows": rows, "chunk": chunk}
        if suffix == "zarr" and (bucket := self.settings["bucket"]):  # Its chunks take far longer.
            file |= {"path": f"{bucket}/{self.place.name}/ocean.zarr", "rows": min(rows, 48)}
        self.write_plainly(self.new_write(file, "create"))
        return file

    def new_write(self, file, mode, half=1):
        write = file | {"mode": mode, "number": next(self.numbers), "start": 0}
        if mode == "region":
            write |= {"rows": file["rows"] // 2, "start": half * file["rows"] // 2}
        return write

    def gate(self, seconds):
        paths = {name: str(probes_in(self.place) / name) for name in ("began", "go")}
        return paths | {"until": time.monotonic() + seconds}

    def is_at_the_gate(self):
        """A second has passed since the first worker reached it, so the others have too."""
        began = probes_in(self.place) / "began"
        return began.exists() and time.time() > began.stat().st_mtime + 1

    def progress(self, file, stage):
        """A test of whether a write has stored some new data, or has taken some old data away."""

        def now():
            return objects(file["path"]) if "://" in file["path"] else listing(self.place)

        with self.away():
            before, enough = now(), 1 if file["path"].endswith(".nc") else 4
        if stage == "stored":
            return lambda: len(now() - before) >= enough
        return lambda: len(before - now()) >= enough

    def write(self, write, **fields):
        def work():
            writes.perform(write)

        return self.call("write", work, **write, **fields) if self.mesh else None

    def write_plainly(self, write):
        """With NumPy's arrays, as any other program would."""
        began = time.monotonic()
        with self.away():
            if write["mode"] == "create":
                writes.create(write["path"], write["number"], write["rows"], write["chunk"])
            else:
                data = writes.values(write["number"], write["rows"])
                store = writes.store_at(write["path"])
                zarr.open_array(store, path="sst", mode="r+")[write["start"] :] = data
        self.note_guest(write, {"began": began, "end": time.monotonic(), "outcome": "ok"})

    def note_guest(self, write, answer, **fields):
        self.record.add("guest", who=self.who, **{"kinds": []} | write | answer | fields)

    def poll(self, file):
        with self.away():
            began, seen = time.monotonic(), writes.poll(file["path"])
        self.record.add("look", who=self.who, path=file["path"], began=began, **seen)
        return "sst" in seen["found"]

    def any_mode(self):
        return self.draw(*((suffix, mode) for suffix in MODES for mode in MODES[suffix]))

    def live_guest(self):
        if not self.guest or self.guest.process.poll() is not None:
            with self.away():
                self.guest = Guest()
        return self.guest

    @episode(6)
    def dry_write(self):
        """A write is sized, and then made."""

        def work():
            if dry == "explain":
                sk.explain(writes.perform, write, network="://" in write["path"], show=False)
            elif dry == "command":
                (script := self.place / "job.py").write_text(EXPLAINED.format(os.getcwd(), write))
                words = *SKERRY, "explain", script, "--mesh=2x2"
                words += ("--network",) * ("://" in write["path"])
                done = subprocess.run(words, capture_output=True, text=True, start_new_session=True)
                return {"status": done.returncode, "output": done.stderr}
            else:
                with sk.Mesh((4, 4), dry_run=True, sandbox=False):
                    writes.perform(write)

        (suffix, mode), dry = self.any_mode(), self.draw("explain", "dry_run", "command")
        write = self.new_write(file := self.new_file(suffix), mode)
        habits = ["plain", "plain", "delays"] + ["many"] * (suffix == "nc")
        write["habit"] = self.draw(*habits + ["clears"] * 2 * (mode == "w"))
        with self.away():
            self.call("write", work, **write, dry=dry, may_raise=REFUSED)
        self.tidy()
        if self.poll(file):
            self.write(self.new_write(file, mode))
            self.poll(file)

    @episode(6)
    def harmed_write(self):
        """A write meets a fault. Other values are then written, and must stay."""
        suffix, mode = self.any_mode()
        kind = self.draw("kill_worker", "terminate_worker", "ctrl_c", "alarm")
        stage = self.draw("computing", "stored", "replaced")
        write = self.new_write(
            file := self.new_file(suffix, 48 if stage == "computing" else LONG), mode
        )
        if suffix == "nc":
            write["habit"] = self.draw("plain", "plain", "many")
        if stage == "computing":
            write["gate"], is_time = self.gate(4), self.is_at_the_gate
        else:
            is_time = self.progress(file, stage)
        with self.when(is_time, lambda: self.strike(kind)):
            self.write(write, harm=kind, stage=stage)
        if suffix == "zarr" and mode in ("r+", "region") and kind in ("ctrl_c", "alarm"):
            self.write_plainly(self.new_write(file, "region"))
        self.tidy()
        self.attempt("wait", lambda: {"sum": float(sk.ones(9).sum())})
        if self.poll(file):
            self.write(self.new_write(file, "w" if suffix == "nc" else self.draw("w", "region")))
            self.poll(file)

    def template(self, write):
        """With `compute=False`. It gives what would write the rest, if the mesh is still there."""

        def work():
            delayed.append(writes.perform(write | {"part": "template"}))

        delayed, mesh = [], self.mesh
        self.attempt("write", work, **write, part="template")
        return delayed[0] if self.poll(write) and delayed and self.mesh is mesh else None

    def fill(self, delayed, write, **fields):
        def work():
            delayed.compute()

        self.attempt("write", work, **write, part="filling", **fields)

    @episode(4)
    def delayed_write(self):
        """The template is looked at, and then filled, mostly under a fault."""
        suffix, mode = self.any_mode()
        kind = self.draw(None, None, "kill_worker", "terminate_worker", "ctrl_c", "alarm")
        stage = self.draw("computing", "stored") if kind else None
        write = self.new_write(
            file := self.new_file(suffix, LONG if stage == "stored" else 48),
            "w" if mode == "overwrite" else mode,  # Only xarray's writers can be delayed.
        )
        if stage == "computing":
            write["gate"] = self.gate(5)
        if (delayed := self.template(write)) is not None:
            is_time = self.progress(file, stage) if stage == "stored" else self.is_at_the_gate
            with self.when(is_time, lambda: self.strike(kind)):
                self.fill(delayed, write, harm=kind or "no fault")
            if suffix == "zarr" and mode in ("r+", "region") and kind in ("ctrl_c", "alarm"):
                self.write_plainly(self.new_write(file, "region"))  # These values must stay.
                self.attempt("wait", lambda: {"sum": float(sk.ones(9).sum())})
            self.poll(file)

    @episode(2)
    def template_and_a_second_writer(self):
        """Two programs fill a half each, or the other replaces the template before it is filled."""
        suffix, mode = self.draw(("zarr", "region"), ("zarr", "w"), ("nc", "w"))
        guest, file = self.live_guest(), self.new_file(suffix)
        if (delayed := self.template(write := self.new_write(file, "w"))) is not None:
            guest.ask(other := self.new_write(file, mode))
            if mode == "region":
                self.write(self.new_write(file, mode, half=0))
                self.tidy()
            with self.away():
                answer = guest.receive()
            self.note_guest(other, answer, may_raise=CONTESTED * (mode == "w"))
            if mode == "w" and answer["outcome"] == "ok" and self.poll(file):
                self.fill(delayed, write, is_replaced=True, may_raise=CONTESTED)
            self.poll(file)

    @episode(5)
    def two_writers(self):
        """The second write begins with the first, or while the first is still computing."""
        suffix, *modes = self.draw(*PAIRS)
        guest, file = self.live_guest(), self.new_file(suffix)
        first, second = (self.new_write(file, mode, half) for half, mode in enumerate(modes))
        if self.draw("within", "within", "together") == "within":
            first["gate"] = self.gate(8)
            second["after"] = first["gate"]["began"]
        own, other = self.rng.sample([first, second], 2)
        guest.ask(other)
        with self.away():
            writes.wait_for_turn(own)
        self.write(own, may_raise=CONTESTED)
        (probes_in(self.place) / "go").touch()
        self.tidy()
        with self.away():
            self.note_guest(other, guest.receive(), may_raise=CONTESTED)
        self.poll(file)

    @episode(2)
    def writer_that_stops(self):
        """Another script is killed as it writes, or is suspended until this one has written."""
        suffix, *modes = self.draw(*PAIRS)
        guest, file = self.live_guest(), self.new_file(suffix, LONG)
        other, own = (self.new_write(file, mode, half) for half, mode in enumerate(modes))
        is_time = self.progress(file, self.draw("replaced", "stored"))
        seconds = self.draw(None, None, 0, 0, 35)  # A claim on the file may lapse in the longest.
        with self.away():
            guest.ask(other)
            processes = family(guest.process.pid)
            until(lambda: is_time() or guest.has_answered(), 60)
            kind = "kill_writer" if seconds is None else "suspend_writer"
            self.record.add("fault", kind=kind, struck=not guest.has_answered())
            if seconds is None:
                guest.kill()
                self.note_guest(other, guest.receive(), is_killed=True)
                self.poll(file)
            else:
                send(processes, signal.SIGSTOP)
                time.sleep(seconds)
        with self.after(60, "alarm"):  # It may wait for as long as the other is suspended.
            self.write(own, may_raise=CONTESTED)
        self.tidy()
        if seconds is not None:
            with self.away():
                send(processes[::-1], signal.SIGCONT)
                self.note_guest(other, guest.receive(), may_raise=[*CONTESTED, "MeshError"])
                if seconds:  # Its mesh may have failed.
                    guest.kill()
        self.poll(file)

    def write_on_a_machine_that_sleeps(self):
        """The nemesis asks for this. It pauses a machine in the first write, until the second."""
        mode, file = self.draw("r+", "region", "overwrite", "w"), self.new_file("zarr", rows=1500)
        with self.when(self.progress(file, "stored"), (self.folder / "pause-now").touch):
            self.write(self.new_write(file, mode, half=0), is_bait=True)
        self.tidy()
        if self.poll(file):
            self.write(self.new_write(file, mode if mode != "region" else "r+"))
            self.tidy()
            self.poll(file)
        with self.away():
            (asleep := self.folder / "wake-wanted").touch()
            until(lambda: not asleep.exists(), 60)
            time.sleep(4)
        self.poll(file)

    # Dry runs beside real saves

    def save_own(self, name, make, **fields):
        return self.attempt("save_own", lambda: sk.save({"t": make()}, name), **fields) is not None

    def load_own(self, name, *allowed, **fields):
        want = [jobs.digest(np.full(8, float(value))) for value in allowed]
        self.attempt("load_own", lambda: got(sk.load(name)["t"]), want=want, **fields)

    @episode(2)
    def dry_save(self):
        def step(state):
            state["t"] += 1
            sk.save(state, name)

        def work():
            x = sk.zeros(8)
            if way == "block":
                with sk.Mesh((4, 4), dry_run=True, sandbox=False):
                    step({"t": x + 1})
            else:
                kind = dict if way == "dict" else collections.OrderedDict
                sk.explain(step, kind(t=x), show=False)

        name, way = f"own/{self.who}", self.draw("dict", "subclass", "block")
        if self.save_own(name, lambda: sk.full(8, 7.0)):
            with self.away():
                self.call("dry_save", work, way=way, may_raise=[*REFUSED, "MeshError"])
            self.tidy()
            self.load_own(name, 7, promise="P42", way=way)

    @episode()
    def save_after_explaining(self):
        """The job keeps its input in a cache, where `explain` may leave a stand-in."""

        def work():
            sk.explain(lambda: cached() + 1, show=False)

        name, cached = f"own/{self.who}", functools.cache(lambda: sk.full(8, 1.0))
        if self.save_own(name, lambda: sk.full(8, 7.0)):
            self.attempt("explain", work)
            is_saved = self.save_own(name, lambda: cached() + 1, may_raise=[*REFUSED, "MeshError"])
            self.load_own(name, *[2] if is_saved else [2, 7], promise="P4", way="explained first")

    @episode()
    def save_beside_a_dry_run(self):
        """Another thread is sizing a job."""

        def size():
            with sk.Mesh((4, 4), dry_run=True, sandbox=False):
                is_sizing.set()
                is_over.wait()

        name, is_sizing, is_over = f"own/{self.who}", threading.Event(), threading.Event()
        if self.save_own(name, lambda: sk.full(8, 7.0)):
            (sizer := threading.Thread(target=size, daemon=True)).start()
            is_sizing.wait(30)
            is_saved = self.save_own(name, lambda: sk.full(8, 2.0), may_raise=REFUSED)
            is_over.set()
            sizer.join()
            self.load_own(name, *[2] if is_saved else [2, 7], promise="P4", way="other thread")

    # Users' functions

    def field(self, rows=240):
        return np.random.default_rng(self.rng.getrandbits(32)).integers(0, 999, (rows, 500)) * 1.0

    @episode(2)
    def function_that_catches_everything(self):
        def work():
            return got(by_rows(linger, sk.asarray(data).redistribute(ROWS)))

        data, linger = self.field(), functools.partial(functions.linger, **self.gate(4))
        kind = self.draw("terminate_worker", "terminate_worker", "kill_worker", "ctrl_c")
        with self.when(self.is_at_the_gate, lambda: self.strike(kind)):
            self.call("catch_all", work, want=[jobs.digest(data)], promise="P8", harm=kind)

    @episode()
    def loop_with_two_results(self):
        def work():
            x = sk.zeros((40, 40))
            for _ in range(turns):
                u, v = sk.apply_gufunc(
                    functions.two_results, "(i)->(i),(i)", x, output_dtypes=[float] * 2
                )
                x = u + v
            return got(x)

        turns = self.rng.randrange(150, 300)
        self.call("two_results", work, want=[jobs.digest(np.full((40, 40), 2.0 * turns))])

    @episode()
    def two_results_and_a_lost_worker(self):
        def work():
            x, split = sk.asarray(data).redistribute(ROWS), functions.peak_and_anomaly
            results.extend(sk.apply_gufunc(split, "(i)->(),(i)", x, output_dtypes=[float] * 2))
            sk.save(results[self.draw(0, 1)], f"own/{self.who}-result")
            return got(*results)

        data, results = self.field(2000), []
        want, mesh = [jobs.digest(*functions.peak_and_anomaly(data))], self.mesh
        if self.attempt("save_one_of_two", work, want=want):
            self.lose_a_worker()
            if self.mesh is mesh:
                self.call("read_two", lambda: got(*results), want=want, promise="P28")

    @episode(2)
    def function_whose_settings_change(self):
        """Each call must see the setting as it was when the function was applied."""

        def work():
            x, results = sk.asarray(data).redistribute(ROWS), []
            for gain in gains:
                variables = {} if gain == 1 else {"GAIN": str(gain)}
                with (
                    mock.patch.object(functions.Settings, "gain", gain),
                    mock.patch.dict(os.environ, variables),
                ):
                    results.append(by_rows(getattr(functions, way), x, vectorize=True))
            return got(results[0] + 10 * results[1] + 100 * results[2])

        way, data = self.draw("by_class", "by_environment", "by_expansion"), self.field(1500)
        gains = [*self.rng.sample([2.0, 3.0, 4.0], 2), 1.0]
        want = [jobs.digest(data * (gains[0] + 10 * gains[1] + 100))]
        self.call("settings", work, want=want, promise="P40", way=way)

    @episode()
    def module_that_is_edited(self):
        """Each result must come of the module as it was, though a lost worker has it run again."""

        def work():
            x = sk.asarray(data).redistribute(ROWS)
            for gain, offset in (2, 1), (30, 400):
                (self.place / f"{name}.py").write_text(CALIBRATION.format(gain, offset))
                importlib.invalidate_caches()
                module = importlib.reload(importlib.import_module(name))
                results.append(by_rows(module.correct, x))
            return got(*results)

        data, results, name = self.field(), [], f"calibration_{next(self.numbers)}"
        want, mesh = [jobs.digest(data * 2 + 1, data * 30 + 400)], self.mesh
        with mock.patch.object(sys, "path", [*sys.path, str(self.place)]):
            if self.attempt("edited", work, want=want, promise="P40"):
                self.lose_a_worker()
                if self.mesh is mesh:
                    self.call("read_edited", lambda: got(*results), want=want, promise="P40")

    @episode(2)
    def package_with_a_setting(self):
        """It is right or refused, and right once declared with `setup`, after a recovery too."""

        def setup():
            importlib.import_module(name).DATUM = 1.5

        def work():
            held.append(by_rows(sys.modules[name].height, sk.asarray(data).redistribute(ROWS)))
            return got(*held)

        data, held, name = self.field(), [], f"tides_{next(self.numbers)}"
        (packages := self.place / "site-packages").mkdir()
        (packages / f"{name}.py").write_text(TIDES)
        way = self.draw("undeclared", "only imported", "set up", "set up")
        declared, honest, advice = {
            "undeclared": ({}, ["PlanError"], "imports="),
            "only imported": ({"imports": [name]}, ["RuntimeError"], "setup="),
            "set up": ({"imports": [name], "setup": setup}, [], ""),
        }[way]
        fields = {"want": [jobs.digest(data - 1.5)], "promise": "P111", "way": way}
        with mock.patch.object(sys, "path", [*sys.path, str(packages)]):
            setup()
            self.close()
            with mock.patch.dict(self.settings["mesh"], declared):
                self.open()
            mesh = self.mesh
            if self.attempt("package", work, may_raise=honest, advice=advice, **fields):
                self.lose_a_worker()
                if self.mesh is mesh:
                    self.attempt("read_package", lambda: got(*held), **fields)
            if self.mesh:
                self.close()

    @episode()
    def function_whose_file_changes(self):
        """A result that has been read keeps its values or raises, after a recovery too."""

        def work():
            scale = functools.partial(functions.by_file, path=str(path))
            held.append(by_rows(scale, sk.asarray(data).redistribute(ROWS)))
            return got(*held)

        def read_again():
            if loses_a_worker:
                self.strike("kill_worker")
                time.sleep(0.5)
            try:
                return got(*held)
            except sk.MeshError:
                self.mesh.recover()
                return got(*held)

        data, held, loses_a_worker = self.field(), [], self.draw(False, True)
        (path := probes_in(self.place) / "gain").write_text("2")
        fields = {"want": [jobs.digest(data * 2)], "promise": "P113"}
        if self.attempt("by_file", work, **fields):
            path.write_text("3")
            fields |= {"may_raise": ["RuntimeError"], "advice": "result"}
            self.call("read_by_file", read_again, **fields)
            self.close()  # It could not recover while that result is alive.

    @episode()
    def function_that_changes_numpys_settings(self):
        def work():
            x = sk.asarray(data).redistribute(ROWS)
            by_rows(functions.strict, x).persist()
            return got(sk.exp(-800 * (x + 1)))

        data = self.field()
        self.call("seterr", work, want=[jobs.digest(data * 0)])
        if self.error and "FloatingPointError" in self.error:  # Or it would spoil later episodes.
            self.close()

    @episode()
    def ranks_that_disagree(self):
        def work():
            disagree = functools.partial(functions.disagree, until=time.monotonic() + 40)
            sk.local_map(disagree, placements=ROWS)

        if self.attempt("wait", lambda: self.mesh.wait()) is not None:
            self.record.add("fault", kind="disorder", who=self.who)
            self.call("disagree", work, want=[], limit=30, promise="P10", may_raise=["MeshError"])
            self.close()

    # Arrays whose file has gone

    def archive(self, data):
        with self.away():
            zarr.create_array(path := self.place / "sst.zarr", data=data, chunks=(100, 500))
        return path

    @episode(2)
    def source_that_is_replaced(self):
        """An array that was opened before gives the old values or raises."""

        def work():
            if way == "xarray":
                x = xr.open_dataset(path, chunked_array_type="skerry", chunks={}).sst.data
            else:
                x = (sk.open_netcdf if suffix == "nc" else sk.open_zarr)(path, "sst")
            os.rename(path, self.place / "old")
            os.rename(new, path)
            return got(x + 1)

        suffix, way = self.draw(*((x, y) for x in MODES for y in ("array", "xarray")))
        path, new = (str(self.place / f"{name}.{suffix}") for name in ("sst", "new"))
        with self.away():
            writes.create(path, 1, 48, 4)
            writes.create(new, 2, 48, 4)
        fields = {"want": [jobs.digest(writes.values(1, 48) + 1)], "way": f"{way} {suffix}"}
        self.call("read_replaced", work, promise="P53", may_raise=["StoreError"], **fields)

    @episode(2)
    def persist_and_remove(self):
        def work():
            x = sk.open_zarr(path).persist()
            shutil.rmtree(path)
            if way == "release":
                self.mesh.release()
            elif way == "crowd":
                sk.sort(sk.random.default_rng(0).random((12_000, 500)), axis=1).persist()
            return got(sk.concat([x, x])[: len(data)] if way == "join" else x)

        way, data = self.draw("release", "crowd", "join"), self.field(3000)
        path = self.archive(data)
        self.call("read_persisted", work, want=[jobs.digest(data)], promise="P57", way=way)

    @episode(3)
    def persist_remove_and_harm(self):
        """The array must outlast a fault too, even on a mesh that was given no store."""

        def work():
            if way == "xarray":
                opened = xr.open_zarr(path, chunked_array_type="skerry", chunks={})
                held.append(opened.persist().sst.data)
            else:
                held.append(sk.open_zarr(path, "sst").persist())

        way, has_store = self.draw("array", "xarray"), self.draw(True, False, False)
        data, held, path = np.tile(self.field(1000), 2), [], str(self.place / "sst.zarr")
        with self.away():
            xr.Dataset({"sst": (writes.DIMS, data)}).to_zarr(path)
        if not has_store:
            self.close()
            with mock.patch.dict(self.settings["mesh"]):
                self.settings["mesh"].pop("store", None)
                self.open()
        mesh = self.mesh
        if self.attempt("persist", work, way=way, has_store=has_store) is not None:
            shutil.rmtree(path)
            self.harm_moves(mesh, held, data, "read_kept", promise="P57", has_store=has_store)
        if not has_store and self.mesh:
            self.close()

    @episode()
    def save_and_remove(self):
        """A recovery has the save to start from."""

        def work():
            held.append(sk.open_zarr(path))
            sk.save(held[0], f"own/{self.who}-archive")

        data, held, mesh = self.field(1500), [], self.mesh
        path = self.archive(data)
        if self.attempt("save_archive", work) is not None:
            shutil.rmtree(path)
            self.lose_a_worker()
            if self.mesh is mesh:
                self.call("read_saved", lambda: got(*held), want=[jobs.digest(data)], promise="P30")

    # Moves that let go of their source

    def harm_moves(self, mesh, held, data, op, move=jobs.large_move, **fields):
        """The only reference to an array is in `held`. Moves of it are cut short, three times."""

        def work():
            for way in ways:
                state[0] = move(sk, state[0][0], way), [*state[0][1], way]
                mesh.wait()

        state = [(held.pop(), [])]
        for _ in range(3):
            kind = self.draw("ctrl_c", "ctrl_c", "alarm", "kill_worker", "ctrl_c")
            ways = [self.rng.randrange(7) for _ in range(12)]
            if self.mesh is mesh:
                with self.after(self.rng.random() * self.draw(0.1, 0.4, 1.5), kind):
                    self.call("large_moves", work, harm=kind)
                self.tidy()
            if self.mesh is mesh:
                with self.away():
                    for way in state[0][1]:
                        data = move(np, data, way)
                    state[0], want = (state[0][0], []), [jobs.digest(data)]
                self.attempt(op, lambda: got(state[0][0]), want=want, harm=kind, **fields)

    @episode(2)
    def large_moves_that_are_cut_short(self):
        def work():
            held.append(sk.asarray(data).redistribute(ROWS) + 0)

        data, held, mesh = np.tile(self.field(1800), 4)[:, :1800], [], self.mesh
        if self.attempt("create", work) is not None:
            self.harm_moves(mesh, held, data, "read_moved", promise="P26")

    @episode(3, recovers=True)
    def hidden_halos_that_are_cut_short(self):
        """Only this driver has the memory for them."""

        def work():
            held.append(jobs.planes(sk, mesh.size))
            mesh.wait()

        held, mesh = [], self.mesh
        if self.attempt("create", work) is not None:
            data = jobs.planes(np, mesh.size)
            self.harm_moves(mesh, held, data, "read_smoothed", jobs.smoothing, promise="P26")

    @episode(recovers=True)
    def faults_that_recur(self):
        """From the second on, a replay makes checkpoints, and the next one starts from those."""

        def work():
            for _ in range(24):
                x, turns = state[0]
                state[0] = by_rows(step, sk.roll(x, 1, 0)), turns + 1
                mesh.wait()

        def create():
            state.append((sk.asarray(data, placements=ROWS), 0))

        self.close()  # A mesh that has had faults would checkpoint as it went.
        self.open()
        data, state, mesh = self.field(5000), [], self.mesh  # too large for a copy on the driver
        step = functools.partial(functions.slow_step, seconds=0.03)
        self.attempt("create", create)
        if state and self.mesh is mesh:
            self.attempt("advance", work)
        for _ in range(3):
            if self.mesh is mesh:
                self.lose_a_worker()
        if state and self.mesh is mesh:
            x, turns = state[0]
            for _ in range(turns):
                data = np.roll(data, 1, 0) + 1
            self.attempt("read_replayed", lambda: got(x), want=[jobs.digest(data)], promise="P28")

    # Waiting

    @episode(2)
    def handler_that_stops_the_mesh(self):
        """As a script does that Slurm has warned. The write must end, and leave a sound file."""
        way, mesh, (suffix, mode) = self.draw("close", "cancel"), self.mesh, self.any_mode()
        write = self.new_write(file := self.new_file(suffix, LONG), mode)
        is_time = self.progress(file, self.draw("stored", "stored", "replaced"))
        honest = ["CancelledError", "StoreError", *["MeshError"] * (way == "close")]
        signal.signal(signal.SIGUSR1, lambda *_: getattr(mesh, way)())
        with self.when(is_time, lambda: os.kill(os.getpid(), signal.SIGUSR1)):
            self.write(write, harm=f"handler_{way}", may_raise=honest, limit=120, promise="P27")
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        if way == "close":
            self.close()
        self.tidy()
        self.poll(file)

    @episode(recovers=False)
    def long_plan(self):
        """A worker dies as the read begins. The plan alone would take about a minute."""

        def build():
            t, enough = sk.open_zarr(path), time.monotonic() + 50
            while time.monotonic() < enough:  # The faster the machine, the longer the plan.
                t = t + 0.1 * (sk.roll(t, 1, 0) + sk.roll(t, -1, 1) - 2 * t)
            held.append(t)

        path, held = self.place / "sst.zarr", []
        zarr.create_array(path, shape=(12_000, 2000), dtype="f8", chunks=(100, 2000), fill_value=1)
        with self.after(100, "alarm"):
            self.call("build_long_plan", build)
        if not self.error:
            with self.after(1, "kill_worker"), self.after(40, "alarm"):
                self.call("long_plan", lambda: {"sum": float(held[0].sum())})
        held.clear()
        self.close()

    @episode(recovers=False)
    def hung_file(self):
        """A named pipe stands in for a file whose server does not answer."""

        def hang():
            pipe.unlink()
            os.mkfifo(pipe)

        def work():
            if part == "zarr.json":
                hang()
            x = sk.open_zarr(path)
            hang()
            return got(x)

        path, part = self.archive(self.field()), self.draw("zarr.json", "c/1/0")
        pipe, honest = path / part, ["MeshError", "OSError", "StoreError"]
        self.record.add("fault", kind="hung_file", who=self.who)
        harm = self.after(1, "kill_worker") if part == "zarr.json" else contextlib.nullcontext()
        with harm, self.after(50, "alarm"):
            self.call("hung_file", work, want=[], limit=45, promise="P87", may_raise=honest)
        with contextlib.suppress(OSError):  # This lets its readers go.
            os.close(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))
        self.close()

    def ones_by_rank(self):
        return sk.ones((self.shape[0] * self.shape[1], 8), placements=ROWS)

    @episode(0)
    def chain_past_the_time_limit(self):
        """Its steps are short, but together they take longer than Slurm gives a job."""

        def work():
            x = self.ones_by_rank()
            for _ in range(380):
                x = sk.roll(by_rows(functools.partial(functions.slow_step, seconds=0.25), x), 1, 0)
            return got(x[0])

        want = [jobs.digest(np.full(8, 381.0))]
        with self.after(175, "alarm"):  # Other faults may cause one replay after another.
            self.call("chain_past_limit", work, want=want, limit=170, promise="P34")

    @episode(0, recovers=True)
    def lost_worker_near_the_time_limit(self):
        """The job then runs out of time in a step that would fit in the next job."""

        def work():
            step = functools.partial(functions.slow_step, seconds=52)
            return got(by_rows(step, self.ones_by_rank()).persist()[0])

        self.close()
        self.open()
        if self.mesh:
            with self.away():
                time.sleep(max(0, (self.mesh.time_left or 0) - 20))
            self.strike("kill_worker")
            self.call("step_past_limit", work, want=[jobs.digest(np.full(8, 2.0))])

    @episode(3)
    def signal_that_raises(self):
        """It lands anywhere in one of the usual requests."""
        with self.after(self.rng.random() * self.draw(0.01, 0.1, 0.5), "alarm"):
            self.draw(self.save, self.load, self.compute)()
        self.tidy()
        if self.mesh:
            self.compute()


if __name__ == "__main__":
    Analyst(json.loads(sys.argv[1])).main()
