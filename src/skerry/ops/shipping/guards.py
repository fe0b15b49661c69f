"""What a package notes so as not to do something twice, as in `if name not in _loaded: ...`.

Such a note is true only of the process that made it, so a worker keeps its own. With the driver's,
it would skip a set-up that it has never done, or take an old table for a new one.
"""

import builtins
import contextlib
import dis
import functools
import inspect
import itertools
import math
import operator
import os
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.shipping.fingerprints import SCALARS
from skerry.ops.shipping.holders import CACHED
from skerry.ops.shipping.owners import attributes_of, is_installed, locals_in, mentions_of
from skerry.ops.shipping.reach import stores_of

_CHANGING = {
    *("add", "append", "extend", "insert", "update", "setdefault"),
    *("remove", "pop", "clear", "cache_clear"),
}
_UUID = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")
_RANDOM_LETTERS = 8  # in the name of a temporary file
_LOADS = "LOAD_GLOBAL", "LOAD_ATTR", "LOAD_METHOD"
_EQUALITY, _BRANCH = ("==", "!="), re.compile("_IF_|FOR_ITER|RETURN")


class _Writes(NamedTuple):
    names: frozenset[str]  # the globals and attributes that some code assigns to, or adds to
    returned: frozenset[str]  # and those that it hands to its caller
    given: frozenset[str]  # those that it assigns an argument to
    emptied: frozenset[str]  # and those that it clears, or sets to None
    tested: frozenset[str]  # and those that it tests before it writes to them
    is_setter: bool
    is_guarded: bool  # It is no setter, and tests one of `names` first.
    is_keyed: bool  # It assigns an argument to one, and something else to another.


class Opening(NamedTuple):
    """How a package opens something when it is first needed. See `openings`."""

    module: str
    guards: dict[tuple[str, str], bool]  # by full name: whether it may open though the note is set
    written: frozenset[str]  # the note, and whatever else the opening assigns to
    lost: frozenset[str]  # those of them that cannot be sent
    reset: frozenset[str]  # those that it sets to a constant or an argument, and nothing else sets
    is_default: bool  # The script seems to have what a guard would open.
    is_shown: bool  # Until then a worker has the script's note, and not an empty one.


class Notes:
    """Those of some functions. What other code of their module writes to may be a setting, or be
    emptied when one changes, and so may whatever is written together with that."""

    def __init__(self, functions: Collection[FunctionType]) -> None:
        self._all = functions
        self._writes: dict[tuple[str, str], _Writes] = {}
        self._functions: dict[str, list[FunctionType]] = {}  # by module
        for function in (x for x in functions if not is_constructor(x)):
            writes, module = _writes_of(function.__code__), function.__globals__["__name__"]
            self._functions.setdefault(module, []).append(function)
            names = writes.names if writes.is_guarded else frozenset()
            if all(x[0] == "_" and not _is_set_in(module, x) for x in names):
                self._writes |= {(module, name): writes for name in names}

    def has(self, module: str, name: str, value: Any) -> bool:
        """Options are often made when first asked for, and then changed by whoever has asked."""
        if not (writes := self._writes.get((module, name))):
            return False
        if type(value) in (dict, list, set) and name not in writes.returned:
            items = value.copy().values() if type(value) is dict else value.copy()
            return writes.is_keyed or all(map(_is_inert, items))
        return writes.is_keyed or type(value) in SCALARS

    def of_opening(
        self, module: str, parts: dict[str, Any], lost: set[str], read: Collection[str]
    ) -> dict[str, Opening | None]:
        """The `parts` that say that one which cannot be sent has been made, as `path` does in
        `if self.path is None: self.open(DEFAULT)`. Each has an `Opening` if a worker is to make
        that call. That is only a forecast, and the worker checks the outcome. The user's own
        code may `read` some parts."""
        packaged = {k for k, x in parts.items() if type(x) is str and is_installed(x)}  # never sent
        functions = self._functions.get(module, []) if lost or packaged else []
        notes: dict[str, Opening | None] = {}
        for opener, writes in ((x, _writes_of(x.__code__)) for x in functions):
            made = lost & (writes.names - writes.emptied)
            written = (writes.names & parts.keys()) - lost
            for name in written if made else written & packaged:
                callers = _with_callers(opener, functions)
                if not (guards := [x for x in callers if name in _writes_of(x.__code__).tested]):
                    continue
                choosers = [x for x in (callers if opener in guards else guards) if x is not opener]
                is_default = all(
                    _would_write(x, opener, parts, written) for x in choosers or guards
                )
                if name in packaged:
                    is_default = not any(_may_reopen(x, opener, name) for x in guards)
                if is_default or _keeps_its_arguments(opener, name, written):
                    opening = _opening(opener, name, guards, functions, made, read, is_default)
                    opening = opening and self._with_other_guards(opening, opener, name)
                    notes[name] = _joined(opening, notes.get(name))
                notes.setdefault(name, None)
        return notes

    def _with_other_guards(self, opening: Opening, opener: FunctionType, name: str) -> Opening:
        """Those in constructors and in other modules."""
        callers = _with_callers(opener, self._all)
        testers = (x for x in callers if name in _writes_of(x.__code__).tested)
        others = (x for x in testers if _skipped_in(x, opener, name))
        named = {full_name_of(x): _may_reopen(x, opener, name) for x in others}
        return opening._replace(guards=named | opening.guards)


