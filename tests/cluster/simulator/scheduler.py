"""Simulated time, and threads that take turns in it. A thread runs until it blocks."""

import contextlib
import heapq
import itertools
import threading
import traceback

from greenlet import GreenletExit, getcurrent, greenlet

from skerry.system import watchdog

_OVERSLEEP = 1e-4  # seconds, or rounding could wake a thread just before its time, for ever


class Process:
    """Whatever can be paused or killed. Its events wait while it is paused."""

    def __init__(self, name, host):
        self.name, self.host = name, host
        self.pauses, self.is_dead, self.deferred = 0, False, []
        self.sockets, self.children = [], []

    @property
    def runs(self):
        return not (self.pauses or self.is_dead)


class Scheduler:
    def __init__(self):
        self.now, self.violation, self.is_over, self.spins = 0.0, None, False, 0
        self.after_step = lambda process: None
        self._queue, self._order, self._hub = [], itertools.count(), getcurrent()
        self.threads = {}  # that have not ended

    def after(self, delay, process, function, *arguments):
        """Call a function that does not block, as part of `process`, or of none."""
        event = self.now + delay, next(self._order), process, function, arguments
        heapq.heappush(self._queue, event)

    def run(self):
        while self._queue and not (self.violation or self.is_over):
            self.now, _, process, function, arguments = heapq.heappop(self._queue)
            if process is None or process.runs:
                self.spins = 0
                function(*arguments)
                self.after_step(process)
            elif not process.is_dead:
                process.deferred.append((function, arguments))

    def require(self, condition, complaint):
        """End the run unless a condition holds. The library would catch an exception."""
        if not condition and not self.violation:
            self.violation = f"at {self.now:.2f} s, {complaint}"

    def pause(self, process, seconds):
        process.pauses += 1
        self.after(seconds, None, self._resume, process)

    def _resume(self, process):
        process.pauses -= 1
        deferred, process.deferred = process.deferred, []
        for function, arguments in deferred:
            self.after(0, process, function, *arguments)

    def block(self, timeout):
        """Let the others run, until this thread is woken or the time is up."""
        thread = getcurrent().thread
        if timeout is not None:
            self.after(timeout + _OVERSLEEP, thread.process, thread.go_on, thread.turn)
        self._hub.switch()

    def sleep(self, seconds):
        end = self.now + seconds
        while self.now < end:
            self.block(end - self.now)

    @contextlib.contextmanager
    def as_the_clock(self):
        """Real threads, such as those of a mesh that other tests share, keep the real time."""
        real, ours, get_ident = watchdog.now, threading.get_ident(), threading.get_ident
        watchdog.now = lambda: self.now if get_ident() == ours else real()
        try:
            yield
        finally:
            for thread in list(self.threads):
                while thread.greenlet:  # The library may catch this, and block again.
                    thread.greenlet.throw()
            watchdog.now = real


class Thread:
    """It has as much of `threading.Thread` as the library uses."""

    def __init__(self, scheduler, process, target, args=(), name="", daemon=True):
        self._scheduler, self.process, self.turn, self.ident = scheduler, process, 0, None
        self.greenlet = greenlet(lambda: self._run(target, args), scheduler._hub)
        self.greenlet.thread, self._joiners = self, []

    def start(self):
        self.ident, self._scheduler.threads[self] = id(self), None
        self.wake()
        return self

    def wake(self):
        self._scheduler.after(0, self.process, self.go_on, self.turn)

    def go_on(self, turn):
        if turn == self.turn and not self.greenlet.dead:
            self.turn += 1
            self.greenlet.switch()

    def join(self):
        while self in self._scheduler.threads:
            self._joiners.append(current_thread())
            self._scheduler.block(None)

    def _run(self, target, arguments):
        try:
            target(*arguments)
        except GreenletExit:
            raise
        except BaseException:
            crash = f"{self.process.name} crashed:\n{traceback.format_exc()}"
            self._scheduler.require(False, crash)
        finally:
            del self._scheduler.threads[self]
            for thread in self._joiners:
                thread.wake()


def current_thread():
    return getcurrent().thread


class Lock:
    """A `threading.Lock`, on which one thread at a time may wait."""

    def __init__(self, scheduler):
        self._scheduler, self._is_locked, self._waiter = scheduler, False, None

    def locked(self):
        return self._is_locked

    def acquire(self, timeout=None):
        self._scheduler.require(timeout is not None, "a lock is waited for with no deadline")
        if self._is_locked:
            self._waiter = current_thread()
            self._scheduler.block(timeout)
            self._waiter = None
        was_free, self._is_locked = not self._is_locked, True
        return was_free

    def release(self):
        self._is_locked = False
        if self._waiter:
            self._waiter.wake()


def in_parallel(scheduler, process, function, items, waiting=lambda: None):
    """As `skerry.system.threads.in_parallel`."""

    def call(index, item):
        try:
            results[index] = function(item)
        except Exception as error:
            results[index] = error
        caller.wake()

    results, caller, ticker = {}, current_thread(), watchdog.Ticker()
    threads = [Thread(scheduler, process, call, pair).start() for pair in enumerate(items)]
    while len(results) < len(threads):
        scheduler.block(ticker.remaining())
        if ticker.tick():
            waiting()
        for result in results.values():
            if isinstance(result, Exception) and not isinstance(result, OSError):
                raise result
    return [results[index] for index in range(len(threads))]
