"""What the programs that a look starts, such as `rm` or `cdo`, may do to local files.

They are started by threads that have a seccomp filter, which they inherit. The kernel then holds
each of their calls that would change a file until the look's record has been asked. That takes
Linux 5.9, and elsewhere they run unwatched.

A filter cannot be lifted, so the thread that began a look has none. The exception is
`skerry explain`, which has its process to itself, and so can also stop its C libraries.
"""

import contextlib
import errno
import functools
import io
import multiprocessing.util
import os
import pickle
import re
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from skerry.driver import look_files
from skerry.driver.look_files import WRITING, Files
from skerry.errors import PlanError
from skerry.linux import allow_descendants_of
from skerry.ops.shipping import rehearsals

_PATIENCE = 100  # milliseconds
# Older kernels cannot hand over a file, nor say when a filter's last process has ended.
_IS_POSSIBLE = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (5, 9)
_JUDGE = """
import os, pickle, sys
library, *arguments = pickle.load(sys.stdin.buffer)
sys.path.insert(0, library)
from skerry.driver.look_programs import judge_apart
if not os.fork():
    os.setsid()
    judge_apart(*arguments)
"""
# It waits for its look's end or its process's, and loads the library only if that came first.
_SWEEPER = """
import os, select, sys, time
library, (process, dismissal, journal) = sys.argv[1], map(int, sys.argv[2:])
if not os.fork():
    os.setsid()
    poller = select.poll()
    poller.register(process, select.POLLIN)
    poller.register(dismissal, select.POLLIN)
    poller.poll()
    killed_at = time.time()
    if os.fstat(journal).st_size:
        os.environ.pop("SKERRY_LOOKING", None)
        sys.path.insert(0, library)
        from skerry.driver.look_programs import sweep
        sweep(journal, killed_at)
"""
# These hand work or files to another machine, where nothing knows of the look.
_CLIENTS = {
    *("ssh", "sbatch", "srun", "salloc", "scancel", "qsub", "qdel", "bsub", "bkill"),
    *("aws", "s3cmd", "s5cmd", "rclone", "gsutil"),
}
_TOO_LATE = "since this program was started during a dry run or sk.explain. Start it again outside"
# In `skerry explain`, the one thread that has no filter starts these. A thread can have but one.
_unconfined: dict[int, SimpleQueue[threading.Thread]] = {}  # by process


class Launcher:
    """It starts one look's programs. Its threads last as long as those do, since a program may end
    with the thread that started it."""

    def __init__(self, files: Files, is_inherited: bool = False) -> None:
        self._files, self._pid, self._has_ended = files, 0, False
        if not is_inherited:
            self._begin()

    def _begin(self) -> None:
        self._watchers: list[threading.Thread] = []
        self._starts: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        self._idle, self._lock = threading.Semaphore(0), threading.RLock()
        self._pid = os.getpid()

    def run(self, start: Callable[[], Any]) -> Any:
        if not _IS_POSSIBLE:
            return start()
        if self._pid != os.getpid():  # A child process does not see the look end.
            self._begin()
            multiprocessing.util.Finalize(None, self.end, exitpriority=0)
        with self._lock:
            if is_open := not self._has_ended:
                if not self._idle.acquire(blocking=False):  # `os.system` keeps its thread.
                    self._add_thread()
                self._starts.put((start, started := Future[Any]()))
        if is_open or self._files.pretends:
            return started.result() if is_open else start()
        try:  # This is work that the look has left unfinished.
            return (late := Launcher(self._files)).run(start)
        finally:
            late.end()

    def end(self) -> None:
        if self._pid == os.getpid():
            with self._lock:
                self._has_ended = True
            for _ in self._watchers:
                self._starts.put(None)
            for watcher in self._watchers:
                watcher.join()

    def _add_thread(self) -> None:
        listener, name = Future[int](), "skerry-look"
        start = _unconfined[self._pid].put if self._pid in _unconfined else _start
        start(watcher := threading.Thread(None, self._watch, name, [listener], daemon=True))
        start(threading.Thread(None, self._serve, name, [listener], daemon=True))
        listener.result()
        self._watchers.append(watcher)

    def _serve(self, listener: Future[int]) -> None:
        listener.set_result(rehearsals.hold_changes(WRITING))
        while task := self._starts.get():
            start, started = task
            try:
                finish = functools.partial(started.set_result, start())
            except BaseException as error:
                finish = functools.partial(started.set_exception, error)
            self._idle.release()
            finish()
            del task, start, started, finish  # A `Popen` must end when its owner drops it.
        with contextlib.suppress(OSError):
            while Path("/proc/thread-self/children").read_bytes():
                time.sleep(1)

    def _watch(self, installed: Future[int]) -> None:
        if (listener := installed.result()) < 0:
            return
        poller, was_over = select.poll(), False
        poller.register(listener, select.POLLIN)
        try:
            while not was_over:
                was_over = self._has_ended
                for _, events in poller.poll(_PATIENCE):
                    if not events & select.POLLIN:
                        return
                    rehearsals.answer_change(listener, functools.partial(_judge, self._files))
            # Such calls fail once nobody listens, and a program may outlive this process.
            _start_judge(self._files.for_later(), lambda: listener)
        finally:
            os.close(listener)


