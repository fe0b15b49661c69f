"""Running a script on new workers."""

from typing import Any

from skerry.driver import sites
from skerry.driver.recovery.aside import Aside
from skerry.driver.recovery.record import Record, Script, Source
from skerry.driver.stream.outbox import BATCH_LENGTH, Pending
from skerry.driver.value import Value
from skerry.errors import MeshError, misuse
from skerry.plan.steps import Task
from skerry.worker import shards


class SourceGone(Exception):
    """The workers hold half a replay, so they are of no more use."""

    def __init__(self, source: Source, reason: str) -> None:
        self.source, self.reason = source, reason


def write_script(record: Record, gone: dict[Source, str], question: Pending | None) -> Script:
    """Start from the latest sources that are not `gone`. Refuses if a value has no way to it."""
    usable = {name for name, own in record.sources.items() if not gone.keys() >= set(own)}
    script = record.script(usable, question)
    if lost := sorted(script.given - usable):
        reasons = {
            f"\n  the array made at {sites.describe(record.sites.get(name, 0))}\n    "
            + (gone[record.sources[name][0]] if name in record.sources else _FORGOTTEN): None
            for name in lost[:5]
        }
        raise misuse(
            f"the mesh cannot be recovered, because its live arrays depend on{''.join(reasons)}\n"
            f"Delete every array that came from there and call recover(), or open a new sk.Mesh"
        )
    return script


_FORGOTTEN = (
    "was saved over since, or outgrew the record that is kept for recovery "
    "(with store=, such arrays are checkpointed instead)"
)


def replay(
    program: Aside, record: Record, script: Script, gone: dict[Source, str]
) -> dict[int, Any]:
    """Each value is dropped at its last use, which is never later than in the first run."""
    instructions, missing = script.instructions, set(script.given)
    last_use: dict[int, int] = {}
    replies: dict[int, Any] = {}
    for index, (step, operands, first, _, _) in enumerate(instructions):
        last_use.update(dict.fromkeys((*operands, *range(first, first + step.outputs)), index))

    def fetch(name: int) -> None:
        source = next(source for source in record.sources[name] if source not in gone)
        program.site = record.sites.get(name, 0)
        try:
            value = source.fetch(program)
            program.store(value)
        except MeshError:
            raise
        except Exception as error:
            raise SourceGone(source, f"cannot be read again: {error}") from error
        program.repeat((Task(shards.same, (value.spec,)), (value.id,), name, (), program.site))
        missing.remove(name)

    for index, instruction in enumerate(instructions):
        step, operands, first, _, _ = instruction
        if instruction is script.question:
            for name in sorted(missing):
                fetch(name)
            program.wait()  # so that no earlier reply is taken for this one's
        for name in operands if missing else ():
            if name in missing:
                fetch(name)
        used = (*operands, *range(first, first + step.outputs))
        program.repeat(
            instruction, [x for x in used if last_use[x] == index and x not in record.live]
        )
        if instruction is script.question:
            replies = program.wait()
        elif index % BATCH_LENGTH == BATCH_LENGTH - 1 and index < len(instructions) - 1:
            program.flush()
    for name in sorted(missing):
        fetch(name)
    program.wait()
    _check_files(program, [program.borrow(name, spec) for name, spec in record.live.items()])
    return replies


def _check_files(program: Aside, values: list[Value]) -> None:
    """Refuse if a file that the instructions read has changed. Other faults were there before."""
    try:
        program.ask(shards.CHECK, values)
    except MeshError:
        raise
    except OSError as error:
        raise misuse(f"the mesh cannot be recovered, as a source has gone: {error}") from error
    except Exception:
        for half in (values[::2], values[1::2]) if len(values) > 1 else ():
            _check_files(program, half)
