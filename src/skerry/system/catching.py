"""Keeping an exception that a signal's handler raises from being swallowed by the code it is in.

A bare `except:` that returns a fallback takes it for a failure of its own, and may keep that in a
cache. A worker has no source for the user's functions, so this goes by their bytecode.
"""

import bisect
import dis
import functools
import itertools
import sys
import weakref
from collections import ChainMap
from collections.abc import Callable, Iterator, Sequence
from types import CodeType, FrameType
from typing import Any

_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_ENDS = {dis.opmap[name] for name in ("RERAISE", "POP_EXCEPT", "PUSH_EXC_INFO")}
_LOADS = {*dis.hasname, *dis.haslocal, *dis.hasfree}


def would_swallow(frame: FrameType) -> bool:
    """Whether this frame would now catch any exception at all, and not raise it again.

    Of the context managers, it knows only those that name `BaseException`, as `suppress` does.
    """
    code = _parsed(frame.f_code)
    takes_all = functools.partial(_names_one_of, frame, kinds=[BaseException])
    return any(code.goes_on(start, takes_all) for start in code.handlers(frame.f_lasti))


def has_handler(code: CodeType, offset: int) -> bool:
    return any(_parsed(code).handlers(offset))


def chain_of(error: BaseException | None) -> list[BaseException]:
    """It, and each exception that it has taken the place of."""
    chain: list[BaseException] = []
    while error is not None and not any(error is x for x in chain):
        chain.append(error)
        error = error.__context__
    return chain


def insist(error: BaseException, frames: Sequence[FrameType]) -> Callable[[], None]:
    """See to it that `error`, which is about to be raised in the first frame, leaves the last.

    Each `finally`, each `with` and each `except` that raises again runs as usual. An `except` that
    would swallow it is skipped, and if anything else does so, it is raised again at the next line.
    That ends as the last frame does, or when the function that this returns is called.
    """
    return _Insistence(error, frames).end if frames else lambda: None


def keep_from_compiled_code(error: BaseException, frame: FrameType) -> None:
    """See to it that `error` itself reaches a frame that is in a call to compiled code.

    NumPy drops what `__index__` raises and tries `__array__`, and it puts a `ValueError` in the
    place of what `__float__` raises. If it does, a debugger stops following the script.
    """
    pending, earlier = [error], (sys.gettrace(), frame.f_trace, frame.f_trace_opcodes)

    def trace(frame: FrameType, event: str, raised: Any) -> None:
        sys.settrace(earlier[0])
        frame.f_trace, frame.f_trace_opcodes = earlier[1:]
        if pending and not (event == "exception" and raised[1] is pending[0]):
            raise pending.pop()
        pending.clear()

    def on_call(called: FrameType, *_: Any) -> None:
        if called.f_code.co_name == "__array__" and called.f_back:
            trace(called.f_back, "call", None)

    frame.f_trace, frame.f_trace_opcodes = trace, True
    sys.settrace(on_call)


class _Insistence:
    def __init__(self, error: BaseException, frames: Sequence[FrameType]) -> None:
        self._error, self._last, self._has_raised = error, id(frames[-1]), list[FrameType]()
        tracer, self._is_over = sys.gettrace(), False
        self._earlier: Any = getattr(tracer, "earlier", tracer)  # such as a debugger's
        for frame in frames:
            self._follow(frame, frozenset(_parsed(frame.f_code).handlers(frame.f_lasti)))

    def end(self) -> None:
        if not self._is_over:
            self._is_over = True
            sys.settrace(self._earlier)

    def _follow(self, frame: FrameType, handlers: frozenset[int]) -> None:
        """Python drops a trace function that raises, and stops tracing. That is our cue to start
        again, for the next handler."""
        frame.f_trace = trace = functools.partial(self._trace, handlers)
        weakref.finalize(trace, self._follow_again, handlers).atexit = False
        ignore_calls = functools.partial(lambda *_: None)
        vars(ignore_calls)["earlier"] = self._earlier
        sys.settrace(ignore_calls)

    def _follow_again(self, handlers: frozenset[int]) -> None:
        if self._has_raised:
            self._follow(self._has_raised.pop(), handlers)

    def _trace(self, handlers: frozenset[int], frame: FrameType, event: str, _: Any) -> None:
        code = _parsed(frame.f_code)
        place, name = code.step_at(frame.f_lasti)
        if self._is_over:
            return
        if event == "return":
            is_swallowed = name.startswith("RETURN_")
            if id(frame) == self._last:
                self.end()
                if is_swallowed:
                    raise self._error
                return
        elif event != "line" or name == "PUSH_EXC_INFO":
            return
        elif not any(self._error is x for x in chain_of(sys.exception())):
            # A `finally` or the end of a `with` is outside its own block, and must not be skipped.
            is_swallowed = not any(frame.f_lineno in code.cleanup_lines(x) for x in handlers)
        else:
            is_swallowed = place - 1 in handlers and self._would_go_on(frame, place - 1)
        if is_swallowed:
            self._has_raised.append(frame)
            raise self._error

    def _would_go_on(self, frame: FrameType, start: int) -> bool:
        """Any clause may catch an error that a clean-up has raised in the place of ours."""
        code, is_replaced = _parsed(frame.f_code), sys.exception() is not self._error
        return code.has_clauses(start) and code.goes_on(
            start, lambda steps: is_replaced or _names_one_of(frame, steps, type(self._error).mro())
        )


