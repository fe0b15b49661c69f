"""Each kind of write, to each kind of store, is harmed at each step, in a script of its own. A
second writer comes meanwhile or afterwards, and what is left is read without Skerry.

CI takes a few of the steps. `--thorough` takes them all.
"""

import contextlib
import itertools
import json
import os
import random
import secrets
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.io.formats.publishing import folders
from skerry.system import linux, syscalls
from skerry.system.watchdog import comes_true
from tests.io.formats import sweep
from tests.io.formats.sweep import WRITES

pytestmark = pytest.mark.filterwarnings("ignore")
STORES = "folder", "nfs", "fsspec", "s3"
HARMS = "pause", "kill", "interrupt", "kill a worker", "pause a worker"
REPLACEMENTS = "w", "w 2", "group w", "template", "array"
EVERYTHING = [
    (kind, store, harm)
    for kind, store, harm in itertools.product(WRITES, STORES, HARMS)
    if store == "folder"
    or (kind in REPLACEMENTS if store == "nfs" else not kind.startswith("netcdf"))
]
SAMPLE = [
    ("w", "folder", "kill"),
    ("group w", "nfs", "pause"),
    ("append", "fsspec", "interrupt"),
    ("a", "folder", "pause"),
    ("region", "s3", "pause"),
    ("template", "folder", "kill a worker"),
    ("netcdf a", "folder", "pause"),
    ("netcdf many", "folder", "interrupt"),
]


class Script:
    def __init__(self):
        self._process = None

    def begin(self, **order):
        """Whether the write has stopped at its step. Otherwise it had too few, and has ended."""
        if self._process is None:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            command, root = [sys.executable, "-m", sweep.__name__], Path(__file__).parents[3]
            self._process = subprocess.Popen(command, cwd=root, **pipes)
        print(json.dumps(order), file=self._process.stdin, flush=True)
        self.worker, self._line = int(self._read()), self._read()
        is_stopping = self._line == "stopping"
        assert not is_stopping or comes_true(lambda: linux.is_stopped(self._process.pid), 60)
        return is_stopping

    def end(self, *signals):
        """How the write ended, and how many steps it had."""
        if self._line == "stopping":
            for number in *signals, signal.SIGCONT:
                self._process.send_signal(number)
            self._line = self._read()
        return json.loads(self._line)

    def wait_for_workers(self):
        print("{}", file=self._process.stdin, flush=True)
        self._read()

    def kill(self):
        if process := self._process:
            with process:
                process.kill()
        self._process = None

    def _read(self):
        return self._process.stdout.readline().strip()


@pytest.fixture(scope="module")
def script():
    yield (script := Script())
    script.kill()


def views(kind, store):
    """The variables that open, by their names. Zarr's are read both with and without the
    consolidated metadata."""
    if kind.startswith("netcdf"):
        files = {path.name: xr.load_dataset(path) for path in store.glob("*.nc")}
        return [{f"{k}/{x}": ds[x].values for k, ds in files.items() for x in ds.variables}]
    own, listed = {}, {}
    for name in (g + x for g in ("", "g/") for x in ("sst", "salt", "rain", "time")):
        with contextlib.suppress(FileNotFoundError, ValueError):
            own[name] = zarr.open_array(store, path=name, mode="r")[...]
        with contextlib.suppress(FileNotFoundError, KeyError, ValueError):
            listed[name] = zarr.open_consolidated(store, mode="r")[name][...]
    return [own, listed]


def has_list(store):
    root = zarr.open_group(store, mode="r", use_consolidated=False).store_path
    return zarr.core.sync.sync((root / ".zmetadata").exists())


def is_same(one, other):
    alike = (np.array_equal(one[name], other[name], equal_nan=True) for name in one)
    return one.keys() == other.keys() and all(alike)


def is_one_of(found, *states):
    return any(all(is_same(view, state) for view in found) for state in states if state is not None)


def is_mixed_from(view, states):
    """Whether each element that opens is as it is in one of the states."""
    for name, values in view.items():
        alike = [x[name] for x in states if name in x and x[name].shape == values.shape]
        if not np.any([np.isclose(values, x, equal_nan=True) for x in alike], axis=0).all():
            return False
    return True


