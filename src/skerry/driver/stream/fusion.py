"""When to store a lazy value. This is all the driver's part in fusion: workers just obey.

No choice made here changes a placement, a byte moved or a bit of any result. The aim is never to
be slower or hungrier than storing everything at once.
"""

import weakref
from collections.abc import Iterator, Sequence

from skerry.driver.value import Value
from skerry.plan.exchange import Exchange, over_patchwork
from skerry.plan.steps import Step

_LONGEST = 48  # steps in one formula
_DEEPEST = 8  # steps in a patchwork that another is made from, which bounds their patches
_MOST_WAITING = 64  # lazy arrays in the user's hands, which bounds the cost of looking them over
_CHEAP_READS = 3  # how often a formula as cheap as reading its result is worked out again


class Fusion:
    def __init__(self, enabled: bool) -> None:
        self.enabled = enabled
        self._waiting: dict[int, weakref.ref[Value]] = {}

    def on_return(self, value: Value) -> Iterator[Value]:
        """What to store as `value` is handed to the user."""
        if not value.lazy:
            return
        if not self.enabled or value.lazy.urgent:
            yield value
            return
        value.lazy.public = True
        self._waiting[value.id] = weakref.ref(value)
        if len(self._waiting) > 2 * _MOST_WAITING:
            yield from self.waiting()[:-_MOST_WAITING]

    def waiting(self) -> list[Value]:
        """The lazy values that the user still holds, oldest first."""
        alive = (ref() for ref in self._waiting.values())
        found = [x for x in alive if x is not None and x.lazy and x.in_use]
        self._waiting = {x.id: weakref.ref(x) for x in found}
        return found

    def before_sending(self) -> Iterator[Value]:
        """What to store while its first reader is still unsent, or to free memory."""
        for value in self.waiting():
            if lazy := value.lazy:  # storing an earlier one may have stored it
                dear = lazy.reads and not (lazy.flows or _is_cheap(value))
                if dear or hoards(value):
                    yield value


def form_for(step: Step, operands: Sequence[Value]) -> Step:
    """`step`, or a form of it that spares storing an operand."""
    spares = type(step) is Exchange and any(map(_is_passing_patchwork, operands))
    return over_patchwork(step) if spares else step


def can_stay_lazy(operand: Value, step: Step) -> bool:
    """Whether `step` will work out each element of `operand` just once, by a short formula."""
    lazy = operand.lazy
    assert lazy
    if step.reads_patchwork:
        return _is_passing_patchwork(operand)
    if not step.reads_lazy or lazy.steps > _LONGEST:
        return False
    if not step.lazy:
        return True
    broadcast = step.results[0].layout.largest > operand.layout.largest
    return not broadcast and not (lazy.public and lazy.computes and hoards(operand))


def read_again(value: Value, reader: object) -> Iterator[Value]:
    """Note that `reader` works out the lazy `value`. Gives the parts that are better stored."""
    lazy = value.lazy
    if not lazy or lazy.last_reader is reader:
        return
    if lazy.public and lazy.computes:
        if lazy.reads >= (_CHEAP_READS if _is_cheap(value) else 1):
            yield value
        lazy.reads += 1
        lazy.first_reader = lazy.first_reader or reader
    lazy.last_reader = reader
    for part in value.pins if value.lazy else ():
        yield from read_again(part, reader)


def hoards(value: Value) -> bool:
    """Whether a lazy value keeps much more dropped memory alive than storing it would take."""
    kept = _memory(value)
    wanted = {id(x) for part in kept if part.in_use and not part.lazy for x in _memory(part)}
    return 2 * sum([x.holds for x in kept if id(x) not in wanted]) > 3 * value.spec.shard_bytes


def _is_passing_patchwork(value: Value) -> bool:
    """Whether it is one stage of an operation such as `pad`, which the user never sees."""
    lazy = value.lazy
    return lazy is not None and lazy.patched and lazy.steps <= _DEEPEST and not lazy.public


def _is_cheap(value: Value) -> bool:
    """Arithmetic is nearly free beside memory traffic, so only the bytes read count."""
    if value.lazy and value.lazy.costly:
        return False
    read = sum([min(x.holds, value.spec.shard_bytes) for x in _memory(value)])
    return 4 * read <= 5 * value.spec.shard_bytes


def _memory(value: Value) -> set[Value]:
    found, left = {value}, [value]
    while left:
        for part in left.pop().pins:
            if part not in found:
                found.add(part)
                left.append(part)
    return found
