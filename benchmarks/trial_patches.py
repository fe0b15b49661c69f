"""Changes to a worker that `trial.py` compares."""

import functools
import os

from skerry.worker import memory
from skerry.worker.stages import fetching, forms, nests, sweeps


def apply(way: str) -> None:
    for word in way.split("+"):
        if word.startswith("planes"):
            forms.wide = functools.cache(functools.partial(_wide, int(word[6:])))
        if word == "turns":
            fetching._Fetching.start = lambda self, *_: self.take_turns()
        if word == "keep":
            memory.BufferPool._shed = lambda *_: None
            memory._libc.mallopt(-3, 2**24), memory._libc.mallopt(-1, 2**26)
        if word == "pin":
            start = fetching.Trades.__init__

            def pinned(self, stage, worker, cores=sorted(os.sched_getaffinity(0))):
                os.sched_setaffinity(0, [cores[worker.rank % len(cores)]])
                start(self, stage, worker)

            fetching.Trades.__init__ = pinned
        if word == "short":
            sweeps._WHOLE_ROWS = 1
        if word == "fetch":
            nests._CACHED = 2**17
        if word == "nofetch":
            nests._CACHED = 2**23


def _wide(planes, stage, rank, extents, cores):
    if len(stage.members) > 60:
        return forms.WideForm(stage, rank, (1, planes, 540)[: len(extents)], cores, frozenset())