def _with_callers(opener: FunctionType, functions: Iterable[FunctionType]) -> list[FunctionType]:
    return [x for x in functions if x is opener or opener.__name__ in x.__code__.co_names]


def full_name_of(function: FunctionType) -> tuple[str, str]:
    return function.__globals__["__name__"], function.__qualname__


def _keeps_its_arguments(opener: FunctionType, note: str, names: Collection[str]) -> bool:
    """Whether each that it opens with is assigned as it is to one of `names`, where it can be
    checked. If it is its own guard, its variables from before the test count as arguments."""
    whole = [*dis.get_instructions(opener)]
    steps = _skipped_in(opener, opener, note) or whole
    plain, *starred = inspect.getargs(opener.__code__)
    earlier = (name for x in whole if x.offset < steps[0].offset for name in locals_in(x))
    unkept, used = {*plain, *starred, *earlier}, set(opener.__code__.co_cellvars)
    statement: list[dis.Instruction] = []
    for step in steps:
        if "LOAD_FAST" in step.opname:
            used.update(locals_in(step))
        is_alone = len(statement) <= 1 + (step.opname == "STORE_ATTR")
        is_plain = is_alone or any(x.opname == "SWAP" for x in statement)  # as in `a, b = a, c`
        if step.opname.startswith("STORE") and step.argval in names and statement and is_plain:
            unkept.difference_update(locals_in(statement[0])[:1])
        if step.opname == "STORE_ATTR" and statement:  # That is `self`.
            unkept.difference_update(locals_in(statement[-1])[-1:])
        is_end = step.opname.startswith(("STORE", "POP", "RESUME", "NOP"))
        statement = [] if is_end else [*statement, step]
    return unkept.isdisjoint(used)


def _opening(
    opener: FunctionType,
    name: str,
    guards: list[FunctionType],
    functions: list[FunctionType],
    made: set[str],
    read: Collection[str],
    is_default: bool,
) -> Opening | None:
    readers = (x for x in functions if name in x.__code__.co_names)
    unguarded = (x for x in readers if not _begins_with(x, guards, name))
    if not all(_opens_first(x, name, opener) for x in unguarded):
        return None
    if not (is_default or all(_needs(x, opener, name, made, functions) for x in guards)):
        return None
    indirect = [_assigned_with(x, opener, name, functions, read) for x in guards]
    written = _writes_of(opener.__code__).names.union(*indirect)
    named = {full_name_of(x): _may_reopen(x, opener, name) for x in guards}
    # Code that is no guard may test the note too, and would take the script's for "open".
    calls = (x.__name__ for x in (opener, *guards) if _writes_of(x.__code__).is_setter)
    is_shown = not is_default or (name in read and not any(x in read for x in calls))
    module = opener.__globals__["__name__"]
    changed = (_writes_of(x.__code__).names for x in functions if x is not opener)
    reset = (_set_to_constants(opener) | _writes_of(opener.__code__).given).difference(*changed)
    # The function may set one that it names, and then the script's value does not matter.
    reset |= {x for x in set[str]().union(*indirect) - {*read} if _is_reset(x, opener, functions)}
    return Opening(module, named, written, frozenset(made), reset, is_default, is_shown)


