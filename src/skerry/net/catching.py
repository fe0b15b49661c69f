"""Whether an exception that a signal's handler raises would be swallowed by the code that it is in.

A bare `except:` that returns a fallback takes it for a failure of its own, and may keep that in a
cache. A worker has no source for the user's functions, so this goes by their bytecode.
"""

import dis
import functools
from collections import ChainMap
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_LOADS = {*dis.hasname, *dis.haslocal, *dis.hasfree}


def would_swallow(frame: FrameType) -> bool:
    """Whether this frame would now catch any exception at all, and not raise it again.

    Of the context managers, it knows only those that name `BaseException`, as `suppress` does.
    """
    code = _parsed(frame.f_code)
    takes_all = functools.partial(_names_every_exception, frame)
    return any(code.goes_on(start, takes_all) for start in code.handlers(frame.f_lasti))


def has_handler(code: CodeType, offset: int) -> bool:
    return any(_parsed(code).handlers(offset))


def _names_every_exception(frame: FrameType, steps: list[dis.Instruction]) -> bool:
    known = ChainMap[str, Any](frame.f_locals, frame.f_globals, frame.f_builtins)
    named = [known.get(step.argval) for step in steps if step.opcode in _LOADS]
    return any(x is BaseException for y in named for x in (y if type(y) is tuple else [y]))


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
