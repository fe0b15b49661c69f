"""A schedule leaves the driver: its values get names, and the graph and the ledger take note."""

import logging
import math
import pickle
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import cloudpickle

from skerry.cluster.session import Payload
from skerry.driver.passes.batch import Placeholder
from skerry.driver.passes.liveness import Schedule
from skerry.driver.program import residency, sites
from skerry.driver.program.graph import Node
from skerry.io.formats.reading import blocks
from skerry.plan.exchange import Exchange, Offset
from skerry.plan.instructions import Batch, Instruction
from skerry.plan.stages import Stage
from skerry.plan.steps import Download, Step, checksummed
from skerry.shipping.capture import Captured
from skerry.system import signals
from skerry.units import format_bytes
from skerry.worker.error_votes import VOTE, runs_users_code

if TYPE_CHECKING:
    from skerry.driver.program.program import Program, Workers

_MOST_STEPS = 4096  # that workers remember; past it the numbering starts again
_log = logging.getLogger("skerry")


def send(
    program: "Program",
    nodes: list[Node],
    planned: Schedule,
    idle: list[Node],
    payloads: Sequence[Payload],
) -> None:
    graph, ledger = program.graph, program.ledger
    names: list[Any] = list(range(program.next_name, program.next_name + planned.slots))
    for k, slot in planned.held:
        names[slot] = nodes[k].name
    before, graph.drops = [*graph.drops, *program.halos.forget(graph.drops)], []
    room = residency.usable_limit(graph, ledger) - graph.nbytes if ledger.limit else math.inf
    planned, given_up = program.halos.revise(planned, names, program.next_name, room)
    program.first_name, program.next_name = program.next_name, program.next_name + planned.slots
    keys, steps, instructions = _encoded(program, nodes, names, planned)
    digests = {names[slot]: nodes[k].digests for k, slot in planned.foreign}
    before += given_up

    for node in idle:
        graph.place(node, True)
    spilled = frozenset[Any]([*(x.name for x in idle), *(names[slot] for slot in planned.spilled)])
    if spilled:
        _note_spill(program, nodes, planned, idle)
    program.counted(nodes, planned)
    ledger.peak = max(ledger.peak, graph.nbytes + sum(graph.libraries.values()) + planned.peak)
    counted = [
        (nodes[x.calls[0]].step if type(x.step) is Placeholder else x.step, x)
        for x in planned.instructions
    ]
    ledger.count(counted, exactly=not program.session)
    for k, slot in planned.kept:
        graph.store(nodes[k], names[slot], program.first_name)
    for k, slot in (*planned.held, *planned.kept) if planned.spilled else ():
        if slot in planned.spilled:
            graph.place(nodes[k], True)
    for k in planned.passed:
        nodes[k].seen = True
    for k in planned.checksummed:
        nodes[k].step = checksummed(nodes[k].step)
    graph.collect()
    for k in planned.spent:
        graph.evict(nodes[k])
    after, graph.drops = [*graph.drops, *(names[slot] for slot in planned.leftovers)], []
    after += program.halos.forget(after)
    if session := program.session:
        program.step_keys.update(keys)
        program.undigested.update(
            (names[slot], nodes[k]) for k, slot in planned.foreign if nodes[k].digests is None
        )
        _expect_verdicts(program, nodes, planned)
        batch = Batch(steps, instructions, (before, after), digests, spilled, ledger.limit or 0)
        send_the_rest(program)
        if cut := _after_the_read(planned, batch):
            program.rest = batch._replace(
                steps={}, instructions=instructions[cut:], drops=([], after)
            )
            batch = batch._replace(instructions=instructions[:cut], drops=(before, []))
        session.last_site, session.last_calls = program.site, _users_calls(nodes, planned)
        nbytes = _submit(session, batch, payloads)
        if program.checkpoints:
            program.checkpoints.note_batch(len(nodes), nbytes)


def send_the_rest(program: "Program") -> None:
    """Send what followed a read in its batch. It was held back so that the read need not wait."""
    if program.rest and program.session:
        with signals.held_back():
            rest, program.rest = program.rest, None
            _submit(program.session, rest, ())


def _submit(session: "Workers", batch: Batch, payloads: Sequence[Payload]) -> int:
    try:
        session.submit(pickled := pickle.dumps(batch, 5), payloads)
    except BaseException as error:  # the workers may now lack part of the stream
        session.fail(f"the driver was interrupted while sending instructions: {error!r}")
        raise
    return len(pickled)