def _set_to_constants(function: FunctionType) -> frozenset[str]:
    steps, back = [*dis.get_instructions(function)], {"STORE_GLOBAL": 1, "STORE_ATTR": 2}
    stores = ((x, steps[k - back[x.opname]]) for k, x in enumerate(steps) if x.opname in back)
    return frozenset(x.argval for x, y in stores if _loads_a_constant(y))


def _is_reset(name: str, opener: FunctionType, functions: list[FunctionType]) -> bool:
    """Whether they assign it only constants, or the opener's arguments."""
    code = opener.__code__
    arguments = {*code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]}
    stores = (x for x in dis.get_instructions(code) if x.opname.startswith("STORE"))
    arguments.difference_update(*map(locals_in, stores))
    return all(
        _loads_a_constant(step) or (x is opener and not arguments.isdisjoint(locals_in(step)[:1]))
        for x in functions
        for step in _values_assigned(x.__code__, name)
    )


def _values_assigned(code: CodeType, name: str) -> Iterator[dis.Instruction]:
    """The step that gives each value of a global or an attribute, also in `a, b = c, 1`."""
    stack: list[dis.Instruction] = []
    for step in dis.get_instructions(code) if name in code.co_names else ():
        count, effect = step.arg or 0, dis.stack_effect(step.opcode, step.arg)
        stack = [step] * 32 + ([] if step.is_jump_target else stack[-32:])  # The rest is unknown.
        if step.opname in ("STORE_GLOBAL", "STORE_ATTR") and step.argval == name:
            yield stack[effect]
        if step.opname == "SWAP" and count < 32:
            stack[-1], stack[-count] = stack[-count], stack[-1]
        elif step.opname == "COPY" and count < 32:
            stack.append(stack[-count])
        elif step.opname == "UNPACK_SEQUENCE":
            stack += stack[-1:] * effect
        elif step.opname.startswith(("STORE", "POP", "EXTENDED_ARG")) and effect <= 0:
            del stack[len(stack) + effect :]
        elif effect > 0:
            stack += [step] * effect
        else:
            stack[effect - 1 :] = [step]


def _loads_a_constant(step: dis.Instruction) -> bool:
    is_named = step.opname == "LOAD_GLOBAL" and step.argval.isupper()
    return is_named or step.opname in ("LOAD_CONST", "LOAD_SMALL_INT")


def _joined(first: Opening | None, second: Opening | None) -> Opening | None:
    """A note may have several openers."""
    if not (first and second):
        return first or second
    return Opening(first.module, *map(operator.or_, first[1:], second[1:]))


def _assigned_with(
    guard: FunctionType,
    opener: FunctionType,
    name: str,
    functions: list[FunctionType],
    read: Collection[str],
) -> set[str]:
    """What it assigns to as it opens, by any of the `functions`, and other code only reads. The
    user's own code may `read` some. What other code writes to is a cache or a position."""
    skipped = _skipped_in(guard, opener, name)
    named = {x.argval for x in skipped if x.opname in _LOADS}
    others, within = set(functions) - {guard}, [*skipped]
    while called := {x for x in others if x.__name__ in named}:
        others -= called
        named.update(*(x.__code__.co_names for x in called))
        within += (step for x in called for step in dis.get_instructions(x))
    rest = [x for x in dis.get_instructions(guard) if x not in skipped]
    used = {*read, *(x.argval for x in rest if x.opname in _LOADS)}
    used.update(*(x.__code__.co_names for x in others))
    changed = _assigned_in(rest)
    changed.update(_writes_of(guard.__code__).names - _assigned_in(skipped))
    changed.update(*(_writes_of(x.__code__).names for x in others))
    return (_assigned_in(within) & used) - changed