class Sweeper:
    """A small process that ends a look's record in its stead, if the look's process is killed. It
    is told of each change through a journal in memory, so the look never waits for it."""

    def __init__(self) -> None:
        self._pid, self._lock, self._is_tried = os.getpid(), threading.RLock(), False
        self._journal: io.FileIO | None = None
        self._dismissal = -1

    @property
    def is_running(self) -> bool:
        return self._journal is not None

    def start(self) -> bool:
        """Whether this call has started it. A look goes on without one if none can be had."""
        if os.getpid() != self._pid:
            return False
        with self._lock:
            if self._is_tried:
                return False
            self._is_tried = True
        if self._pid not in _unconfined:
            self._spawn()
        else:  # The judge would refuse it once `skerry explain` had gone.
            has_run = threading.Event()
            _unconfined[self._pid].put(
                threading.Thread(None, lambda: self._spawn(has_run.set), "skerry-look", daemon=True)
            )
            has_run.wait()
        return self.is_running

    def _spawn(self, then: Callable[[], None] = lambda: None) -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError, AttributeError):
            stack.callback(then)
            stack.callback(os.close, process := os.pidfd_open(self._pid))
            stack.callback(os.close, dismissal := os.eventfd(0))
            stack.callback(os.close, journal := os.memfd_create("skerry-look"))
            library, given = str(Path(__file__).parents[2]), (process, dismissal, journal)
            subprocess.run(
                [sys.executable, "-I", "-S", "-c", _SWEEPER, library, *map(str, given)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=given,
                cwd="/",
                env={k: x for k, x in os.environ.items() if not k.startswith("SKERRY_")},
            )
            self._dismissal, self._journal = os.dup(dismissal), io.FileIO(os.dup(journal), "w")

    def tell(self, change: object) -> None:
        if os.getpid() == self._pid:
            with self._lock, contextlib.suppress(OSError):
                if self._journal:
                    self._journal.write(pickle.dumps(change))

    def dismiss(self) -> None:
        if os.getpid() != self._pid:
            return
        with self._lock, contextlib.suppress(OSError):
            journal, self._journal, self._is_tried = self._journal, None, True
            if journal:
                with journal:
                    journal.truncate(0)
                os.eventfd_write(self._dismissal, 1)
                os.close(self._dismissal)


def sweep(journal: int, killed_at: float) -> None:
    files = Files(False)
    with open(journal, "rb") as changes, contextlib.suppress(EOFError, pickle.UnpicklingError):
        changes.seek(0)
        while True:
            files.replay(pickle.load(changes))
    for path in filter(os.path.isfile, files.made):  # The next job may have begun already.
        with contextlib.suppress(OSError):
            if os.path.getmtime(path) > killed_at:
                files.made[path] = None
    files.end(keeps_all=False)


def _start(thread: threading.Thread) -> None:
    thread.start()


def confine_this_thread() -> None:
    """For good, and with all that it starts. Another process is the judge, since a C library may
    hold the interpreter's lock as it waits. It lets through what the look's own record has."""
    if not _IS_POSSIBLE or _unconfined:
        return
    threads = SimpleQueue[threading.Thread]()

    def start_threads() -> None:
        while True:
            threads.get().start()

    threading.Thread(target=start_threads, name="skerry-unconfined", daemon=True).start()
    record = {"explains": False}  # So logs may be added to.
    if (listener := _start_judge(record, lambda: rehearsals.hold_changes(WRITING), True)) >= 0:
        os.close(listener)
        _unconfined[os.getpid()] = threads
        look_files.begin_vouching()


def _start_judge(record: dict[str, Any], listen: Callable[[], int], pretends: bool = False) -> int:
    """It is given the listener only once it is ready. Returns that, or else -1."""
    ours, theirs = socket.socketpair()
    with ours, contextlib.suppress(OSError):
        # By now `sys.path` may lead to a folder where a colleague has left modules.
        library, explainer = str(Path(__file__).parents[2]), os.getpid() * pretends
        with theirs:
            subprocess.run(
                [sys.executable, "-I", "-c", _JUDGE],
                input=pickle.dumps((library, theirs.fileno(), record, explainer)),
                stdout=subprocess.DEVNULL,
                stderr=None if pretends else subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
                cwd="/",
                env={k: x for k, x in os.environ.items() if not k.startswith("SKERRY_")},
            )
        if (pid := ours.recv(32)) and (listener := listen()) >= 0:
            if pretends:
                allow_descendants_of(int(pid))
            socket.send_fds(ours, [b"."], [listener])
            return listener
    return -1


def judge_apart(channel: int, record: dict[str, Any], explainer: int) -> None:
    """It pretends only while `explainer` runs. After that, a program may change only its own files,
    since nothing tells one that is finishing the look's work from one that serves real jobs."""
    files, poller = Files(True), select.poll()
    vars(files).update(record, why=look_files.EXPLAINED)
    if explainer:
        poller.register(has_ended := os.pidfd_open(explainer), select.POLLIN)
    with socket.socket(fileno=channel) as parent:
        parent.send(str(os.getpid()).encode())
        if not (listeners := socket.recv_fds(parent, 1, 1)[1]):
            return
    poller.register(listener := listeners[0], select.POLLIN)
    while (events := dict(poller.poll())).get(listener, select.POLLIN) & select.POLLIN:
        if files.pretends and has_ended in events:
            poller.unregister(has_ended)
            files.pretends = False
            os.dup2(sys.stdout.fileno(), sys.stderr.fileno())  # Its reader awaits its end.
        if listener in events:
            judge = _judge_script if explainer else _judge
            rehearsals.answer_change(listener, functools.partial(judge, files))


def _judge_script(files: Files, thread: int, act: str, paths: list[str], flags: int) -> str | bool:
    """A process that has made itself undumpable hides its calls' files, and so may change none.
    Where Yama hides them, as it may for every forked process, the folder can still be seen."""
    if not paths and act != "connect":
        try:
            os.readlink(f"/proc/{thread}/cwd")
        except PermissionError:
            files.warn("each file of a process that hides its memory")
            raise OSError(errno.EROFS, "refused") from None
    return _judge(files, thread, act, paths, flags)


def _judge(files: Files, thread: int, act: str, paths: list[str], flags: int) -> str | bool:
    if act == "connect":
        if (name := _name_of(thread)) in _CLIENTS:
            _tell(
                thread,
                f"{name} could change files elsewhere. Run it outside the dry run or explain",
            )
            raise OSError(errno.EPERM, "refused")
        return True
    try:
        return files.for_program(act, paths, flags)
    except PlanError:
        if files.pretends:
            files.warn(paths[0])
        else:
            _tell(thread, f"{paths[0]} may not be changed, {_TOO_LATE}")
        raise OSError(errno.EROFS, "refused") from None


def _name_of(thread: int) -> str:
    with contextlib.suppress(OSError):
        return os.fsdecode(Path(f"/proc/{thread}/comm").read_bytes()).strip()
    return ""


def _tell(thread: int, why: str) -> None:
    """The error's number would not say why, so this goes among the program's own errors."""
    flags = os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK | os.O_NOCTTY
    output, path = f"/proc/{thread}/fd/1", f"/proc/{thread}/fd/2"
    with contextlib.suppress(OSError):
        if os.path.isfile(path) and not os.path.samefile(path, output):
            return  # A daemon may have given that number to a file of data.
        errors = os.open(path, flags)
        try:
            os.write(errors, os.fsencode(f"skerry: {why}\n"))
        finally:
            os.close(errors)
