"""Short printed forms, and tables of them."""

from collections.abc import Container, Iterator, Sequence

from skerry.layout import Partial, Placement, Shard, Spec

_MOST_LISTED = 3


def grid(shape: Sequence[int]) -> str:
    return "x".join(map(str, shape))


def placed(specs: Sequence[Spec]) -> str:
    """Only the placements, as in `[S(0) R], [P(sum) S(1)]`."""
    each = (f"[{' '.join(map(_letter, x.layout.placements))}]" for x in specs[:_MOST_LISTED])
    return ", ".join(each) + ", ..." * (len(specs) > _MOST_LISTED)


def brief(spec: Spec) -> str:
    return f"{grid(spec.shape) or 'scalar'} {placed([spec])}"


def table(
    headings: list[str], rows: list[list[str]], numeric: Container[int], indent: str = ""
) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(headings, *rows, strict=True)]
    for row in (headings, *rows):
        cells = (
            cell.rjust(width) if k in numeric else cell.ljust(width)
            for k, (cell, width) in enumerate(zip(row, widths, strict=True))
        )
        yield indent + "  ".join(cells).rstrip()


def _letter(placement: Placement) -> str:
    if isinstance(placement, Shard):
        return f"S({placement.dim})"
    return f"P({placement.op})" if isinstance(placement, Partial) else "R"