class Trials:
    """Of one kind of write, to one kind of store."""

    def __init__(self, kind, store_kind, folder, s3, script, patch):
        self.kind, self.store_kind, self.folder, self.s3 = kind, store_kind, folder, s3
        self.script, self.patch, self.write = script, patch, WRITES[kind]
        self.old, self.new = self.after(), self.after(self.write)
        self.halfway = [sweep.template] if kind == "template" else []

    def after(self, *writes):
        """What xarray leaves with NumPy's arrays, or None if it refuses."""
        sweep.prepare(self.kind, path := self.folder / secrets.token_hex(4))
        with contextlib.suppress(OSError, ValueError):
            for write in writes:
                write(np, path)
            return views(self.kind, path)[0]
        return None

    def begin(self, moment, harm=""):
        path = secrets.token_hex(4)
        path = path if self.store_kind == "s3" else str(self.folder / path)
        self.store = sweep.store_at(self.store_kind, path, self.s3)
        sweep.prepare(self.kind, self.store)
        order = {"kind": self.kind, "store": self.store_kind, "path": path, "s3": self.s3}
        return self.script.begin(**order, moment=moment, harm=harm)

    def run(self, moment, harm):
        if not self.begin(moment, harm):
            assert self.script.end()[0] == "returned"
            return
        self.check_as_it_stands()
        if harm == "pause":
            self.overtake(replaces=moment % 2)
        elif harm == "kill":
            self.script.kill()
            self.write_again()
        elif harm == "pause a worker":
            self.outlast_a_worker()
        else:
            if harm == "kill a worker":
                os.kill(self.script.worker, signal.SIGKILL)
            outcome, _ = self.script.end(*[signal.SIGINT] * (harm == "interrupt"))
            states = [self.new]
            if outcome != "returned":
                states += [self.old, self.after(*self.halfway)]
            assert is_one_of(views(self.kind, self.store), *states), outcome

    def outlast_a_worker(self):
        """The write ends without it. It wakes, if it still can, once another has been made."""
        with folders.closing(syscalls.pidfd_open(self.script.worker)) as worker:
            syscalls.pidfd_send_signal(worker, signal.SIGSTOP)
            try:
                outcome, _ = self.script.end()
                states = [self.old, self.after(*self.halfway)] * (outcome != "returned")
                assert is_one_of(views(self.kind, self.store), self.new, *states), outcome
                sweep.second_write(self.kind, replaces=True)(sk, self.store)
                second = views(self.kind, self.store)[0]
            finally:
                with contextlib.suppress(ProcessLookupError):
                    syscalls.pidfd_send_signal(worker, signal.SIGCONT)
        self.script.wait_for_workers()
        assert is_one_of(views(self.kind, self.store), second)

    def check_as_it_stands(self):
        """Which is what a kill would leave. Only a replacement may hide a variable, and then only
        if it cannot be made in one step, or from a list that lies above it."""
        states = [self.old, self.new, self.after(*self.halfway)]
        own, *listed = views(self.kind, self.store)
        assert all(is_mixed_from(view, states) for view in (own, *listed))
        if self.kind not in REPLACEMENTS:
            assert all(self.old.keys() <= view.keys() for view in (own, *listed))
        elif self.store_kind == "folder" and self.kind == "template":  # it is filled by chunks
            assert own.keys() == self.old.keys()
        elif self.store_kind == "folder":
            assert is_one_of([own], *states)

    def overtake(self, replaces):
        second = sweep.second_write(self.kind, replaces)
        is_disk = self.store_kind in ("folder", "nfs")
        self.patch.setattr(folders, "PATIENCE", 0.2 if is_disk else sweep.LEASE)
        # In an object store, a group that is being replaced is for a while on no list.
        unlisted = () if is_disk or self.kind != "group w" else (KeyError,)
        try:
            second(sk, self.store)
            has_second = True
        except (OSError, ValueError, *unlisted):  # xarray's ways to say that nothing is there
            has_second = False
        has_first = (outcome := self.script.end()[0]) == "returned"
        found, first = views(self.kind, self.store), self.write
        if has_first and has_second:
            assert is_one_of(found, self.after(first, second), self.after(second, first))
        elif has_first:
            assert is_one_of(found, self.new)
        else:  # It may have lost its lease half way.
            then = [second] * has_second
            earlier = [], [first], self.halfway
            states = [x for writes in earlier if (x := self.after(*writes, *then)) is not None]
            assert all(is_mixed_from(view, states) for view in found), outcome
            if has_second:
                written = {name for name in states[0] if all(name in x for x in states)}
                # Zarr 2's list is a file of its own, which comes last. xarray reads without it.
                may_lack_list = self.kind == "w 2" and not (is_disk or replaces)
                if may_lack_list and not has_list(self.store):
                    found = found[:1]
                    assert is_one_of(found, self.after(first, second)), "more than that is missing"
                assert all(written <= view.keys() for view in found), outcome

    def write_again(self):
        """As a job that is run again would. One that appends or creates first looks if it must."""
        self.patch.setattr(folders, "PATIENCE", 0.2)
        if self.kind == "w-":
            WRITES["w"](sk, self.store)
        elif not ("a-" in self.kind or "append" in self.kind) or not self.has_grown():
            self.write(sk, self.store)
        assert is_one_of(views(self.kind, self.store), self.new)

    def has_grown(self):
        return is_same(views(self.kind, self.store)[-1], self.new)


def harm_steps(kind, store, harm, request, choose):
    request.getfixturevalue("mesh")
    s3 = request.getfixturevalue("s3") if store == "s3" else None
    folder, script, patch = map(request.getfixturevalue, ("tmp_path", "script", "monkeypatch"))
    trials = Trials(kind, store, folder, s3, script, patch)
    try:
        trials.begin(-1)
        outcome, steps = script.end()
        assert outcome == "returned" and steps > 2
        assert is_one_of(views(kind, trials.store), trials.new)
        for moment in choose(range(steps)):
            print("at step", moment)
            trials.run(moment, harm)
    except BaseException:
        script.kill()
        raise


@pytest.mark.parametrize(("kind", "store", "harm"), SAMPLE)
def test_some_steps(kind, store, harm, request):
    harm_steps(kind, store, harm, request, lambda steps: random.Random(kind).sample(steps, 3))


@pytest.mark.long
@pytest.mark.parametrize(("kind", "store", "harm"), EVERYTHING)
def test_every_step(kind, store, harm, request):
    harm_steps(kind, store, harm, request, list)
