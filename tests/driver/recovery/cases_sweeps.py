"""A signal at every moment of opening, saving, writing, waiting, recovering and closing.

A moment is a place at which Python runs handlers: as a function begins, or just after a call into
C. Each is tried the first time that the work reaches it. The quick cases try a few that are evenly
spread, and the long ones try them all.
"""

import asyncio
import contextlib
import functools
import itertools
import re
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import CancelledError
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import pytest
import zarr

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.driver.recovery.cases_hangs import ROWS, kill_a_worker, runs, shared_store, signal_at
from tests.support.cases import case, main

DATA = np.arange(48.0).reshape(6, 8)
PATIENCE = 60
DEEDS = "ctrl_c", "raise", "cancel", "close"  # of the signal's handler


class TimeIsUp(TimeoutError):
    """What an alarm raises. It is an `OSError`, so a disk could be blamed for it."""


class Scene:
    """A mesh with one finished array. Each kind of work checks what it has made."""

    def __init__(self):
        self.mesh = sk.Mesh(2, store=shared_store())
        self.x = sk.asarray(DATA, placements=ROWS, device=self.mesh) + 0
        self.mesh.wait()
        self.others = []

    def start(self):
        self.others.append(sk.Mesh(1, store=shared_store()))

    def open(self):
        assert float(sk.open_zarr("in.zarr", device=self.mesh).sum()) == DATA.sum()

    def save(self):
        sk.save(self.x, "x")
        assert (sk.load("x", device=self.mesh).to_numpy() == DATA).all()

    def write(self):
        sk.to_zarr(self.x, "out.zarr", overwrite=True)

    def wait(self):
        y = sk.apply_gufunc(lambda rows: rows + 1, "(i)->(i)", self.x.T)
        self.mesh.wait()
        assert (y.to_numpy() == DATA.T + 1).all()

    def recover(self):
        self.mesh.recover()

    def close(self):
        self.mesh.close()

    def prepare(self, work):
        if work == "recover":
            kill_a_worker(self.mesh)
            assert comes_true(lambda: self.mesh._program.session.failure, PATIENCE)

    def check(self, work, is_closed):
        while self.others:
            self.others.pop().close()
        if work == "write":
            assert (zarr.open("out.zarr")[...] == DATA).all()
        if is_closed:
            return self.mesh.close()
        if work != "start":
            getattr(self, work)()
        assert (self.x.to_numpy() == DATA).all()


@contextlib.contextmanager
def following(on_moment):
    def watch(frame, event, _):
        if event in ("call", "c_return") and frame.f_code.co_filename != __file__:
            on_moment((frame.f_code, frame.f_lasti, event), frame)

    sys.setprofile(watch)
    try:
        yield
    finally:
        sys.setprofile(None)


@functools.cache
def moments_of(work):
    """Those in our own code, and in what takes locks and leaves blocks for it."""
    found, files = {}, ("/skerry/", "/threading.py", "/contextlib.py", "/concurrent/", "/queue.py")
    for is_warm in False, True:
        scene = Scene()
        scene.prepare(work)
        with following(lambda moment, _, keep=is_warm: keep and found.setdefault(moment)):
            getattr(scene, work)()
        scene.check(work, is_closed=True)
    return [x for x in found if any(part in x[0].co_filename for part in files)]


def strike(scene, work, moment, deed):
    """Returns where the signal landed and what came out, or None if the moment did not come."""
    struck, raised = [], []

    def handle(*_):
        if deed in ("cancel", "close"):
            return getattr(scene.mesh, deed)()
        raise KeyboardInterrupt if deed == "ctrl_c" else TimeIsUp

    def on_moment(present, frame):
        if present == moment:
            sys.setprofile(None)
            struck.append("".join(traceback.format_stack(frame, 6)))
            signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, handle)
    try:
        try:
            with following(on_moment):
                getattr(scene, work)()
        except (CancelledError, sk.MeshError) as error:
            assert deed in ("cancel", "close"), error
        if struck and deed == "ctrl_c":  # One that lands in a finaliser is sent again.
            time.sleep(5)
            raise AssertionError("Ctrl-C was lost")
    except BaseException as error:
        raised.append(error)  # Its traceback lives on, as a notebook's last one does.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    return (struck[0], raised) if struck else None