def _assigned_in(steps: list[dis.Instruction]) -> set[str]:
    return {x.argval for x in steps if x.opname in ("STORE_GLOBAL", "STORE_ATTR")}


def _is_opening(step: dis.Instruction, opener: FunctionType, name: str) -> bool:
    return step.argval == opener.__name__ or (step.argval == name and step.opname[:5] == "STORE")


def _test_in(guard: FunctionType, opener: FunctionType, name: str) -> list[dis.Instruction]:
    """From where it first reads `name` until it opens."""
    steps = dis.get_instructions(guard)
    before = itertools.takewhile(lambda x: not _is_opening(x, opener, name), steps)
    return [*itertools.dropwhile(lambda x: x.argval != name, before)]


def _skipped_in(guard: FunctionType, opener: FunctionType, name: str) -> list[dis.Instruction]:
    """What it does only if `name` is not set. That is nothing, if it opens in any case."""
    steps, test = [*dis.get_instructions(guard)], _test_in(guard, opener, name)
    for step in test:
        if step.opname.startswith("RETURN"):
            return [x for x in steps if x.offset > step.offset]
        if "_IF_" in step.opname and step.argval > test[-1].offset:
            skipped = [x for x in steps if step.offset < x.offset < step.argval]
            if any(_is_opening(x, opener, name) for x in skipped):
                return skipped
    return []


def _may_reopen(guard: FunctionType, opener: FunctionType, name: str) -> bool:
    """Whether it may open though `name` is set, as `if self.path != path: self.open(path)` does."""
    test = _test_in(guard, opener, name)
    is_compared = any(x.opname == "COMPARE_OP" and x.argval in _EQUALITY for x in test)
    return is_compared or not _skipped_in(guard, opener, name)


def _needs(
    guard: FunctionType,
    opener: FunctionType,
    name: str,
    made: set[str],
    functions: list[FunctionType],
) -> bool:
    """Whether it would fail if it were only sent the note. It goes straight on to use what is
    `made`, or all its callers do, and no code asks whether that is there."""

    def uses_after(user: FunctionType, passed: Iterable[dis.Instruction]) -> bool:
        end = max((x.offset for x in passed), default=math.inf)
        rest = (x for x in dis.get_instructions(user) if x.offset > end)
        straight = itertools.takewhile(lambda x: not _BRANCH.search(x.opname), rest)
        return any(x.opname in _LOADS and x.argval in made for x in straight)

    is_asked = any(made & _writes_of(x.__code__).tested for x in functions)
    if is_asked or _may_reopen(guard, opener, name):
        return False
    callers = [x for x in functions if guard.__name__ in x.__code__.co_names and x is not guard]
    calls = {x: [y for y in dis.get_instructions(x) if y.argval == guard.__name__] for x in callers}
    is_needed_by_callers = bool(calls) and all(itertools.starmap(uses_after, calls.items()))
    return is_needed_by_callers or uses_after(guard, _skipped_in(guard, opener, name))


def _begins_with(reader: FunctionType, guards: list[FunctionType], name: str) -> bool:
    """Whether it calls one of the `guards` before it tests anything, or reads `name`."""
    steps = dis.get_instructions(reader)
    first = itertools.takewhile(lambda x: "_IF_" not in x.opname and x.argval != name, steps)
    names = {x.__name__ for x in guards}
    return any(x.opname in _LOADS and x.argval in names for x in first)


def _opens_first(reader: FunctionType, name: str, opener: FunctionType) -> bool:
    """Whether code that reads `name` goes on to open, and tests only what the opener writes. A
    global and an attribute of that name are two things, and `os.path` is neither."""
    is_global = name in mentions_of(opener.__code__).assigned
    steps = [x for x in dis.get_instructions(reader) if x.opname != "LOAD_CONST"]
    uses = [
        k
        for k, x in enumerate(steps)
        if x.argval == name
        and x.opname.endswith("_GLOBAL" if is_global else "_ATTR")
        and (is_global or type(reader.__globals__.get(steps[k - 1].argval)) is not ModuleType)
    ]
    written, others = _writes_of(opener.__code__).names, 0
    for step in steps[uses[0] :] if uses else ():
        if _is_opening(step, opener, name):
            return others <= 0
        others += ("_IF_" in step.opname) - (step.opname in _LOADS and step.argval in written)
    return not uses


