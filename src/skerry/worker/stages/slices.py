"""Moving slices up through elementwise members, so that a slice does not end a fused loop.

`(a + b)[1:]` is `a[1:] + b[1:]`. If all that reads a member reads it through the same slices, it is
computed in its readers' loop, where it stays in a register.
"""

from collections.abc import Mapping
from typing import NamedTuple

from skerry.plan.kernel import Pointwise, Shape
from skerry.plan.stages import Patches, Stage
from skerry.plan.steps import Compute, Step
from skerry.worker.stages.boxes import Boxes, Spans
from skerry.worker.stages.views import Piece, local_pieces


class Domain(NamedTuple):
    """Where a member is computed: over these spans of what the slices make of its own shape."""

    shape: Shape
    spans: Spans
    slices: tuple[Piece, ...] = ()


def is_fused(step: Step) -> bool:
    return type(step) is Compute and isinstance(step.kernel, Pointwise) and bool(step.kernel.typed)


def move_up(
    stage: Stage, rank: int, boxes: Boxes, readers: Mapping[int, set[int]]
) -> tuple[dict[int, Domain], dict[int, int]]:
    """The members that are computed through slices, and for each slice that is left with nothing
    to do, the member that it passes on."""
    moved: dict[int, Domain] = {}
    slices: dict[int, tuple[int, Piece]] = {}  # the operand of each, and what it shows of that
    first = len(stage.inputs)

    def wanted_by(reader: int, slot: int) -> Domain | None:
        domain = moved.get(reader) or Domain(boxes.shapes[reader], boxes.needed[reader])
        if reader in slices and slices[reader][0] == slot:
            return domain._replace(slices=(slices[reader][1], *domain.slices))
        is_alike = boxes.specs[reader].layout is boxes.specs[slot].layout
        return domain if is_alike and is_fused(stage.members[reader - first].step) else None

    for slot in sorted((k for k in boxes.needed if k >= first), reverse=True):
        step, operands = stage.members[slot - first]
        if type(step) is Patches and (piece := _only_piece(step, rank, boxes.shapes[slot])):
            slices[slot] = operands[piece.operand], piece
        if slices and slot not in boxes.cells and (slot in slices or is_fused(step)):
            domains = {
                wanted_by(reader, slot) for reader in readers[slot] if reader in boxes.needed
            }
            if len(domains) == 1 and (domain := domains.pop()) and domain.slices:
                moved[slot] = domain
    for slot, (operand, _) in sorted(slices.items()):
        if operand not in moved:  # it is a view of stored elements, as any other is
            moved.pop(slot, None)
    return moved, {slot: operand for slot, (operand, _) in slices.items() if operand in moved}


def _only_piece(step: Patches, rank: int, shape: Shape) -> Piece | None:
    """What the view shows of one operand, if on this rank it shows nothing else."""
    pieces = [] if step.exchange.onto or 0 in shape else local_pieces(step.exchange, rank)
    is_whole = len(pieces) == 1 and [len(shown) for _, shown in pieces[0].sides] == list(shape)
    return pieces[0] if is_whole else None
