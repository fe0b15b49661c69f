"""Every plan that the engine could have taken for one operation, and why it did not."""

import contextlib
import io
import pickle
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from skerry.driver.display.forms.text import brief, grid, placed, table
from skerry.layout import Spec
from skerry.plan.costs import busiest_link
from skerry.plan.engine import Candidate, OnGrid, candidates
from skerry.plan.operation import Operation
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.units import format_bytes

_MOST_SHOWN = 5  # of those that cost more, and again of those that are not allowed


def packed(plan: Plan, policy: Policy) -> bytes | str:
    """What `table_of` needs, in a form that can leave the sandbox. Making every table takes several
    times as long as planning, so one is made now only if the operation has a user's code in it."""
    assert plan.origin
    question = plan.name, plan.origin, plan.specs[: plan.arity], policy
    with contextlib.suppress(Exception):
        _OursOnly(io.BytesIO(pickled := pickle.dumps(question))).load()
        return pickled
    return "\n".join(_compare(*question))


def table_of(choice: bytes | str) -> str:
    return choice if isinstance(choice, str) else "\n".join(_compare(*pickle.loads(choice)))


class _OursOnly(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if module.partition(".")[0] not in ("skerry", "numpy", *sys.stdlib_module_names):
            raise pickle.UnpicklingError(module)
        return super().find_class(module, name)


def _compare(name: str, origin: Operation, operands: list[Spec], policy: Policy) -> Iterator[str]:
    # The sort is stable, so ties fall as they do in the engine.
    ranked = sorted(candidates(origin, operands, policy), key=lambda c: c.cost)
    best, *dearer = (c for c in ranked if not c.objection)
    refused = [c for c in ranked if c.objection]
    rows = [_row(best, "chosen")]
    rows += [_row(c, _why_not(c, best)) for c in dearer[:_MOST_SHOWN]]
    rows += [_row(c, f"not allowed: {c.objection}") for c in refused[:_MOST_SHOWN]]
    yield f"Plans for {name} of {' and '.join(map(brief, operands))}:"
    headings = ["operands as", "result", "collectives", "moved", "link", "verdict"]
    yield from table(headings, rows, {3, 4}, "  ")
    if rest := len(ranked) - len(rows):
        yield f"  and {rest} more, which cost more still or are not allowed"


def _row(candidate: Candidate | OnGrid, verdict: str) -> list[str]:
    plan = candidate.plan()
    names = _counted(call.step.name for call in plan.calls if call.step.moved)
    gives = [plan.specs[slot] for slot in plan.results]
    if isinstance(candidate, OnGrid):
        needs = f"blocks on a grid of {grid(tuple(candidate.grid.ways.values()))}"
    else:
        needs = ", ".join(
            placed([new]) + " recut" * (new != old and placed([new]) == placed([old]))
            for old, new in zip(candidate.operands, candidate.choice.needs, strict=True)
        )
    return [needs, placed(gives), names, *map(format_bytes, (plan.moved, _link(plan))), verdict]


def _link(plan: Plan) -> int:
    return sum(busiest_link(call.step, plan.specs[0].layout.mesh) for call in plan.calls)


def _counted(names: Iterable[str]) -> str:
    counts = Counter(names).items()
    return ", ".join(name + (f" x{n}" if n > 1 else "") for name, n in counts) or "none"


def _why_not(loser: Candidate | OnGrid, best: Candidate | OnGrid) -> str:
    if loser.cost == best.cost:
        return "costs the same, and comes later in the fixed order"
    if loser.cost.swollen > best.cost.swollen:
        return "holds a partial that is larger than a shard"
    if loser.cost.bytes == best.cost.bytes:
        is_largest = loser.cost.moves_largest > best.cost.moves_largest
        return f"costs the same, and {'moves the largest array' if is_largest else 'cuts unevenly'}"
    ours, theirs = loser.plan(), best.plan()
    if ours.moved > theirs.moved:
        return f"moves {format_bytes(ours.moved - theirs.moved)} more"
    if _link(ours) > _link(theirs):
        return "has a busier link"
    if isinstance(loser, OnGrid):
        return "saves too little to pay for its copies"
    owed, least = _owed(loser), _owed(best)
    if owed > least:
        return f"leaves a partial, which takes {format_bytes(owed)} to reduce"
    if loser.misshapen > getattr(best, "misshapen", 0):
        return "its result lies badly for later operations"
    return "takes more rounds or messages"


def _owed(candidate: Candidate | OnGrid) -> int:
    return sum(step.moved for steps in getattr(candidate, "put_off", ()) for step in steps)