def _would_write(
    caller: FunctionType, opener: FunctionType, parts: dict[str, Any], written: Collection[str]
) -> bool:
    """Whether each of the `written` parts seems to be a constant that the opener assigns to it, or
    else what it is passed, or else a default, or else something that it has at hand."""
    values = {k: x for k, x in (caller.__globals__ | parts).items() if k not in written}
    steps = () if caller is opener else dis.get_instructions(caller)
    call = itertools.dropwhile(lambda x: x.argval != opener.__name__, steps)
    arguments = [*itertools.takewhile(lambda x: x.opname[:4] != "CALL", call)][1:]
    defaults = [x for x in opener.__defaults__ or () if x is not None]
    own = [*dis.get_instructions(opener)]
    known = _loaded_by(arguments, values) or defaults or _loaded_by(own, values)
    for name in written:
        constants = [x.argval for x in _sources_in(own, name) if x.opname == "LOAD_CONST"]
        # If there is a choice of values, nothing says that a worker would come to this one.
        choices = [x for x in constants if x is not None] or known
        if not choices or any(parts[name] is not x for x in choices):
            return False
    return True


def _loaded_by(steps: list[dis.Instruction], values: dict[str, Any]) -> list[Any]:
    named = (values[x.argval] for x in steps if x.opname in _LOADS and x.argval in values)
    return [*(x.argval for x in steps if x.opname == "LOAD_CONST"), *named]


def says_loaded(name: str, value: Any, lost: set[str], functions: Collection[FunctionType]) -> bool:
    """Whether that number alone keeps the `functions` from making one of the `lost`, which they
    read. They give it that value as they make it, and never another."""
    users = [x for x in functions if name in x.__code__.co_names and not is_constructor(x)]
    writers = [x for x in users if name in _writes_of(x.__code__).names]
    if len(writers) != 1 or not is_assigned(name, value, writers):
        return False
    opener, writes = writers[0], _writes_of(writers[0].__code__)
    if len([*_values_assigned(opener.__code__, name)]) != 1:
        return False
    made = lost & (_assigned_in([*dis.get_instructions(opener)]) - writes.emptied)
    if not made or any(made & _writes_of(x.__code__).tested for x in functions):
        return False
    is_own_guard = name in writes.tested
    guards = [x for x in _with_callers(opener, functions) if (x is opener) == is_own_guard]
    skipped = [_skipped_in(x, opener, name) for x in guards]
    is_skipped = all(skipped) and (not is_own_guard or made <= _assigned_in(skipped[0]))
    return bool(guards) and is_skipped and any(is_read(x, functions) for x in made)


def written_with(names: set[str], functions: Iterable[FunctionType]) -> set[str]:
    """Whatever one of those functions writes to, if it also writes to any of `names`."""
    groups = (_writes_of(x.__code__).names for x in functions if not is_constructor(x))
    return set[str]().union(*(x for x in groups if not x.isdisjoint(names)))


def _is_inert(x: Any) -> bool:
    return type(x) in SCALARS or type(x) in (tuple, np.ndarray)


def is_constructor(function: FunctionType) -> bool:
    return function.__name__ in ("__init__", "__post_init__", "__new__", "__setstate__")


@functools.cache
def _is_set_in(module: str, name: str) -> bool:
    """By code that does not test it first, or by a setter that calls code that does."""
    codes = [x.__code__ for x in functions_in(module)]
    writers = [x for x in codes if name in x.co_names and name in _writes_of(x).names]
    called = {x.co_name for x in writers}
    callers = (x for x in codes if not called.isdisjoint(x.co_names))
    is_guarded = all(_writes_of(x).is_guarded for x in writers)
    return not is_guarded or any(_writes_of(x).is_setter for x in callers)


@functools.cache
def is_option(module: str, name: str) -> bool:
    """Whether a public function assigns its argument to this global."""
    codes = (x.__code__ for x in functions_in(module) if x.__name__[0] != "_")
    is_given = any(name in x.co_names and name in _writes_of(x).given for x in codes)
    return is_given and name in attributes_of(module)


