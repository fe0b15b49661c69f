"""The printed form of a batch: its terms between passes, and its schedule at the end.

A value is `%n`, with its dtype and its layout, in which `/0,1` names the mesh axes that split a
dimension. The form has no addresses or line numbers, so equal batches print alike.
"""

from collections.abc import Iterator, Sequence

from skerry.driver.passes.liveness import Schedule, Scheduled
from skerry.driver.passes.terms import Kind, Term
from skerry.layout import Spec
from skerry.plan.stages import Stage, map_of
from skerry.plan.steps import Step
from skerry.units import format_bytes


def format_terms(terms: Sequence[Term]) -> str:
    lines = []
    for term in terms:
        name = "held" if term.kind is Kind.HELD else term.step.title
        line = _call([f"%{term.index}"], name, [f"%{x.index}" for x in term.operands], term.results)
        traits = {"output": term.is_output, "live": term.live, "again": term.rematerialised}
        lines.append(" ".join([line, *(f"[{word}]" for word, holds in traits.items() if holds)]))
    return "\n".join(lines)


def format_schedule(schedule: Schedule, members: bool = True) -> str:
    """Without `members`, a stage takes one line."""
    lines = [f"held {_names([slot for _, slot in schedule.held])}"] * bool(schedule.held)
    for instruction in schedule.instructions:
        lines.append(_instruction(instruction, schedule.spilled))
        if members and type(instruction.step) is Stage:
            lines += _members(instruction.step, instruction.operands)
    kept = _names([slot for _, slot in schedule.kept]) or "nothing"
    return "\n".join([*lines, f"keeps {kept}; adds at most {format_bytes(max(0, schedule.peak))}"])


def _instruction(instruction: Scheduled, spilled: frozenset[int]) -> str:
    step, _, operands, results, donated, _, _ = instruction
    given = [f"%{slot}" + "!" * (place in donated) for place, slot in enumerate(operands)]
    name, notes = step.title, []
    if type(step) is Stage:
        name = "lazy stage" if step.lazy else "stage"
        notes += [
            f"{len(step.members)} steps",
            f"tiles {'x'.join(map(str, step.extents)) or 'whole'}",
        ]
    notes += [f"moves {format_bytes(step.moved)}"] * bool(step.moved)
    notes += ["to disk"] * (not spilled.isdisjoint(results))
    line = _call([f"%{slot}" for slot in results], name, given, step.results)
    return line + f"  ({', '.join(notes)})" * bool(notes)


def _members(stage: Stage, operands: Sequence[int]) -> Iterator[str]:
    names = [*(f"%{slot}" for slot in operands), *(f"t{k}" for k in range(len(stage.members)))]
    specs, sinks = stage.specs, {sink.slot for sink in stage.sinks}
    for slot, (step, places) in enumerate(stage.members, len(operands)):
        line = _call([names[slot]], step.title, [names[k] for k in places], step.results)
        yield f"    {line}{_map(step, [specs[k] for k in places])}" + " [sink]" * (slot in sinks)


def _map(step: Step, operands: Sequence[Spec]) -> str:
    """An elementwise step's goes without saying."""
    indexing = map_of(step, tuple(operands))
    is_plain = not indexing or (indexing.is_local_in_space and not step.view) or not operands
    return "" if is_plain else f"  {indexing}"


def _call(results: list[str], name: str, operands: list[str], specs: Sequence[Spec]) -> str:
    types = ", ".join(f"{x.dtype}{x.layout}" for x in specs)
    call = f"{name}({', '.join(operands)})"
    return f"{', '.join(results)} = {call}: {types}" if specs else call


def _names(slots: Sequence[int]) -> str:
    return ", ".join(f"%{slot}" for slot in sorted(slots))
