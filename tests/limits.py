"""The part of `make lint` that keeps the source small, and each function simple.

Run it as `python -m tests.limits`. Both figures are radon's.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

from radon.raw import analyze
from radon.visitors import Class, ComplexityVisitor, Function

SOURCE = Path(__file__).parents[1] / "src/skerry"
# Lines of code, without comments, blanks or docstrings. The aim is 35,500, and we have missed it.
# So the cap stands just above the source as it is. Lower it whenever the source shrinks.
MOST_LINES = 39_649
MOST_COMPLEXITY = 25
# Functions that are still too complex. This list may only shrink.
EXCEPTIONS: set[str] = set()


def functions_in(blocks: list[Function | Class]) -> Iterator[Function]:
    for block in blocks:
        if isinstance(block, Class):
            yield from functions_in(block.methods + block.inner_classes)
        else:
            yield block
            yield from functions_in(block.closures)


def main() -> None:
    lines, complaints = 0, []
    for path in sorted(SOURCE.rglob("*.py")):
        text = path.read_text()
        lines += analyze(text).sloc
        visitor = ComplexityVisitor.from_code(text)
        for function in functions_in(visitor.functions + visitor.classes):
            name = f"{path.relative_to(SOURCE)}:{function.name}"
            if function.complexity > MOST_COMPLEXITY and name not in EXCEPTIONS:
                complaints.append(f"{name} has a complexity of {function.complexity}; split it")
    print(f"The source has {lines:,} lines of code, of {MOST_LINES:,} allowed.")
    if lines > MOST_LINES:
        complaints.append("That is too many. Pay for what you add by deleting, not by denser lines")
    sys.exit("\n".join(complaints) or None)


if __name__ == "__main__":
    main()
