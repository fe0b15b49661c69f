"""An analyst who never stops: jobs at random, and a record of how each began and ended.

    python -m tests.chaos.driver FOLDER NAME --mesh '{"shape": [2, 3], "cluster": "alpha"}'

Start several, with one store. On SIGTERM it loads every name once more, and ends.
"""

import argparse
import contextlib
import faulthandler
import gc
import itertools
import json
import logging
import os
import random
import re
import shutil
import signal
import socket
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from operator import itemgetter
from pathlib import Path
from typing import Any

import skerry as sk
from skerry.errors import NotSavedError
from tests.chaos import analyses, files, jobs, spilling
from tests.chaos.checker import History
from tests.chaos.model import Model
from tests.chaos.record import Reader, Writer

SHARED_NAMES = "shared/a", "shared/b"  # every driver saves over these
_NEWS = {"noticed": "skerry: recovering the mesh", "replaced": "skerry: replacing the workers of"}
_WRITES = "write_file", "long_write"
_LONGEST_REST = 0.5
_LONGEST_JOB = 60  # minutes, in the tests' Slurm
_ROOMY = 2**30  # a memory limit under which nothing is spilled
_BALLAST = 160 * 2**20  # bytes on each worker. A mesh that has never held much keeps its limit
_PUBLIC_ERRORS = NotSavedError, sk.StoreError, sk.MeshError