@functools.cache
def is_cache(module: str, name: str) -> bool:
    """Whether one function fills this global when it finds the need, and another empties it."""
    writes = [_writes_of(x.__code__) for x in functions_in(module) if name in x.__code__.co_names]
    is_filled = any(x.is_guarded and name in x.names - x.emptied for x in writes)
    return is_filled and any(name in x.emptied for x in writes)


def is_set_from_outside(module: str, name: str, value: Any) -> bool:
    """Whether it is a number that the module's own code never assigns, as that assigns only other
    constants. Then it is no flag or counter. Zero and -1 are what those begin with."""
    if type(value) not in (int, float) or value in (0, -1):
        return False
    sources = [x for steps in _sources_of(module, name).values() for x in steps]
    return bool(sources) and all(_is_another_constant(x, module, value) for x in sources)


def setters_of(module: str, name: str, value: Any) -> set[str]:
    """The functions that may have given an attribute this value, if only users call them, and they
    do nothing else."""
    if type(value) not in (int, float, str):
        return set()
    sources = _sources_of(module, name).items()
    codes = [k for k, xs in sources if not all(_is_another_constant(x, module, value) for x in xs)]
    names = {x.co_name for x in codes} if all(map(_only_sets, codes)) else set()
    is_called = names and any(names & {*x.__code__.co_names} for x in functions_in(module))
    return set() if is_called else names


def _only_sets(code: CodeType) -> bool:
    loads = (x for x in dis.get_instructions(code) if x.opname in _LOADS)
    stores = stores_of(code)
    is_alone = all(x.opname == "LOAD_GLOBAL" and hasattr(builtins, x.argval) for x in loads)
    return is_alone and code.co_name[0] != "_" and not (stores.fixed or stores.counted)


def _is_another_constant(step: dis.Instruction, module: str, value: Any) -> bool:
    if not _loads_a_constant(step):
        return False
    is_named = step.opname == "LOAD_GLOBAL"
    constant = attributes_of(module).get(step.argval, value) if is_named else step.argval
    choices = constant if type(constant) is tuple else [constant]  # It may be unpacked.
    return all(type(x) in SCALARS and x != value for x in choices)


@functools.cache
def _sources_of(module: str, name: str) -> dict[CodeType, list[dis.Instruction]]:
    codes = (x.__code__ for x in functions_in(module))
    return {code: steps for code in codes if (steps := [*_values_assigned(code, name)])}


def is_assigned(name: str, value: Any, functions: Iterable[FunctionType]) -> bool:
    """Whether they assign it that constant. `_sources_of` misses getters, inner functions and the
    classes of other modules."""

    def assigns(code: CodeType, module: str) -> bool:
        steps = filter(_loads_a_constant, _values_assigned(code, name))
        inner = (assigns(x, module) for x in code.co_consts if type(x) is CodeType)
        return not all(_is_another_constant(x, module, value) for x in steps) or any(inner)

    others = (x for x in functions if not is_constructor(x))
    return any(assigns(x.__code__, x.__globals__["__name__"]) for x in others)


@functools.lru_cache(maxsize=8192)
def keys_assigned(code: CodeType) -> frozenset[str]:
    """As by `state["grid"] = grid`."""
    pairs = itertools.pairwise(dis.get_instructions(code))
    keys = (x.argval for x, y in pairs if (x.opname, y.opname) == ("LOAD_CONST", "STORE_SUBSCR"))
    return frozenset(x for x in keys if type(x) is str)


def is_read(name: str, functions: Iterable[FunctionType]) -> bool:
    steps = (y for x in functions if name in x.__code__.co_names for y in dis.get_instructions(x))
    return any(x.opname in _LOADS and x.argval == name for x in steps)


def _sources_in(steps: list[dis.Instruction], name: str) -> list[dis.Instruction]:
    """What comes just before each assignment to a global or an attribute of that name."""
    places = (k for k, x in enumerate(steps) if x.opname[:5] == "STORE" and x.argval == name)
    return [steps[k - 1 - (steps[k].opname == "STORE_ATTR")] for k in places]