def on_a_thread(work):
    """It could not take a lock that the main thread has been left holding."""
    errors = []

    def run():
        try:
            work()
        except BaseException as error:
            errors.append(error)

    (thread := threading.Thread(target=run, daemon=True)).start()
    thread.join(PATIENCE)
    if thread.is_alive():
        raise TimeoutError("".join(traceback.format_stack(sys._current_frames()[thread.ident])))
    for error in errors:
        raise error


def sweep(work, deed, count=None, within=""):
    """Returns what went wrong."""
    zarr.create_array("in.zarr", data=DATA, overwrite=True)
    moments, scene, faults = [x for x in moments_of(work) if within in x[0].co_qualname], None, []
    is_closed = "close" in (work, deed)
    stride = len(moments) // (count or len(moments))
    for moment in moments[stride * (1 + DEEDS.index(deed)) // 5 :: stride]:
        scene = scene or Scene()
        scene.prepare(work)
        where, raised = strike(scene, work, moment, deed) or ("nowhere", [])
        try:
            on_a_thread(lambda scene=scene: scene.check(work, is_closed))
            for error in raised:
                if not (deed == "raise" or isinstance(error, KeyboardInterrupt)):
                    raise error
        except BaseException as error:
            faults.append(
                f"{work}, {deed}, at\n{where}{''.join(traceback.format_exception(error))}"
            )
            print(faults[-1], flush=True)
            on_a_thread(scene.mesh.close)
            scene = None
        scene = None if is_closed else scene
    if scene:
        scene.mesh.close()

    def agents():
        with contextlib.suppress(psutil.Error):
            children = filter(runs, psutil.Process().children())
            return [x for x in children if "skerry.cluster.agent" in " ".join(x.cmdline())]
        return [None]

    if not comes_true(lambda: not agents(), 20, 0.1):
        faults.append(f"{work}, {deed}: {agents()} outlived their meshes")
    return faults


def sweep_all(works, deeds=DEEDS, count=None, within=""):
    faults = [
        fault for work in works for deed in deeds for fault in sweep(work, deed, count, within)
    ]
    assert not faults, f"{len(faults)} faults, and the first is {faults[0]}"


@case("hang", seconds=300)
def signals_during_opens_saves_writes_and_waits_lose_nothing():
    sweep_all(["open", "save", "write", "wait"], DEEDS[:3], 6)


@case("hang", seconds=300)
def signals_as_workers_start_and_end_leave_none_behind():
    sweep_all(["start", "recover", "close"], DEEDS[:1], 3)
    sweep_all(["save", "recover"], ["close"], 2)


@case("crash", seconds=300)
def signals_at_the_moments_that_once_did_harm():
    sweep_all(["wait"], ["raise"], within="decode")
    sweep_all(["write"], ["ctrl_c"], within="Condition._")


@case("promise", seconds=300)
def error_of_a_handler_reaches_the_script():
    """At each of these moments it could pass for a fault of a store, a machine or a module."""
    zarr.create_array("big.zarr", data=(data := np.ones((1000, 1000))))
    scene = Scene()
    scene.persist = lambda: scene.others.append(sk.open_zarr("big.zarr").persist())
    scene.release = scene.mesh.release
    scene.persist()
    for work, name in [
        ("persist", "write_checkpoint"),
        ("release", "_check"),
        ("recover", "fetched"),
        ("recover", "first_word"),
        ("wait", "users_modules"),
        ("start", "first_word"),
        ("start", "unless_hung"),
    ]:
        scene.mesh.wait()
        scene.prepare(work)

        def is_moment(frame, event, name=name):
            return frame.f_back.f_code.co_name == name and event == "call"

        def handle(*_):
            raise TimeIsUp

        signal.signal(signal.SIGALRM, handle)
        with pytest.raises(TimeIsUp), signal_at(is_moment, number=signal.SIGALRM):
            getattr(scene, work)()
        assert signal.getsignal(signal.SIGALRM) is handle
        scene.mesh.recover()
        assert (scene.x.to_numpy() == DATA).all() and (scene.others[0].to_numpy() == data).all()


@case("promise", seconds=120)
def error_of_a_handler_is_not_taken_for_a_broken_link_as_a_mesh_closes():
    def handle(*_):
        raise TimeIsUp

    def is_sending(frame, _):
        return frame.f_code.co_qualname == "Channel.send"

    signal.signal(signal.SIGALRM, handle)
    with sk.Mesh(1) as mesh, pytest.raises(TimeIsUp), signal_at(is_sending, number=signal.SIGALRM):
        mesh.close()


@case("promise", seconds=120)
def exit_of_a_handler_is_not_lost_in_a_finaliser():
    class Litter:
        def __del__(self):
            signal.raise_signal(signal.SIGTERM)

    class Argument:
        def __array__(self, dtype=None, copy=None):
            Litter()
            return DATA

    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with sk.Mesh(1), pytest.raises(SystemExit):
        sk.asarray(Argument())
        time.sleep(20)


@case("crash", seconds=120)
def alarm_that_was_lost_in_a_finaliser_is_not_sent_again_once_its_handler_has_gone():
    """It would end the process."""

    class Litter:
        def __del__(self):
            signal.raise_signal(signal.SIGALRM)

    class Argument:
        def __array__(self, dtype=None, copy=None):
            Litter()
            return DATA

    def handle(*_):
        raise TimeIsUp

    with sk.Mesh(1), mock.patch("skerry.system.signals._PAUSE", 1.0):
        signal.signal(signal.SIGALRM, handle)
        with contextlib.suppress(TimeIsUp):
            sk.asarray(Argument())
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        time.sleep(2)


def _at_each_moment_of_wrapping(handler, x):
    """Yields after each operation in which an alarm has come, as handlers were being changed."""

    def is_moment(frame, _):
        return frame.f_code.co_filename.endswith("system/signals.py")

    for skip in itertools.count():
        signal.signal(signal.SIGALRM, handler)
        with contextlib.suppress(TimeIsUp), signal_at(is_moment, skip, signal.SIGALRM) as struck:
            x.sum().item()
        if not struck:
            return
        yield


@case("promise", seconds=120)
def handler_that_a_handler_has_set_stays():
    """A first Ctrl-C often asks for a clean stop, and leaves the second to its default."""

    def step_aside(number, _):
        signal.signal(number, signal.SIG_IGN)

    with sk.Mesh(1):
        for _ in _at_each_moment_of_wrapping(step_aside, sk.ones(3)):
            assert signal.getsignal(signal.SIGALRM) is signal.SIG_IGN
            ignored = re.search(r"SigIgn:\s*(\w+)", Path("/proc/self/status").read_text())[1]
            assert int(ignored, 16) >> (signal.SIGALRM - 1) & 1


@case("crash", seconds=120)
def wrappers_of_a_handler_that_raises_do_not_pile_up():
    """After some thousands of alarms, it could no longer be called."""

    def handle(*_):
        raise TimeIsUp

    with sk.Mesh(1):
        for _ in _at_each_moment_of_wrapping(handle, x := sk.ones(3)):
            x + 1
            assert signal.getsignal(signal.SIGALRM) is handle
            assert signal.getsignal(signal.SIGINT) is signal.default_int_handler


@case("promise", seconds=120)
def asyncio_hears_once_of_a_signal_that_was_held_back():
    """Many a program takes a second one for an order to stop at once."""

    async def work():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, heard.append, True)
        with sk.Mesh(1), signal_at(is_sending, number=signal.SIGTERM):
            assert sk.ones(3).sum().item() == 3
        await asyncio.sleep(0.5)

    def is_sending(frame, _):
        return frame.f_code.co_name == "send" and frame.f_code.co_filename.endswith("/sending.py")

    heard = []
    asyncio.run(work())
    assert heard == [True]


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_opening_a_mesh():
    sweep_all(["start"], DEEDS[:2])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_opening_a_file():
    sweep_all(["open"])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_a_save_and_a_load():
    sweep_all(["save"])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_a_write():
    sweep_all(["write"])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_a_wait():
    sweep_all(["wait"])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_a_recovery():
    sweep_all(["recover"])


@case("hang", seconds=7200, long=True)
def signal_at_every_moment_of_closing():
    sweep_all(["close"])


if __name__ == "__main__":
    main()