def _names_one_of(frame: FrameType, steps: list[dis.Instruction], kinds: Sequence[type]) -> bool:
    known = ChainMap[str, Any](frame.f_locals, frame.f_globals, frame.f_builtins)
    named = [known.get(step.argval) for step in steps if step.opcode in _LOADS]
    classes = (x for y in named for x in (y if type(y) is tuple else [y]))
    return any(x is kind for x in classes for kind in kinds)


class _Code:
    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self._table = bytecode.exception_entries  # type: ignore[attr-defined]
        self._steps = list(bytecode)
        self._places = {step.offset: k for k, step in enumerate(self._steps)}

    def handlers(self, offset: int) -> Iterator[int]:
        """The first step of each `except`, `finally` and `with` around it, from the inside out."""
        for _ in self._table:
            if not (entry := next((x for x in self._table if x.start <= offset < x.end), None)):
                return
            offset = entry.target
            if self._steps[self._places[offset]].opname == "PUSH_EXC_INFO":
                yield self._places[offset]

    def step_at(self, offset: int) -> tuple[int, str]:
        """Its place and its name. The offset may be in the cache that follows the step."""
        place = bisect.bisect(self._steps, offset, key=lambda step: step.offset) - 1
        return place, self._steps[place].opname

    def has_clauses(self, start: int) -> bool:
        """Whether a handler is an `except`, and not a `finally` or a `with`."""
        rest = self._steps[start + 1 :]
        straight = itertools.takewhile(lambda x: x.opcode not in _JUMPS | _ENDS, rest)
        return rest[0].opname == "POP_TOP" or any(x.opname == "CHECK_EXC_MATCH" for x in straight)

    def cleanup_lines(self, start: int) -> set[int | None]:
        """The lines of a handler, if it is a `finally` or a `with`."""
        offset = self._steps[start].offset
        end = next(x.target for x in self._table if x.start <= offset < x.end)
        steps = [] if self.has_clauses(start) else self._steps[start : self._places[end]]
        return set(map(_line, steps))

    def goes_on(self, start: int, takes_all: Callable[[list[dis.Instruction]], bool]) -> bool:
        """Whether some path through a handler drops the exception."""
        steps, todo, seen = self._steps, [start], set[int]()
        while todo:
            first, is_match = todo.pop(), True
            for k in range(first, len(steps)) if first not in seen else ():
                name = steps[k].opname
                if name == "POP_EXCEPT":
                    return True
                if name == "CHECK_EXC_MATCH":
                    is_match = takes_all(steps[first:k])
                elif name == "WITH_EXCEPT_START":
                    return takes_all([x for x in steps if _line(x) == _line(steps[k])])
                elif name in ("RERAISE", "RAISE_VARARGS", "CHECK_EG_MATCH"):
                    break
                elif steps[k].opcode in _JUMPS:
                    is_test = steps[k - 1].opname == "CHECK_EXC_MATCH"
                    if not (is_test and is_match):
                        todo.append(self._places[steps[k].argval])
                    if name.startswith("JUMP") or (is_test and not is_match):
                        break
            seen.add(first)
        return False


def _line(step: dis.Instruction) -> int | None:
    return step.positions.lineno if step.positions else None


_parsed = functools.lru_cache(maxsize=256)(_Code)