def changes_globals(function: FunctionType) -> bool:
    mentions = mentions_of(function.__code__)
    return not _writes_of(function.__code__).names.isdisjoint(mentions.globals | mentions.assigned)


def makers_of(holder: Any, name: str) -> list[FunctionType]:
    """The functions of a module, a class or an object that test one of its attributes or hand it
    out, and fill it or call a function that does. A function makes what is in its own closure.
    What is filled from arguments, as by `setup(grid)`, may be another object than the driver's. It
    counts only if a module or a class hands it out."""
    if type(holder) is FunctionType:
        is_its_own = name in holder.__code__.co_freevars
        return [holder] if is_its_own and not _fills_from_a_local(holder.__code__, name) else []
    if isinstance(holder, ModuleType):
        own = list(functions_in(holder.__name__))
    else:
        cls = holder if isinstance(holder, type) else type(holder)
        attributes = [x for base in cls.__mro__ for x in vars(base).values()]
        getters = [x.fget for x in attributes if type(x) is property] + [cls.__new__]
        own = [*functions_among(attributes), *(x for x in getters if type(x) is FunctionType)]
    users = {x: _writes_of(x.__code__) for x in own if name in x.__code__.co_names}
    fillers = [x for x, writes in users.items() if name in writes.names]
    plain = [x for x in fillers if not _fills_from_a_local(x.__code__, name)]

    def is_maker(function: FunctionType, writes: _Writes) -> bool:
        is_getter = name in writes.returned and isinstance(holder, ModuleType | type)
        names = function.__code__.co_names
        fills = any(x is function or x.__name__ in names for x in (fillers if is_getter else plain))
        return fills and name in writes.returned | writes.tested

    return [x for x, writes in users.items() if is_maker(x, writes)]


def _fills_from_a_local(code: CodeType, name: str) -> bool:
    """Only a function with arguments counts, apart from the object whose attribute it fills."""
    count = code.co_argcount + code.co_kwonlyargcount
    count += (code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)).bit_count()
    arguments = {*code.co_varnames[:count]}
    loaded: list[Any] = []  # since the last statement or test
    for step in dis.get_instructions(code):
        owner = loaded[-1:] if step.opname == "STORE_ATTR" else []
        is_filled = step.opname.startswith("STORE") and step.argval == name
        if is_filled and {*loaded} - {*owner} and arguments - {*owner}:
            return True
        if step.opname.startswith("LOAD_FAST"):
            loaded += [step.argval] if type(step.argval) is str else step.argval
        elif step.opname.startswith(("STORE", "POP", "RETURN")):
            loaded.clear()
    return False


def emptied_with(module: str, changed: Collection[str]) -> set[str]:
    """The caches that a module's setters empty as they change any of those globals."""
    codes = (x.__code__ for x in functions_in(module)) if changed else ()
    writes = (_writes_of(x) for x in codes if any(name in x.co_names for name in changed))
    setters = (x for x in writes if not (x.names - x.emptied).isdisjoint(changed))
    emptied, attributes = {name for x in setters for name in x.emptied}, attributes_of(module)
    return {x for x in emptied if type(attributes.get(x)) is CACHED or is_cache(module, x)}


def are_made_apart(ours: Any, drivers: Any, module: str, process: int) -> bool:
    """Whether two names differ as those do that each process makes up, as for its scratch files.
    `process` is the driver's number, if its name has that."""
    if not (isinstance(ours, str | PurePath) and type(ours) is type(drivers)):
        return False
    ours, drivers, tools = str(ours), str(drivers), attributes_of(module).keys()
    if process and ours.replace(str(os.getpid()), "") == drivers.replace(str(process), ""):
        return True
    if tools & {"uuid", "uuid1", "uuid4"} and _UUID.sub("", ours) == _UUID.sub("", drivers):
        return True
    if tools & {"tempfile", "mkdtemp", "mkstemp"} and len(ours) == len(drivers):
        places = [k for k in range(len(ours)) if ours[k] != drivers[k]]
        is_random = len(places) > _RANDOM_LETTERS / 2 and places[-1] - places[0] < _RANDOM_LETTERS
        return is_random and _is_private(ours[: places[-1] + 1], ours)
    return False