def _after_the_read(planned: Schedule, batch: Batch) -> int:
    """Count the instructions up to a read that others follow. It is 0 if they must go together."""
    steps = [x.step for x in planned.instructions]
    if batch.spilled or batch.digests or any(map(runs_users_code, steps)):
        return 0
    cut = max((k + 1 for k, step in enumerate(steps) if step.replies), default=0)
    return cut if cut < len(steps) and type(steps[cut - 1]) is Download else 0


def may_read_anything(node: Node) -> bool:
    """Whether it runs a function that is not known to be pure; see `Captured.is_pure`."""
    if not runs_users_code(node.step):
        return False
    # A ufunc is part of its kernel. Any other function is within the first argument.
    ufunc = getattr(getattr(node.step, "kernel", None), "captured", None)
    found = ufunc or next(iter(node.arguments), None)
    while not (found is None or isinstance(found, Captured)):
        found = getattr(found, "function", None)
    return found is None or not found.is_pure


def list_files(program: "Program", nodes: list[Node], planned: Schedule) -> None:
    """Find the versions of the chunks that a batch is about to read, if it is the first to."""
    reads = (nodes[k] for x in planned.instructions for k in x.calls if nodes[k].step.is_file)
    blocks.settle([x for node in reads for x in node.arguments], program.poll)


def _users_calls(nodes: list[Node], planned: Schedule) -> list[int]:
    sent = (nodes[k] for x in planned.instructions for k in x.calls)
    return [x.serial if x.repeats is None else x.repeats for x in sent if may_read_anything(x)]


def _expect_verdicts(program: "Program", nodes: list[Node], planned: Schedule) -> None:
    for node in (nodes[k] for x in planned.instructions for k in x.calls):
        if node.step.foreign:
            program.verdicts.expect(node.arguments)


def _note_spill(program: "Program", nodes: list[Node], planned: Schedule, idle: list[Node]) -> None:
    ledger = program.ledger
    if program.session and not ledger.spilled:
        first = (
            x.calls[-1] for x in planned.instructions if not planned.spilled.isdisjoint(x.results)
        )
        _log.warning(
            "skerry: memory_limit (%s a worker) is too little, so arrays are being spilled to "
            "disk, starting with\n  %s",
            format_bytes(ledger.limit or 0),
            sites.describe(nodes[next(first, planned.fullest)].site),
        )
    ledger.spilled += planned.written + sum(x.spec.all_bytes for x in idle)


def _encoded(
    program: "Program", nodes: list[Node], names: list[int], planned: Schedule
) -> tuple[dict[Step, int], dict[int, bytes], list[Instruction]]:
    """The keys and pickles of the steps that are new to the workers, and the instructions."""
    if len(program.step_keys) > _MOST_STEPS:
        program.step_keys = {}
    known, keys, instructions = program.step_keys, dict[Step, int](), list[Instruction]()
    mixed = {slot for k, slot in planned.held if not nodes[k].is_local}

    def key_of(step: Step) -> int:
        key = known.get(step)
        return keys.setdefault(step, len(known) + len(keys)) if key is None else key

    for step, calls, operands, results, donated, drops, _ in (
        planned.instructions if program.session else ()
    ):
        node = nodes[calls[-1]]
        arguments: Any
        if type(step) is Stage:
            arguments = [nodes[k].arguments for k in calls], [nodes[k].site for k in calls]
        elif type(step) is not Placeholder:
            arguments = node.arguments
        elif type(node.step) is Exchange and node.step.template:
            step, arguments = node.step.template, Offset(node.step.offset)
        else:
            step, arguments = node.step, node.arguments
        if not (step.alone and mixed.isdisjoint(operands)):
            if is_voted := runs_users_code(step):
                given = [names[slot] for slot in operands]
                instructions.append((key_of(VOTE), given, [], (), node.site, (), []))
            if not (is_voted and step.alone):
                mixed.update(results)
        instructions.append(
            (
                key_of(step),
                [names[slot] for slot in operands],
                [names[slot] for slot in results],
                arguments,
                node.site,
                donated,
                [names[slot] for slot in drops],
            )
        )
    for k, slot in planned.kept:
        nodes[k].is_local = slot not in mixed
    return keys, {key: cloudpickle.dumps(step) for step, key in keys.items()}, instructions