class Driver:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.rng = options, random.Random(f"{options.seed} {time.time()}")
        self.settings = {"shard_above": 0, "memory_limit": _ROOMY} | json.loads(options.mesh)
        if options.only_save:
            self.settings.pop("resume", None)  # An earlier release has no such argument.
        self.automatic = self.settings.get("on_failure") == "recover"
        self.write = Writer(options.folder / f"{options.name}.jsonl", driver=options.name)
        self.mesh: sk.Mesh | None = None
        self.residents: jobs.Residents | None = None
        self.model, self.hoard = Model(options.name), spilling.Hoard()
        self.cancels, self.changed = 0, list[Path]()
        self.inside = self.stopping = False
        self.turns = itertools.count()
        self.workers: list[Any] = []
        self.paths = Counter[str]()  # of recovery, that this mesh has been recorded to take
        # Names that are never saved over. A driver takes over those of the one that it replaces.
        history = History(Reader(options.folder).events())
        saves = history.of("save")
        self.lasting = [x.begin["name"] for x in saves if x.succeeded and self.is_lasting(x.begin)]
        own = [x for x in history.calls if x.begin["driver"] == options.name]
        self.succeeded = {x.begin["job"] for x in own if x.succeeded}  # names of jobs
        # The arguments of the last write of each job's, if that did not finish.
        last = {x.begin["job"]: x for x in own if x.begin["job"] in _WRITES}
        self.unfinished = {job: x.begin for job, x in last.items() if not x.succeeded}
        self.opened = 0.0
        self.archive = options.files and f"{options.files}/archive-{options.name}.zarr"
        if self.archive:
            analyses.make_archive(Path(self.archive))
        with socket.socket(type=socket.SOCK_DGRAM) as route:
            near = options.near or self.settings.get("cluster", "127.0.0.1")
            route.connect((re.split("[,:]", near)[0], 9))
            self.address = route.getsockname()[0]  # as the workers know this machine

    def is_lasting(self, arguments: dict[str, Any]) -> bool:
        return arguments["name"].startswith(f"lasting/{self.options.name}-")

    def overhear(self, record: logging.LogRecord) -> bool:
        text = record.getMessage()
        kind = next((kind for kind, start in _NEWS.items() if text.startswith(start)), "logged")
        self.write(kind, message=text[:600], waits="to come back" in text)
        if left := re.search(r"had (\d+) s left.* carry on in another", text):
            minutes = int(os.environ.get("SBATCH_TIMELIMIT", _LONGEST_JOB))
            self.write("moved", left=int(left[1]), limit=60 * minutes)
        if re.search("has a checkpoint after [1-9]", text):
            self.write("path", name="resumed")
        if "is back" in text:
            self.note_workers()
        return False

    def note_workers(self) -> None:
        if (workers := self.mesh.workers if self.mesh else []) != self.workers:
            self.write("workers", workers=[[w.pid, w.machine] for w in workers])
            self.workers = workers
        paths = getattr(self.mesh, "recovery_counts", self.paths)  # An earlier release has none.
        for name in (paths - self.paths).elements():
            self.write("path", name=name)
        self.paths = paths

    def interrupt(self, *_: Any) -> None:
        """Ctrl-C is meant for the library, so one that would land in this file waits a moment."""
        if not self.inside:
            signal.setitimer(signal.ITIMER_REAL, self.rng.uniform(0.001, 0.03))
            return
        self.inside = False
        raise KeyboardInterrupt

    def handle(self, number: int, frame: Any) -> None:
        """A signal's handler, which cancels the work or reads a value."""
        if not (self.inside and (mesh := self.mesh)):
            return
        if self.rng.random() < 0.4:
            self.cancels += 1
            self.write("handler", did="cancel")
            mesh.cancel()
            return
        try:
            self.write("handler", did="read", got=int(sk.sum(sk.arange(101))), want=5050)
        except RuntimeError as error:
            if "a signal's handler" not in str(error):
                raise
            self.write("handler", did="refuse")

    def call(self, job: Callable[..., Any], **arguments: Any) -> BaseException | None:
        found: jobs.Found = {}
        arguments |= {"scale": self.options.scale} if job in (jobs.save, jobs.load) else {}
        if write := job is files.write_file and files.Write(**arguments):
            write.prepare()
        self.write("begin", job=job.__name__, automatic=self.automatic, **arguments)
        self.unfinished |= {job.__name__: arguments} if job.__name__ in _WRITES else {}
        faulthandler.dump_traceback_later(100)
        cancels = self.cancels
        try:
            with self.mesh.as_default() if self.mesh else contextlib.nullcontext():
                try:
                    self.inside = job not in (self.open, self.close)
                    job(self.mesh, found, **arguments)
                finally:
                    self.inside = False
        except BaseException as error:
            trace = "".join(traceback.format_exception(error))[-2500:]
            kind = next((x for x in _PUBLIC_ERRORS if isinstance(error, x)), type(error))
            self.write("end", raised=kind.__name__, message=str(error)[:900], trace=trace)
            if write:
                self.look_at(write)
            return type(error)("")  # its traceback would keep the job's arrays alive
        if self.cancels > cancels:  # work from before the measurement may have run during it
            found.pop("memory", None)
        for path in found.pop("paths", ()):
            self.write("path", name=path)
        self.write("end", raised=None, **found)
        self.succeeded.add(job.__name__)
        self.unfinished.pop(job.__name__, None)
        if write:
            self.look_at(write)
        if write and "saw_damage" not in found:  # the lane looks again at the others
            shutil.rmtree(write.target, ignore_errors=True)
        if job is jobs.save and self.is_lasting(arguments):
            self.lasting.append(arguments["name"])
        self.note_workers()
        return None

    def look_at(self, write: files.Write) -> None:
        for poll in write.looks():
            self.write("file", **poll)
        write.make_room()
        self.changed += [write.source] * bool(write.change)
        if len(self.changed) > 5:  # by when nothing that was opened from it is likely to be alive
            shutil.rmtree(self.changed.pop(0), ignore_errors=True)

    def open(self, mesh: None, found: jobs.Found) -> None:
        self.paths = Counter()
        self.opened, self.mesh = time.time(), sk.Mesh(**self.settings)

    def close(self, mesh: sk.Mesh, found: jobs.Found) -> None:
        self.mesh, self.residents, self.model = None, None, Model(self.options.name)
        self.hoard = spilling.Hoard()
        mesh.close()
        found["left"] = [*self.left_behind(mesh._cleanup._prefix)]

    def left_behind(self, checkpoints: str) -> Iterator[str]:
        """The closed mesh's pins and checkpoints, on such disks as can be seen from here."""
        store = self.options.folder / "store"
        for pin in store.glob(f"*/pins/*.{'?' * 16}-{os.getpid()}-*"):
            with contextlib.suppress(OSError):  # an old disk may bring back an earlier mesh's
                yield from [pin.name] * (pin.stat().st_mtime > self.opened)
        newest: dict[str, Any] = {}
        for path in store.glob(f"*/records/{'?' * 32}*"):
            with contextlib.suppress(OSError, ValueError, LookupError):  # it may be damaged
                entry = json.loads(path.read_bytes().partition(b"\n")[2])
                newest[path.name] = max(
                    entry, newest.get(path.name, entry), key=itemgetter("stamp")
                )
        for record in (entry["record"] for entry in newest.values()):
            if record and record.get("arrays") and record.get("name", "").startswith(checkpoints):
                yield record["name"]

    def release(self, mesh: sk.Mesh, found: jobs.Found) -> None:
        """As when its lease runs out. The next job brings the workers back."""
        mesh.release()

    def scale(self, mesh: sk.Mesh, found: jobs.Found, seed: int) -> None:
        """Mostly to all its cores, so that a fault seldom finds it on one machine."""
        before, cores = mesh.workers, max(2, mesh.size - random.Random(seed).choice([0, 0, 0, 2]))
        mesh.scale(cores)
        found["paths"] = ["scaled"] * (mesh.workers != before)

    def settle(self, mesh: sk.Mesh, found: jobs.Found, seed: int) -> None:
        options = self.options
        self.residents = jobs.Residents(mesh, seed, options.name, options.files)
        self.model = Model(self.options.name)
        if options.ballast:
            split = (sk.Shard(0),) * mesh.ndim
            sk.arange(mesh.size * _BALLAST // 8, placements=split).persist()
            mesh.wait()

    def attempt(self, job: Callable[..., Any], **arguments: Any) -> None:
        """Do a job, and after a failure whatever it takes to have a mesh again."""
        if not isinstance(self.call(job, **arguments), sk.MeshError):
            return
        mesh, self.mesh = self.mesh, None  # a failed mesh cannot be made the default

        def read_failed(_: None, found: jobs.Found) -> None:
            self.residents.read(mesh, found)

        def recover(*_: Any) -> None:
            mesh.recover()

        def give_up(_: None, found: jobs.Found) -> None:
            self.close(mesh, found)

        if self.residents and not self.automatic:
            self.call(read_failed)
        gc.collect()  # the failed job's arrays may lie in a cycle with its exception
        if self.call(recover):
            while self.call(give_up):
                pass
        else:
            self.mesh = mesh
            self.note_workers()
            if self.residents:
                self.attempt(self.residents.read)
            if self.mesh:
                self.attempt(self.model.review)

    def prepare(self) -> None:
        while not (self.mesh and self.residents):
            if self.mesh:
                self.attempt(self.settle, seed=self.rng.randrange(10**9))
            elif self.call(self.open):
                time.sleep(1)

    def start_afresh(self) -> None:
        """After trouble with the spill disk: read all that it may have harmed, and let that go."""
        for job in self.hoard.count, self.residents.read, self.model.review, self.close:
            if self.mesh:
                self.attempt(job)

    def choose(self) -> tuple[Callable[..., Any], dict[str, Any]]:
        options, rng = self.options, self.rng
        seed, shared = rng.randrange(10**9), rng.choice(SHARED_NAMES)
        moved = {"seed": seed, "shard": options.shard_mib * 2**20, "address": self.address}
        if len(self.lasting) < 4 and rng.random() < (0.02 if self.lasting else 0.5):
            return jobs.save, {"name": f"lasting/{options.name}-{len(self.lasting)}", "token": seed}
        if next(self.turns) % 3 == 0:  # a lane waits for a load before it goes on
            return jobs.load, {"name": rng.choice([shared, *self.lasting]), "seed": seed}
        has_field, is_roomy = self.model.has_field, self.settings["memory_limit"] == _ROOMY
        damage = rng.choice([None, None, None, None, "flipped", "short"])
        change = rng.choice([None, None, *["rewritten", "deleted"] * (not damage)])
        opened = {"path": self.archive, "seed": seed}
        written = {"folder": options.files, "seed": seed, "way": rng.choice(files.WAYS)}
        room = None if damage or change else rng.choice([None, int(2 ** rng.uniform(10, 24))])
        written |= {"damage": damage, "change": change, "room": room}
        written |= {"is_wide": not is_roomy and rng.random() < 0.4}
        long = {"path": f"{options.files}/long-{options.name}.zarr", "seed": seed}
        if cut := self.unfinished.get("long_write"):
            return analyses.long_write, long | {"seed": cut["seed"]}
        if (request := options.folder / f"write-{options.name}").exists():
            request.unlink()
            return analyses.long_write, long
        if options.persistent and (cut := self.unfinished.get("write_file")):
            return files.write_file, {key: cut[key] for key in written} | {"seed": seed}
        again = options.seed + seed % 40 if "resume" in self.settings else seed
        choices = [
            (10, jobs.random_program, {"seed": again}),
            (1.5, jobs.random_program, {"seed": seed, "big": True}),
            (1, jobs.save, {"name": jobs.FIELD, "token": seed}),
            (2 if has_field else 10, self.model.hold, {"name": jobs.FIELD, "seed": seed}),
            (2 * has_field, self.model.update, {"name": jobs.FIELD, "token": seed}),
            (8 * has_field, self.model.advance, {"seed": seed}),
            (2, jobs.partials, {"seed": seed}),
            (1, jobs.too_big, {"seed": seed}),
            (6, self.residents.step, {"seed": seed}),
            (6, jobs.save, {"name": shared, "token": seed}),
            (2, jobs.load, {"name": shared, "seed": seed}),
            (0.8 * is_roomy, jobs.redistribution, moved),
            (3, jobs.select, {"name": rng.choice([shared, jobs.FIELD]), "seed": seed}),
            (options.writes * bool(options.files), files.write_file, written),
            (0.4, jobs.main_job, {"seed": options.seed % 10**6 + seed % 2, "owner": options.name}),
            (2 * is_roomy, jobs.gather, {"seed": again}),
            (1, analyses.diffuse, {}),
            (15 if self.settings.get("pure") else 0.5, analyses.beside_a_function, {}),
            ((2 if self.settings.get("pure") else 0.3) * is_roomy, analyses.many_arrays, {}),
            (2 * is_roomy, analyses.hide_halos, {}),
            (bool(self.archive) * (3 - 2.5 * is_roomy), analyses.statistic, opened),
            (0.6, jobs.cancel, {"seed": seed}),
            (40 * ("spill" in self.settings), self.hoard.churn, {"seed": seed}),
            (2 * options.large, spilling.within_limit, {"seed": seed, "address": self.address}),
            (0.3, self.settle, {"seed": seed}),
            (0.3, self.release, {}),
            (0.5 * ("min_cores" in self.settings), self.scale, {"seed": seed}),
            (0.05, self.close, {}),
        ]
        owed = [x for x in choices[:-1] if x[0] and x[1].__name__ not in self.succeeded]
        if options.persistent and owed and rng.random() < 0.2:
            return rng.choice(owed)[1:]
        return rng.choices(choices, [weight for weight, _, _ in choices])[0][1:]

    def run(self) -> None:
        faulthandler.enable()
        warnings.filterwarnings("ignore", "Consolidated metadata is currently not part")
        logging.getLogger("skerry").addFilter(self.overhear)
        if "resume" in self.settings:
            logging.getLogger("skerry").setLevel(logging.INFO)
        signal.signal(signal.SIGINT, self.interrupt)
        signal.signal(signal.SIGALRM, lambda *_: signal.raise_signal(signal.SIGINT))
        signal.signal(signal.SIGUSR1, self.handle)
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "stopping", True))
        if self.options.only_save:
            for name in (*SHARED_NAMES, *(f"lasting/{self.options.name}-{k}" for k in range(4))):
                self.prepare()
                self.attempt(jobs.save, name=name, token=self.rng.randrange(10**9))
        while not (self.stopping or self.options.only_save):
            self.prepare()
            if (request := self.options.folder / f"afresh-{self.options.name}").exists():
                self.start_afresh()
                request.unlink()
                continue
            began, (job, arguments) = time.monotonic(), self.choose()
            self.attempt(job, **arguments)
            time.sleep(min(_LONGEST_REST, self.options.rest * (time.monotonic() - began)))
        for name in (*SHARED_NAMES, jobs.FIELD, *self.lasting):
            self.prepare()
            self.attempt(jobs.load, name=name, seed=0)
        if self.mesh:
            self.call(self.close)
        if "resume" in self.settings:  # A signal keeps its checkpoint, until a run ends with none.
            self.prepare()
            self.call(self.close)
        self.write("finished", library=sk.__file__)
        exec(
            ""
        )  # if Ctrl-C ended the last `exec`, Python would exit by SIGINT though it was caught


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path, help="for the record")
    parser.add_argument("name")
    parser.add_argument("--mesh", required=True, help="sk.Mesh's arguments, as JSON; two axes")
    parser.add_argument("--seed", type=int, default=0, help="of the main job's inputs")
    parser.add_argument("--files", help="a folder that every worker sees, for Zarr files")
    # This reaches spill under faults; the gain was not measured. It is off since it needs more time
    # and disk, and the lanes that want it ask for it. See journal/chaos.md.
    parser.add_argument("--large", action="store_true", help="jobs that pass memory_limit too")
    # This lets kills lower the memory limit; the gain was not measured. It is off since it takes
    # memory, and the lane that wants it asks for it. See journal/killed-for-memory.md.
    parser.add_argument("--ballast", action="store_true", help="hold much, once, in each mesh")
    # With this, a brief run tries every job that the checker demands. It is off since the short
    # campaign demands none, and the other lanes ask for it. See journal/final-checks-faults.md.
    parser.add_argument(
        "--persistent", action="store_true", help="favour jobs and writes that have not succeeded"
    )
    parser.add_argument("--writes", type=float, default=4, help="their weight; other jobs have 45")
    parser.add_argument("--only-save", action="store_true", help="a few names, and then end")
    parser.add_argument("--near", help="any worker's address, if `cluster` is not one")
    parser.add_argument("--shard-mib", type=int, default=12, help="in a large redistribution")
    parser.add_argument(
        "--scale", type=int, default=1, help="of saves. Give all drivers the number of machines"
    )
    parser.add_argument("--rest", type=float, default=2.0, help="idle seconds for each busy one")
    Driver(parser.parse_args()).run()