def other_packaged_file(ours: Any, drivers: str) -> str | None:
    """Where this process has the installed file that the driver names, if it names another."""
    if type(ours) is not str:
        return None
    root, folder, _ = ours.rpartition("-packages/")
    path = root + folder + drivers.rpartition("-packages/")[2]
    is_other = folder and path != ours and os.path.isfile(path) and os.path.isfile(ours)
    return path if is_other else None


def process_in(name: Any) -> int:
    """This process's number if a name has it, or else zero."""
    return os.getpid() if isinstance(name, str | PurePath) and str(os.getpid()) in str(name) else 0


def _is_private(start: str, path: str) -> bool:
    """Whether the file or folder in whose name `start` ends is there, for its owner alone."""
    with contextlib.suppress(OSError, ValueError):
        return not os.stat(start + path.removeprefix(start).partition("/")[0]).st_mode & 0o077
    return False


def functions_in(module: str) -> Iterator[FunctionType]:
    """With its classes' methods, but for constructors."""
    values = list(attributes_of(module).values())
    classes = [x for x in values if issubclass(type(x), type) and x.__module__ == module]
    return functions_among([*values, *(x for cls in classes for x in list(vars(cls).values()))])


def functions_among(attributes: Iterable[Any]) -> Iterator[FunctionType]:
    for x in attributes:
        x = x.fset if type(x) is property else x
        x = getattr(x, "__func__", None) if type(x) in (classmethod, staticmethod) else x
        x = vars(x).get("__wrapped__", x) if type(x) in (FunctionType, CACHED) else x
        if type(x) is FunctionType and not is_constructor(x):
            yield x


def _is_setter(name: str, returns: bool, stores_argument: bool, is_keyed: bool) -> bool:
    only_sets = not returns or name.startswith(("set", "use")) or (stores_argument and not is_keyed)
    return name[0] != "_" and only_sets


@functools.lru_cache(maxsize=8192)
def _writes_of(code: CodeType) -> _Writes:
    assigned, added, given, emptied, tested, returned = (set[str]() for _ in range(6))
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    named: dict[Any, str] = {}  # by where an expression begins, the last name in it
    pending: list[str] = []  # what has been loaded since the last statement or test
    steps, returns = list(dis.get_instructions(code)), False
    for k, (before, step) in enumerate(itertools.pairwise(steps)):
        start = step.positions and (step.positions.lineno, step.positions.col_offset)
        is_method = step.opname in _LOADS[1:] and step.argval in _CHANGING
        if step.opname in ("STORE_GLOBAL", "STORE_ATTR"):
            assigned.add(step.argval)
            source = steps[k - 1] if step.opname == "STORE_ATTR" else before
            if source.opname.startswith("LOAD_FAST") and source.argval in arguments:
                given.add(step.argval)
            emptied |= {step.argval} if source.argrepr == "None" else set()
        elif (is_method or step.opname in ("STORE_SUBSCR", "DELETE_SUBSCR")) and start in named:
            added.add(named[start])
            emptied |= {named[start]} if str(step.argval).endswith("clear") else set()
        elif step.opname in _LOADS:
            named[start] = step.argval
            pending.append(step.argval)
        elif "JUMP" in step.opname and "_IF_" in step.opname:
            tested |= {*pending} - assigned - added
        elif step.opname == "RETURN_VALUE":
            returns |= before.argrepr != "None"
            returned |= {before.argval} if before.opname in _LOADS else set()
        if step.opname.startswith(("STORE", "POP", "RETURN")):
            pending.clear()
    names, is_keyed = assigned | added, bool(given & tested and assigned - given)
    is_setter = _is_setter(code.co_name, returns, bool(given), is_keyed)
    is_guarded = not is_setter and not tested.isdisjoint(names)
    sets = frozenset(names), frozenset(returned), frozenset(given), frozenset(emptied)
    return _Writes(*sets, frozenset(tested), is_setter, is_guarded, is_keyed)
