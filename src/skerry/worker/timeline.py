"""A worker's record of when it ran each instruction, kept only while a trace is being taken."""

import time
from collections.abc import Callable, Container
from typing import NamedTuple, ParamSpec, TypeVar

from skerry.net import values
from skerry.worker.context import Slot, Worker
from skerry.worker.memory import usage

MOST_SPANS = 200_000
_BRIEF = 100_000  # nanoseconds; shorter steps of one line, that move nothing, share a span

_P = ParamSpec("_P")
_R = TypeVar("_R")


@values.record
class Span(NamedTuple):
    name: str
    site: int
    start: int  # nanoseconds since 1970
    end: int
    waited: int
    received: int  # bytes
    held: int


def timed(worker: Worker, name: str, function: Callable[_P, _R]) -> Callable[_P, _R]:
    board, spans = worker.board, worker.spans
    if spans is None:
        return function

    def run(*args: _P.args, **kwargs: _P.kwargs) -> _R:
        start, waited, received = time.time_ns(), board[Slot.WAITED], worker.bytes_moved
        result = function(*args, **kwargs)
        waited, received = board[Slot.WAITED] - waited, worker.bytes_moved - received
        span = Span(name, board[Slot.SITE], start, time.time_ns(), waited, received, usage.held)
        if span.end - start < _BRIEF and not (waited or received):
            span = span._replace(name="small steps")
            if spans and spans[-1][:2] == span[:2] and start - spans[-1].end < _BRIEF:
                span = span._replace(start=spans.pop().start)
        if len(spans) < MOST_SPANS:
            spans.append(span)
        return result

    return run


def begin(worker: Worker, _: object, ranks: Container[int]) -> None:
    worker.spans = [] if worker.rank in ranks else None


def end(worker: Worker, _: object) -> None:
    worker.reply, worker.spans = worker.spans, None
